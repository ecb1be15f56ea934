//! A command that is given `--from` either starts the ledger from those tables, or fails.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::Stdio;

use crate::site::Site;

/// What `serve` says until it serves, or as an error if it ends instead.
fn serve(site: &Site, flags: &str) -> Result<String, String> {
    let mut serve = site.command(&format!("serve --dir embedded --listen 127.0.0.1:0{flags}"));
    let mut serve = serve.stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(serve.stderr.take().unwrap()).lines().map(Result::unwrap);
    let mut said = String::new();
    let serves = lines.any(|line| {
        said += &line;
        line.contains("serving tallyway")
    });
    serve.kill().and_then(|()| serve.wait()).unwrap();
    if serves { Ok(said) } else { Err(said) }
}

#[test]
fn a_folder_without_tables_makes_no_ledger() {
    let site = Site::new();
    site.describe("a", &["a"]);
    site.write("parent/monday/wallets.csv", "id,currency,balance\n");
    fs::create_dir(site.path("unmounted")).unwrap();
    for folder in ["parent", "unmounted"] {
        site.refuses(&format!("init --config a.toml --from {folder}"), "holds no table file");
        let refusal = serve(&site, &format!(" --from {folder}")).unwrap_err();
        crate::assert_says(refusal, "holds no table file");
    }
    site.succeeds("init --config a.toml --from tables");
    serve(&site, " --from tables").unwrap();
}

#[test]
fn tables_that_come_too_late_are_not_ignored_in_silence() {
    let site = Site::new();
    site.describe("empty", &["empty"]);
    site.succeeds("init --config empty.toml");
    site.refuses("init --config empty.toml --from tables", "No tables were loaded");
    serve(&site, "").unwrap();
    crate::assert_says(serve(&site, " --from tables").unwrap_err(), "No tables were loaded");

    // A deployment repeats its `init`, perhaps with a new copy of the files.
    site.describe("a", &["a"]);
    site.succeeds("init --config a.toml --from tables");
    site.write("copy/wallets.csv", &fs::read_to_string(site.path("tables/wallets.csv")).unwrap());
    site.succeeds("init --config a.toml --from copy");
    site.write("copy/wallets.csv", "id,currency,balance\n1,USD,900\n2,USD,0\n");
    site.refuses("init --config a.toml --from copy", "No tables were loaded");

    site.describe("b", &["b"]);
    (0..2)
        .for_each(|_| _ = site.succeeds("init --config b.toml --from-store a.toml --tables-only"));
    site.refuses(
        "init --config b.toml --from-store empty.toml --tables-only",
        "No tables were loaded",
    );
}

#[test]
fn a_repeated_init_passes_if_its_tables_are_gone_but_not_if_they_cannot_be_read() {
    let site = Site::new();
    for name in ["a", "b"] {
        site.describe(name, &[name]);
    }
    let [load, copy] =
        ["init --config a.toml --from tables", "init --config b.toml --from-store a --tables-only"];
    site.succeeds(load);
    site.succeeds(copy);

    site.write("tables/wallets.tsv", "id\tcurrency\tbalance\n1\tUSD\t5\n");
    site.refuses(load, "cannot be compared");
    site.refuses("init --config a.toml --from tables/wallets.tsv", "cannot be compared");
    site.write("parent/monday/wallets.csv", "id,currency,balance\n");
    site.refuses("init --config a.toml --from parent", "cannot be compared");
    site.write("cut.toml", "[checkpoints]\nurl = ");
    site.refuses("init --config b.toml --from-store cut.toml --tables-only", "cannot be compared");

    fs::remove_dir_all(site.path("tables")).unwrap();
    site.succeeds(load);
    fs::create_dir(site.path("tables")).unwrap();
    site.succeeds(load);
    fs::remove_dir_all(site.path("a")).unwrap();
    site.succeeds(copy);
    site.succeeds("init --config b.toml --from-store a.toml --tables-only");
}
