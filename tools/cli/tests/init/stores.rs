//! A ledger is made only in an empty place, and deletes only its own objects.

use std::fs;

use crate::site::Site;

const INIT: &str = "init --config new.toml --from tables";
const NOT_EMPTY: &str = "name an empty location";

#[test]
fn a_place_that_holds_anything_else_is_refused_and_left_as_it_is() {
    let site = Site::new();
    site.describe("other", &["first", "second"]);
    site.succeeds("init --config other.toml --from tables");
    site.write("mine/staged/payroll.txt", "mine");
    for locations in [&["second"][..], &["mine"], &["free", "mine"], &["free", "first"]] {
        site.describe("new", locations);
        let taken = locations.last().unwrap();
        site.spares(taken, INIT, NOT_EMPTY);
        site.spares(taken, "generate --wallets 100 --entries 9 --into-config new.toml", NOT_EMPTY);
    }
    site.describe("new", &["free"]);
    fs::create_dir(site.path("free/lost+found")).unwrap();
    site.succeeds(INIT);
}

#[test]
fn any_remnant_of_an_earlier_ledger_keeps_a_new_one_out() {
    let site = Site::new();
    site.describe("new", &["store"]);
    site.succeeds(INIT);
    fs::rename(site.path("store"), site.path("whole")).unwrap();
    site.write("whole/poison/0000000000.json", "a verdict");
    for kept in ["data", "layers", "genesis", "poison"].map(|name| format!("/{name}")) {
        fs::create_dir(site.path("store")).unwrap();
        fs::rename(site.path(&format!("whole{kept}")), site.path(&format!("store{kept}"))).unwrap();
        site.spares("store", INIT, NOT_EMPTY);
        fs::remove_dir_all(site.path("store")).unwrap();
    }
}

#[test]
fn an_init_that_failed_can_be_repeated_with_corrected_locations() {
    let site = Site::new();
    site.describe("new", &["first", "first"]);
    site.refuses(INIT, "listed twice");
    site.describe("new", &["first", "second", "second"]);
    site.refuses(INIT, "listed twice");
    site.describe("new", &["first", "second"]);
    site.succeeds(INIT);
    site.succeeds("snapshot export --config new.toml --out out");
}

/// An earlier `init` that was killed can win such a race too, by a request that reaches the store late.
#[test]
fn an_init_that_loses_the_race_to_one_with_the_same_tables_counts_as_a_repeat() {
    let site = Site::new();
    site.describe("new", &["store"]);
    let outputs = std::thread::scope(|scope| {
        [(); 4].map(|()| scope.spawn(|| site.succeeds(INIT))).map(|it| it.join().unwrap())
    });
    assert_eq!(outputs.iter().filter(|it| it.contains("Created the ledger")).count(), 1);
    site.succeeds("snapshot export --config new.toml --out out");
    assert!(fs::read_to_string(site.path("out/wallets.csv")).unwrap().contains("1,USD,1000000"));
}

#[test]
fn objects_of_others_that_come_to_lie_in_a_store_are_never_deleted() {
    let site = Site::new();
    site.describe("new", &["store"]);
    site.succeeds("generate --wallets 100 --entries 9 --into-config new.toml");
    let mine = ["staged/wallets.csv", "staged/2026/0001-0002.json", "doctor/notes", "doctor/a#1"];
    for path in mine.map(|name| format!("store/{name}")) {
        site.write(&path, "mine");
    }
    // It finds that no log server runs.
    let _ = site.run("doctor --config new.toml");
    site.succeeds(INIT);
    for name in mine {
        assert!(site.path(&format!("store/{name}")).exists(), "{name} was deleted");
    }
}
