//! The tutorial must show this crate's code, and not some other that nobody builds.

const TUTORIAL: &str = include_str!("../../../docs/tutorials/first-application.md");
const PROGRAM: &str = include_str!("../src/main.rs");

#[test]
fn the_tutorial_shows_this_program() {
    assert!(
        TUTORIAL.contains(PROGRAM),
        "copy src/main.rs into docs/tutorials/first-application.md"
    );
}
