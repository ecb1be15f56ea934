//! `--out` replaces only what the same command wrote there earlier.

use std::fs;

use crate::site::Site;

const EXPORT_A: &str = "snapshot export --config a.toml --out";

fn two_ledgers() -> Site {
    let site = Site::new();
    for name in ["a", "b"] {
        site.describe(name, &[name]);
        site.succeeds(&format!("init --config {name}.toml --from tables"));
    }
    site
}

#[test]
fn an_export_replaces_only_an_export_of_the_same_ledger() {
    let site = two_ledgers();
    site.spares("tables", &format!("{EXPORT_A} tables"), "wallets.csv is from no export");
    site.write("noted/snapshot.json", r#"{"epoch": 7}"#);
    site.spares("noted", &format!("{EXPORT_A} noted"), "snapshot.json is from no export");

    for format in ["csv", "parquet", "csv"] {
        site.succeeds(&format!("{EXPORT_A} backup --format {format}"));
        site.spares("backup", "snapshot export --config b.toml --out backup", "another ledger");
    }

    let path = site.path("backup/snapshot.json");
    let mut json: serde_json::Value = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    json["checksums"].as_object_mut().unwrap().remove("wallets").unwrap();
    fs::write(path, json.to_string()).unwrap();
    site.spares("backup", &format!("{EXPORT_A} backup"), "wallets.csv");
}

#[test]
fn generate_replaces_only_tables_that_it_wrote() {
    let (site, generate) = (two_ledgers(), "generate --wallets 100 --out");
    site.spares("tables", &format!("{generate} tables"), "wallets.csv");
    for format in ["csv", "parquet"] {
        site.succeeds(&format!("{EXPORT_A} {format} --format {format}"));
        site.spares(format, &format!("{generate} {format}"), "holds an export");
    }
    site.write("recipe/entries.recipe", "mine");
    site.spares("recipe", &format!("{generate} recipe"), "entries.recipe");

    site.succeeds("generate --wallets 200 --entries 10 --out made");
    site.succeeds(&format!("{generate} made"));
    assert!(!site.path("made/entries.recipe").exists());
    site.write("made/wallets.csv", "id,currency,balance\n1,USD,5\n");
    site.spares("made", &format!("{generate} made"), "wallets.csv");
}
