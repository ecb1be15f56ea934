//! A log server's ticket is good for one start.

use ledgerline_checkpoints::{CheckpointStore, block_on};
use ledgerline_config::CheckpointsConfig;

#[test]
fn only_the_first_start_redeems_a_ticket_and_only_while_it_is_open() {
    let folder = tempfile::tempdir().unwrap();
    let url = folder.path().display().to_string();
    let store = CheckpointStore::open(&CheckpointsConfig { url, ..Default::default() }).unwrap();
    let issue = |server, ticket| block_on(store.issue_ticket(server, ticket)).unwrap();
    let redeem =
        |server, ticket, start| block_on(store.redeem_ticket(server, ticket, start)).unwrap();
    let withdraw = |server| block_on(store.withdraw_tickets(server)).unwrap();

    issue("log-1", 1);
    assert!(redeem("log-1", 1, 100) && redeem("log-1", 1, 100), "a retry gets the same answer");
    assert!(!redeem("log-1", 1, 101));
    withdraw("log-1");
    issue("log-1", 1);
    assert!(!redeem("log-1", 1, 102), "a request that comes late opens nothing");
    assert!(!redeem("log-1", 2, 103), "it was never issued");

    issue("log-1", 3);
    issue("log-10", 4);
    withdraw("log-1");
    assert!(!redeem("log-1", 3, 104));
    assert!(redeem("log-10", 4, 105));
}
