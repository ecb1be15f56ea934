//! A ledger that starts from another's tables lacks nothing that the operator has not given up.

use std::fs;

use crate::inheritance::{site_with_a_lost_ledger, write_file};
use crate::regions::Region;
use crate::site::{Site, assert_holds};
use crate::traffic::Traffic;

const EXPORT: &str = "snapshot export --config old/ledgerline.toml --out export";

#[test]
fn a_rehearsed_copy_does_not_pass_for_that_of_the_ledgers_end() {
    let (site, traffic) = (Site::new(), Traffic::new());
    write_file(&site, "old", "[tuning]\nidempotency_window_s = 1");
    let old = site.serve("old", "--from tables");
    let [rehearsal, real] = ["rehearsal", "real"].map(|name| {
        Region::new(&site, name, site.next_ports());
        let file = format!("{name}.toml");
        fs::write(site.path(&file), site.read(&file).replace("= 3600", "= 1")).unwrap();
        format!("init --config {file} --from-store old/ledgerline.toml")
    });
    site.succeeds(&format!("{rehearsal} --accept-missing-events"));
    traffic.send(&site.url("old"), 3);
    drop(old);
    site.succeeds(&format!("{EXPORT} --final"));

    site.refuses(&rehearsal, "did not start from these tables");
    site.succeeds(&format!("{rehearsal} --accept-missing-events"));
    assert_holds(&site.succeeds(&real), "Created the ledger");
    assert_holds(&site.succeeds(&real), "holds this ledger already");
}

/// An expected failure: see the known issues.
#[test]
#[should_panic(expected = "new serves")]
fn serve_refuses_the_export_of_a_cluster_that_has_not_ended() {
    let (site, traffic) = (Site::new(), Traffic::new());
    let old = Region::new(&site, "old", site.next_ports());
    let _running = old.create();
    traffic.send(&old.url, 1);
    site.succeeds("snapshot export --config old.toml --out export");
    traffic.send(&old.url, 1);
    site.refuses_to_serve("new", "--from export", "had not ended");
}

/// An expected failure: see the known issues.
#[test]
#[should_panic(expected = "`wallets.changes` is not in")]
fn starting_over_in_an_empty_folder_keeps_the_change_feeds() {
    let (site, traffic) = (Site::new(), Traffic::new());
    site.serve("old", "--from tables --change-feed wallets").stop();
    site.succeeds(&format!("{EXPORT} --final"));
    let _new = site.serve("new", "--from export");
    assert_holds(&traffic.get(&format!("{}/v1/status", site.url("new"))), "wallets.changes");
}

/// An expected failure: see the known issues.
#[test]
#[should_panic(expected = "it has joined another table")]
fn an_export_refuses_a_folder_that_has_a_table_in_another_format() {
    let site = Site::new();
    site.serve("old", "--from tables").stop();
    fs::create_dir(site.path("export")).unwrap();
    fs::write(site.path("export/wallets.tsv"), "id\tcurrency\tbalance\n").unwrap();
    assert!(site.run(EXPORT).is_err(), "it has joined another table");
}

/// An expected failure: see the known issues.
#[test]
#[should_panic(expected = "new serves")]
fn starting_over_refuses_a_file_that_would_cut_the_wait_for_retries_short() {
    let site = site_with_a_lost_ledger();
    site.succeeds(&format!("{EXPORT} --final"));
    write_file(&site, "new", "[tuning]\nidempotency_window_s = 1");
    site.refuses_to_serve("new", "--from export", "idempotency_window_s");
}
