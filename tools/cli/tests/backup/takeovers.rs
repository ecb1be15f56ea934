//! One ledger takes over, and its operator learns exactly what it lacks.

use std::fs;
use std::os::unix::fs::symlink;

use ledgerline_kafka::{
    BatchWriter, Client, Compression, ErrorCode, ProducerSequence, TopicPartition,
};

use crate::repairs::back_up_a_checkpoint;
use crate::site::{FENCE, SMALL, Site, assert_holds, eventually, files_in, json};
use crate::traffic::{Traffic, event};

const WORD: &str = "--no-other-takeover";

/// The ledger has ended, and both `near` and `far` are fenced.
fn site_with_two_backups() -> Site {
    let site = Site::new();
    let old = site.serve("old", "--from tables");
    let followers = ["near", "far"].map(|backup| site.follow("old", backup));
    for (backup, other) in [("near", "/far\""), ("far", "/near\"")] {
        let standing = || site.read(&format!("{backup}/standing.json"));
        eventually("each backup lists the other", || standing().find(other));
    }
    site.succeeds("snapshot export --config old/ledgerline.toml --final");
    for backup in ["near", "far"] {
        let fence = format!("backup fence --from {backup}");
        eventually("the backup is fenced", || site.run(&fence).ok());
    }
    drop((followers, old));
    site
}

#[test]
fn only_one_ledger_takes_over_from_two_backups_of_the_same_ledger() {
    let site = site_with_two_backups();
    let _first = site.serve("first", "--from-backup near");
    site.refuses_to_serve("second", "--from-backup far", "has already taken over");
    site.succeeds(&format!("backup fence --from far {WORD}"));
    site.refuses_to_serve("second", "--from-backup far", "has already taken over");
    assert!(!site.path("far/heir.json").exists());
    let epoch = *site.spans("far")[0].end();
    site.serve("copy", &format!("--from-backup far --epoch {epoch}")).stop();
}

#[test]
fn a_takeover_from_a_backup_that_is_out_of_reach_prevents_a_second() {
    for (used, other, flag) in [("near", "far", ""), ("far", "near", WORD)] {
        let site = site_with_two_backups();
        site.succeeds(&format!("backup fence --from {used} {flag}"));
        let _first = site.serve("first", &format!("--from-backup {used}"));
        site.rename(used, "unmounted");
        site.refuses_to_serve("second", &format!("--from-backup {other}"), WORD);
    }
}

#[test]
fn with_the_operators_word_a_takeover_needs_no_other_backup() {
    let site = site_with_two_backups();
    fs::remove_dir_all(site.path("near")).unwrap();
    assert_holds(&site.succeeds("backup list --from far"), WORD);
    site.succeeds(&format!("backup fence --from far {WORD}"));
    site.serve("new", "--from-backup far").stop();
    assert_holds(&site.read("new.log"), "near cannot be read");
    assert!(!site.path("near").exists());
}

#[test]
fn two_backups_at_one_url_are_told_apart() {
    let site = Site::new();
    let old = site.serve("old", "--from tables");
    for server in ["on-one-server", "on-another"] {
        site.follow("old", "backup").stop();
        site.rename("backup", server);
    }
    drop(old);
    assert_eq!(files_in(&site.path("old/checkpoints/backups/reports")).len(), 2);

    site.rename("on-one-server", "backup");
    site.succeeds(FENCE);
    let _first = site.serve("first", "--from-backup backup");
    site.rename("backup", "on-one-server");
    site.rename("on-another", "backup");
    site.succeeds(FENCE);
    site.refuses_to_serve("second", "--from-backup backup", WORD);
}

#[test]
fn a_backup_that_knows_of_no_other_as_those_of_earlier_releases_takes_the_operators_word() {
    let site = Site::new();
    drop((site.serve("old", "--from tables"), site.follow("old", "backup")));
    site.lose("backup", "standing.json");
    site.refuses("backup fence --from backup --accept-data-loss", "--old-ledger-stopped");
    site.succeeds(FENCE);
    site.refuses_to_serve("new", "--from-backup backup", WORD);
    site.succeeds(&format!("{FENCE} {WORD}"));
    site.serve("new", "--from-backup backup").stop();
}

#[test]
fn a_local_cluster_that_has_taken_over_outlasts_a_failed_start() {
    let (site, traffic) = (Site::new(), Traffic::new());
    let old = (site.serve("old", "--from tables"), site.follow("old", "backup"));
    let last = traffic.send(&site.url("old"), 10);
    site.await_epoch("backup", last);
    drop(old);
    site.succeeds(FENCE);

    // The node's folder is on a disk that is not mounted.
    fs::create_dir(site.path("new")).unwrap();
    symlink(site.path("disk"), site.path("new/node-0-0")).unwrap();
    let shape = "--brokers 0 --no-s3 --shards 1 --replicas 1 --log-servers 1";
    let ports = site.next_ports();
    let up = format!("local up --dir new --port-base {ports} {shape} {SMALL} --from-backup backup");
    site.refuses(&up, "Starting the nodes");
    fs::remove_file(site.path("new/node-0-0")).unwrap();
    site.succeeds(&up);
    traffic.retry_all(&site.url("new"), last);
}

#[test]
fn the_lost_events_of_native_topics_are_those_that_the_ledger_took() {
    let (site, runtime) = (Site::new(), tokio::runtime::Runtime::new().unwrap());
    let (ledger, follower) = (site.serve("old", "--from tables"), site.follow("old", "backup"));
    let client = || Client::new([site.config("old").nodes[0].kafka.clone().unwrap()]);
    let ask = async || client().new_producer_id().await.ok();
    let producer_id = eventually("a producer gets an id", || runtime.block_on(ask()));
    let send = |number, producer_epoch, base_sequence, expected| {
        let send = async || {
            let (partition, mut writer) =
                (TopicPartition::new("transfers", 0), BatchWriter::default());
            writer.push(None, Some(event(number).as_bytes()), &[]);
            let sequence = ProducerSequence { producer_id, producer_epoch, base_sequence };
            let batch = writer.finish(Some(sequence), Compression::None);
            client().connect_to_leader(&partition).await?.produce_one(&partition, batch).await
        };
        let verdict = || runtime.block_on(send()).map_err(|error| error.code());
        eventually("the batch has its verdict", || (verdict() == expected).then_some(()));
    };
    // The backup knows the producer from a checkpoint, and from the epochs after it.
    let traffic = Traffic::new();
    send(1000, 0, 0, Ok(0));
    back_up_a_checkpoint(&site, &traffic);
    send(1001, 0, 1, Ok(1));
    site.await_epoch("backup", traffic.send(&site.url("old"), 1));
    drop(follower);

    send(1001, 0, 1, Ok(1));
    send(1002, 0, 2, Ok(2));
    send(1003, 0, 9, Err(Some(ErrorCode::NotEnoughReplicas)));
    send(1004, 1, 0, Ok(3));
    send(1005, 0, 3, Err(Some(ErrorCode::InvalidProducerEpoch)));
    drop(ledger);
    site.succeeds(FENCE);
    let lost = site.succeeds("backup lost-events --config old/ledgerline.toml --from backup");
    let lines = lost.lines().filter(|line| line.starts_with('{')).map(json);
    let listed = Vec::from_iter(lines.map(|line| (line["value"].clone(), line["offset"].clone())));
    assert_eq!(listed, [(event(1002).into(), 2.into()), (event(1004).into(), 3.into())]);
}
