//! A server that can prove its disk whole keeps its vote through a restart, and no other does.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

use ledgerline_order_log::ServerReport;
use tokio::time::sleep;

use crate::harness::{A_WHILE, Cluster, Load, Order, PATIENCE, Settings, brief, disk};
use crate::old_disks::commit;
use crate::restarts::leave_one_behind;

async fn with_proofs(servers: usize, lanes: u16) -> Cluster {
    let settings = Settings { has_proofs: true, ..Settings::default() };
    Cluster::created(servers, servers, lanes, settings).await
}

async fn timeline(cluster: &Cluster) -> u64 {
    cluster.client.history(0).await.timeline()
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn with_one_server_dead_the_others_can_be_killed_in_turn_or_together() {
    let mut cluster = with_proofs(3, 2).await;
    let (load, first) = (Load::start(&cluster).await, timeline(&cluster).await);
    cluster.lose_power(&[2]);
    // Slow disks leave writes half done at each kill, and leaders' entries on followers only.
    cluster.sync_millis = 30;
    for killed in [&[0][..], &[1], &[0, 1], &[1], &[0], &[0, 1]] {
        load.progresses().await;
        killed.iter().for_each(|&server| cluster.kill(server));
        killed.iter().for_each(|&server| cluster.start(server));
    }
    load.progresses().await;
    cluster.start(2);
    load.check(&cluster).await;
    assert_eq!(timeline(&cluster).await, first);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn with_one_server_dead_the_others_can_be_stopped_in_turn() {
    let mut cluster = with_proofs(3, 2).await;
    let (load, first) = (Load::start(&cluster).await, timeline(&cluster).await);
    cluster.lose_power(&[2]);
    for _ in 0..3 {
        for server in [0, 1] {
            load.progresses().await;
            cluster.stop(server).await;
            cluster.start(server);
        }
        load.progresses().await;
    }
    cluster.start(2);
    load.check(&cluster).await;
    assert_eq!(timeline(&cluster).await, first);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_disk_that_was_full_counts_again_while_another_server_is_dead() {
    let mut cluster = with_proofs(3, 1).await;
    let load = Load::start(&cluster).await;
    cluster.lose_power(&[2]);
    load.progresses().await;
    cluster.order(1, Order::Full(true));
    let has_failed_twice = |_: &_| cluster.log(1).matches("No space left").count() >= 2;
    cluster.until("its writes fail", has_failed_twice).await;
    cluster.order(1, Order::Full(false));
    load.progresses().await;
    cluster.start(2);
    load.check(&cluster).await;
}

#[derive(Clone, Copy, Debug)]
enum BadDisk {
    Empty,
    BackupOfARunningServer,
    BackupOfAKilledServer,
    BackupOfACleanStop,
}

/// The third lacks committed records, and the first is dead. If the second voted, they would be lost.
async fn makes_no_majority_with_a_server_that_is_behind(bad_disk: BadDisk, reboots: bool) {
    println!("{bad_disk:?}, with a reboot: {reboots}");
    let mut cluster = with_proofs(3, 1).await;
    let load = Load::start(&cluster).await;
    let [first, second, third] = cluster.roles(0).await;
    match bad_disk {
        BadDisk::BackupOfAKilledServer => cluster.kill(second),
        BadDisk::BackupOfACleanStop => cluster.stop(second).await,
        _ => {}
    }
    cluster.back_up(second).await;
    cluster.start(second);
    cluster.isolate(third);
    load.progresses().await;
    sleep(Duration::from_millis(200)).await;
    load.progresses().await;
    cluster.kill(first);
    if reboots {
        cluster.lose_power(&[second]);
    }
    match bad_disk {
        BadDisk::Empty => cluster.wipe(second),
        _ => cluster.restore(second),
    }
    cluster.heal();
    // The third must not learn from its sockets what it has missed.
    cluster.cut(first, third);
    cluster.start(second);
    load.stalls().await;
    cluster.until_problem(&format!("waits for log server log-{first}")).await;
    cluster.heal();
    cluster.start(first);
    load.check(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_note_proves_no_old_or_empty_disk() {
    use BadDisk::*;
    for bad_disk in [BackupOfARunningServer, BackupOfAKilledServer, Empty] {
        makes_no_majority_with_a_server_that_is_behind(bad_disk, false).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_of_a_clean_stop_does_not_look_clean() {
    for reboots in [true, false] {
        makes_no_majority_with_a_server_that_is_behind(BadDisk::BackupOfACleanStop, reboots).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backup_of_a_clean_stop_begins_a_new_timeline_with_or_without_a_reboot() {
    for reboots in [false, true] {
        let mut cluster = with_proofs(1, 1).await;
        let first = timeline(&cluster).await;
        cluster.stop(0).await;
        cluster.back_up(0).await;
        cluster.start(0);
        drop(Load::start(&cluster).await);
        cluster.stop(0).await;
        cluster.restore(0);
        if reboots {
            cluster.lose_power(&[0]);
        }
        cluster.start(0);
        cluster.whole().await;
        assert_ne!(timeline(&cluster).await, first);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn notes_that_one_run_could_not_use_prove_no_backup_from_before_it() {
    let mut cluster = with_proofs(1, 1).await;
    let (first, notes) = (timeline(&cluster).await, cluster.notes(0));
    let set_mode = |mode| fs::set_permissions(&notes, fs::Permissions::from_mode(mode));
    cluster.kill(0);
    cluster.back_up(0).await;
    set_mode(0o666).unwrap();
    cluster.start(0);
    drop(Load::start(&cluster).await);
    cluster.restore(0);
    _ = set_mode(0o600);
    cluster.start(0);
    cluster.whole().await;
    assert_ne!(timeline(&cluster).await, first);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_majority_of_backups_begins_a_new_timeline_so_that_witnesses_are_heard() {
    let mut cluster = with_proofs(3, 1).await;
    let first = timeline(&cluster).await;
    for server in 0..3 {
        cluster.stop(server).await;
        cluster.back_up(server).await;
    }
    cluster.start_all();
    let load = Load::start(&cluster).await;
    load.progresses().await;
    assert_eq!(timeline(&cluster).await, first);
    drop(load);
    (0..3).for_each(|server| cluster.restore(server));
    cluster.start_all();
    cluster.whole().await;
    assert_ne!(timeline(&cluster).await, first);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_damaged_disk_or_note_proves_nothing() {
    for is_note_damaged in [false, true] {
        let mut cluster = with_proofs(3, 1).await;
        let load = Load::start(&cluster).await;
        cluster.kill(2);
        load.progresses().await;
        cluster.kill(1);
        if is_note_damaged {
            let mut bytes = fs::read(cluster.notes(1)).unwrap();
            bytes[3] ^= 1;
            fs::write(cluster.notes(1), bytes).unwrap();
        } else {
            cluster.damaged.push(1);
            disk::damage(&disk::segments(&cluster.folder(1))[0], &mut cluster.random);
        }
        cluster.start(1);
        load.stalls().await;
        cluster.start(2);
        load.check(&cluster).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn two_proven_servers_take_in_a_third_whose_disk_is_old() {
    let mut cluster = with_proofs(3, 1).await;
    let (load, first) = (Load::start(&cluster).await, timeline(&cluster).await);
    let roles = cluster.roles(0).await;
    leave_one_behind(&cluster, &load, roles).await;
    (0..3).for_each(|server| cluster.kill(server));
    cluster.restore(roles[1]);
    cluster.heal();
    cluster.start_all();
    load.check(&cluster).await;
    assert_eq!(timeline(&cluster).await, first);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn servers_that_a_recovery_left_out_elect_no_leader_of_their_own() {
    let mut cluster = with_proofs(3, 1).await;
    cluster.whole().await;
    (0..3).for_each(|server| cluster.kill(server));
    cluster.start(0);
    cluster.client.recover_accepting_data_loss(PATIENCE).await.unwrap();
    // They can ask the survivor, but it cannot reach them to end their ids.
    [1, 2].into_iter().for_each(|server| cluster.refuse(0, server));
    cluster.start_all();
    sleep(A_WHILE).await;
    let counts = |it: &ServerReport| it.status.iter().flat_map(|it| &it.lanes).any(|it| it.counts);
    let status = cluster.client.status().await;
    assert!(!status.servers[1..].iter().any(counts), "{}", brief(&status));
    cluster.heal();
    cluster.whole().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_disk_that_is_restored_together_with_its_note_does_not_pass_for_what_it_lost() {
    let mut cluster = with_proofs(1, 1).await;
    let first = timeline(&cluster).await;
    cluster.stop(0).await;
    cluster.back_up(0).await;
    let notes = fs::read(cluster.notes(0)).unwrap();
    cluster.start(0);
    let offset = commit(&cluster.new_client(), 0, 0, "lost".into()).await;
    let origin = cluster.client.history(0).await.origin_of(offset).unwrap();
    cluster.restore(0);
    fs::write(cluster.notes(0), notes).unwrap();
    // The first of these leads the same term again. The witness may come many leaders later.
    for leader in 0..12 {
        cluster.start(0);
        assert!(commit(&cluster.new_client(), 0, 0, format!("by {leader}")).await >= offset);
        let history = cluster.client.history(0).await;
        assert_eq!(history.timeline(), first);
        assert!(!history.holds(offset, origin), "leader {leader} hides the loss");
        cluster.kill(0);
    }
}
