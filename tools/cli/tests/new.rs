//! What `ledgerline new` writes and refuses. `checks/release` builds and runs what it makes.

use std::fs;
use std::path::Path;
use std::process::Command;

use tempfile::tempdir;

fn new(folder: &Path, arguments: &[&str]) -> Result<(), String> {
    let mut command = Command::new(env!("CARGO_BIN_EXE_ledgerline"));
    let output = command.current_dir(folder).arg("new").args(arguments).output().unwrap();
    output.status.success().then_some(()).ok_or_else(|| String::from_utf8(output.stderr).unwrap())
}

fn manifest(application: &Path) -> toml::Table {
    fs::read_to_string(application.join("Cargo.toml")).unwrap().parse().unwrap()
}

#[test]
fn an_application_has_its_name_the_library_and_overflow_checks() {
    let folder = tempdir().unwrap();
    new(folder.path(), &["my-shop"]).unwrap();
    let made = folder.path().join("my-shop");
    let own = manifest(&made);
    assert_eq!(own["package"]["name"].as_str(), Some("my-shop"));
    assert_eq!(own["profile"]["release"]["overflow-checks"].as_bool(), Some(true));
    let library = Path::new(own["dependencies"]["ledgerline"]["path"].as_str().unwrap());
    assert_eq!(manifest(library)["package"]["name"].as_str(), Some("ledgerline"));
    let program = fs::read_to_string(made.join("rules/src/lib.rs")).unwrap();
    assert!(program.contains(r#"Application::builder("my-shop", 1)"#));
}

#[test]
fn the_rules_need_none_of_the_server() {
    let folder = tempdir().unwrap();
    new(folder.path(), &["shop"]).unwrap();
    let rules = manifest(&folder.path().join("shop/rules"));
    let dependencies = rules["dependencies"].as_table().unwrap();
    assert_eq!(Vec::from_iter(dependencies.keys()), ["ledgerline-api", "serde"]);
    let library = Path::new(dependencies["ledgerline-api"]["path"].as_str().unwrap());
    assert_eq!(manifest(library)["package"]["name"].as_str(), Some("ledgerline-api"));
}

#[test]
fn a_repository_and_its_revision_stay_text() {
    let (folder, url, rev) = (tempdir().unwrap(), r#"file:///a "b" \c/{name}"#, "it's\" }");
    new(folder.path(), &["shop", "--git", url, "--rev", rev]).unwrap();
    let library = &manifest(&folder.path().join("shop"))["dependencies"]["ledgerline"];
    assert_eq!((library["git"].as_str(), library["rev"].as_str()), (Some(url), Some(rev)));
}

#[test]
fn a_refusal_says_why_and_leaves_nothing() {
    let folder = tempdir().unwrap();
    let refused = |arguments: &[&str], reason| {
        let error = new(folder.path(), arguments).unwrap_err();
        assert!(error.contains(reason), "{arguments:?}: {error}");
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 0, "{arguments:?}");
    };
    for name in ["", ".", "a/b", "my shop", "1st", "café", "a\"", "deps", &"a".repeat(65)] {
        refused(&[name], "cannot name an application");
    }
    refused(&["shop", "--source", "."], "is not Ledgerline's source");
    refused(&["shop", "--git", "ledgerline.git"], "Begin it with https://");
    refused(&["shop", "--rev", "v1"], "--git <URL>");
}

#[test]
fn an_existing_folder_is_left_as_it_is() {
    let folder = tempdir().unwrap();
    new(folder.path(), &["shop"]).unwrap();
    let program = folder.path().join("shop/src/main.rs");
    fs::write(&program, "mine").unwrap();
    assert!(new(folder.path(), &["shop"]).unwrap_err().contains("shop exists already"));
    assert_eq!(fs::read_to_string(program).unwrap(), "mine");
}
