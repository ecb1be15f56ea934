//! Servers come back, with their own disks, old ones or none.

use std::fs;
use std::time::Duration;

use ledgerline_order_log::{Client, LogStatus, ReadError};
use tokio::time::{sleep, timeout};

use crate::harness::{Cluster, Load, Order, PATIENCE, Settings, read_to_end};

/// Commits records that the third server, which is left cut off, does not have. The second's
/// backup is from before them.
pub async fn leave_one_behind(cluster: &Cluster, load: &Load, [_, second, third]: [usize; 3]) {
    cluster.back_up(second).await;
    cluster.isolate(third);
    load.progresses().await;
    sleep(Duration::from_millis(200)).await;
    load.progresses().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn rolling_restarts_never_need_the_server_that_is_down() {
    let mut cluster = Cluster::of_three(3).await;
    let load = Load::start(&cluster).await;
    for server in [0, 1, 2, 0] {
        cluster.stop(server).await;
        load.progresses().await;
        cluster.start(server);
        cluster.whole().await;
    }
    load.check(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_power_loss_of_every_server_loses_nothing_that_was_committed() {
    let mut cluster = Cluster::of_three(2).await;
    let load = Load::start(&cluster).await;
    for _ in 0..3 {
        (0..3).for_each(|server| cluster.order(server, Order::SyncMillis(150)));
        sleep(Duration::from_millis(400)).await;
        load.progresses().await;
        cluster.lose_power(&[0, 1, 2]);
        cluster.start_all();
        load.progresses().await;
        cluster.whole().await;
    }
    load.check(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_old_or_empty_disk_makes_no_majority_with_a_server_that_is_behind() {
    for is_wiped in [false, true] {
        let mut cluster = Cluster::of_three(1).await;
        let load = Load::start(&cluster).await;
        let roles @ [first, second, third] = cluster.roles(0).await;
        leave_one_behind(&cluster, &load, roles).await;
        // The third must not learn from its sockets what it has missed.
        cluster.kill(first);
        if is_wiped {
            cluster.wipe(second)
        } else {
            cluster.restore(second)
        }
        cluster.heal();
        cluster.cut(first, third);
        cluster.start(second);
        load.stalls().await;
        cluster.until_problem(&format!("waits for log server log-{first}")).await;
        cluster.start(first);
        cluster.lose_power(&[third]);
        cluster.heal();
        cluster.start(third);
        load.check(&cluster).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_restarted_server_acknowledges_nothing_until_the_others_have_taken_it_in() {
    let mut cluster = Cluster::of_three(1).await;
    let load = Load::start(&cluster).await;
    let [_, second, third] = cluster.roles(0).await;
    cluster.pause(third);
    cluster.kill(second);
    cluster.start(second);
    load.stalls().await;
    cluster.resume(third);
    load.check(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_that_outlives_both_followers_does_not_keep_them_from_resuming() {
    let mut cluster = Cluster::of_three(1).await;
    let load = Load::start(&cluster).await;
    let [_, second, third] = cluster.roles(0).await;
    cluster.pause(second);
    cluster.kill(third);
    cluster.start(third);
    load.stalls().await;
    cluster.kill(second);
    cluster.start(second);
    load.check(&cluster).await;
}

/// The third's last answer makes it seem that all run. Founding the group again would then throw
/// away the majority that has just come back, and need the third for good.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_majority_that_comes_back_after_a_long_pause_needs_no_third_server() {
    let mut cluster = Cluster::of_three(4).await;
    let load = Load::start(&cluster).await;
    // Of two equal copies, that of the later name would found the group, and that one stays.
    let (second, third) = (1, 0);
    cluster.pause(second);
    load.progresses().await;
    cluster.kill(third);
    cluster.start(third);
    // The outage outlasts the time that a group is given for an election.
    tokio::time::sleep(std::time::Duration::from_secs(7)).await;
    cluster.kill(third);
    cluster.resume(second);
    load.progresses().await;
    cluster.start(third);
    load.check(&cluster).await;
}

/// A new timeline would hold the ledger until every node has checked it, the dead ones too.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_election_on_slow_disks_begins_no_timeline() {
    let mut cluster = Cluster::of_three(1).await;
    let load = Load::start(&cluster).await;
    let [leader, followers @ ..] = cluster.roles(0).await;
    let timeline = cluster.client.history(0).await.timeline();
    followers.iter().for_each(|&server| cluster.order(server, Order::SyncMillis(3000)));
    cluster.kill(leader);
    cluster.start(leader);
    // That outlasts the time that a group is given if its logs allow no winner.
    sleep(Duration::from_secs(8)).await;
    followers.iter().for_each(|&server| cluster.order(server, Order::SyncMillis(1)));
    load.check(&cluster).await;
    assert_eq!(cluster.client.history(0).await.timeline(), timeline);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn after_all_restart_the_one_complete_log_wins_over_an_old_or_empty_one() {
    for (is_wiped, roles) in [(false, [0, 1, 2]), (true, [2, 0, 1]), (false, [1, 2, 0])] {
        let mut cluster = Cluster::of_three(1).await;
        let load = Load::start(&cluster).await;
        leave_one_behind(&cluster, &load, roles).await;
        cluster.lose_power(&[0, 1, 2]);
        if is_wiped {
            cluster.wipe(roles[1])
        } else {
            cluster.restore(roles[1])
        }
        cluster.heal();
        cluster.start_all();
        load.check(&cluster).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn going_on_without_a_member_takes_a_call_and_the_member_can_still_return() {
    let mut cluster = Cluster::of_three(2).await;
    let load = Load::start(&cluster).await;
    cluster.lose_power(&[0, 1, 2]);
    cluster.start(0);
    cluster.start(1);
    load.stalls().await;
    cluster.until_problem("waits for log server log-2").await;
    let recovered = cluster.client.recover_accepting_data_loss(PATIENCE).await.unwrap();
    assert!(recovered.len() == 2 && recovered.iter().all(|lane| lane.absent == ["log-2"]));
    load.progresses().await;
    cluster.start(2);
    cluster.whole().await;
    assert!(cluster.client.recover_accepting_data_loss(PATIENCE).await.unwrap().is_empty());
    load.check(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_loss_of_two_disks_stops_the_log_until_a_call_saves_what_the_survivor_has() {
    let mut cluster = Cluster::of_three(1).await;
    let load = Load::start(&cluster).await;
    let roles @ [first, second, survivor] = cluster.roles(0).await;
    let early = read_to_end(&cluster.client, 0, 0).await.unwrap();
    sleep(Duration::from_millis(200)).await;
    leave_one_behind(&cluster, &load, roles).await;
    cluster.kill(survivor);
    cluster.wipe(first);
    cluster.wipe(second);
    cluster.heal();
    cluster.start_all();
    load.stalls().await;
    cluster.until_problem("has lost a majority of its disks").await;

    let recovered = cluster.client.recover_accepting_data_loss(PATIENCE).await.unwrap();
    assert_eq!(recovered[0].from_server, format!("log-{survivor}"));
    assert!(recovered[0].last_offset < load.reached()[0]);
    cluster.whole().await;
    assert!(read_to_end(&cluster.client, 0, 0).await.unwrap().starts_with(&early));
    // Readers that saw more are told so, although the log soon grows past their offsets again.
    let told = async {
        while !load.violation().is_some_and(|found| found.contains("has lost committed records")) {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(PATIENCE, told).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn servers_that_went_on_behind_a_split_give_way_to_the_recovered_log() {
    let mut cluster = Cluster::of_three(1).await;
    let [first, second, lone] = cluster.roles(0).await;
    cluster.kill(lone);
    let mut reader = cluster.client.read(0, 0);
    let writer = cluster.new_client();
    writer.append(0, "old history".into());
    while reader.next().await.unwrap().records.is_empty() {}
    // If the split caught its acknowledgement, it would offer the record to the new leader.
    drop(writer);
    for server in [first, second] {
        for other in [lone, crate::harness::CLIENTS] {
            cluster.cut(server, other);
            cluster.cut(other, server);
        }
    }
    cluster.start(lone);
    let client = cluster.new_client();
    client.recover_accepting_data_loss(PATIENCE).await.unwrap();
    client.append(0, "new history".into());
    while read_to_end(&client, 0, 0).await.unwrap().is_empty() {}
    cluster.heal();
    cluster.whole().await;
    cluster.kill(lone);
    let held = read_to_end(&cluster.new_client(), 0, 0).await.unwrap();
    assert!(!held.is_empty() && held.iter().all(|(_, record)| record == "new history"), "{held:?}");
    let told = timeout(PATIENCE, reader.next()).await;
    assert!(matches!(told, Ok(Err(ReadError::Lost { .. }))), "{told:?}");
    assert!(cluster.folder(first).join("lane-0.set-aside").exists());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_group_of_five_survives_two_wiped_disks() {
    let mut cluster = Cluster::created(5, 5, 2, Settings::default()).await;
    let load = Load::start(&cluster).await;
    cluster.wipe(0);
    cluster.wipe(1);
    load.progresses().await;
    cluster.lose_power(&[2, 3, 4]);
    cluster.start_all();
    load.check(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn going_on_without_the_leader_keeps_what_only_one_other_server_has() {
    let mut cluster = Cluster::of_three(1).await;
    let load = Load::start(&cluster).await;
    let roles @ [first, second, third] = cluster.roles(0).await;
    leave_one_behind(&cluster, &load, roles).await;
    cluster.lose_power(&[0, 1, 2]);
    cluster.heal();
    cluster.start(second);
    cluster.start(third);
    cluster.client.go_on_without(&[format!("log-{first}")], PATIENCE).await.unwrap();
    load.progresses().await;

    cluster.start(first);
    let set_aside = cluster.folder(first).join("lane-0.set-aside");
    let status = cluster.until("the old disk is set aside", |_| set_aside.exists()).await;
    assert!(!status.lanes[0].members.contains(&format!("log-{first}")));
    load.check(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_group_of_five_goes_on_without_two_servers_but_not_without_three() {
    let mut cluster = Cluster::created(5, 5, 2, Settings::default()).await;
    let load = Load::start(&cluster).await;
    let names: Vec<_> = cluster.members.iter().map(|member| member.name.clone()).collect();
    cluster.lose_power(&[0, 1, 2, 3, 4]);
    cluster.start(3);
    cluster.start(4);
    let refused = cluster.client.go_on_without(&names[..3], PATIENCE).await.unwrap_err();
    assert!(refused.to_string().contains("has lost a majority"), "{refused}");

    cluster.wipe(1);
    cluster.start(1);
    cluster.start(2);
    let refused = cluster.client.go_on_without(&names[..1], PATIENCE).await.unwrap_err();
    assert!(refused.to_string().contains("log-1 is empty or damaged"), "{refused}");
    cluster.kill(1);
    cluster.client.go_on_without(&names[..2], PATIENCE).await.unwrap();
    load.check(&cluster).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_server_that_was_given_up_stays_out_though_its_terms_are_later_than_the_others() {
    let mut cluster = Cluster::of_three(1).await;
    cluster.back_up(0).await;
    cluster.back_up(1).await;
    for _ in 0..3 {
        (0..3).for_each(|server| cluster.kill(server));
        cluster.start_all();
        cluster.whole().await;
    }
    cluster.kill(2);
    for server in [0, 1] {
        cluster.restore(server);
    }
    cluster.start(0);
    cluster.start(1);
    cluster.client.go_on_without(&["log-2".into()], PATIENCE).await.unwrap();

    (0..2).for_each(|server| cluster.kill(server));
    cluster.start(2);
    cluster.until("it has read its disk", |it| it.lanes.len() == 1).await;
    cluster.start_all();
    assert_eq!(cluster.whole().await.lanes[0].members, ["log-0", "log-1"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_follower_that_its_idle_leader_cannot_reach_stops_counting() {
    let cluster = Cluster::of_three(1).await;
    let [first, second, third] = cluster.roles(0).await;
    cluster.cut(first, third);
    cluster.cut(second, third);
    cluster
        .until("two count", |it| it.lanes[0].leader.is_some() && it.lanes[0].counting == 2)
        .await;
    cluster.heal();
    cluster.whole().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_newer_disk_that_is_put_back_beside_restored_ones_is_set_aside_and_not_overwritten() {
    for do_others_restart in [false, true] {
        let mut cluster = Cluster::of_three(1).await;
        cluster.back_up(0).await;
        cluster.back_up(1).await;
        cluster.client.append(0, "only on the newer disk".into());
        while read_to_end(&cluster.client, 0, 0).await.unwrap().is_empty() {}
        // A copy notes once a second how far it is committed.
        sleep(Duration::from_secs(3)).await;
        (0..3).for_each(|server| cluster.kill(server));
        let (folder, newer) = (cluster.folder(2), cluster.folder(2).with_extension("newer"));
        fs::rename(&folder, &newer).unwrap();
        (0..2).for_each(|server| cluster.restore(server));
        // Each resumption raises the restored log's term, until it outranks the newer disk's.
        for _ in 0..3 {
            (0..3).for_each(|server| cluster.kill(server));
            cluster.start_all();
            cluster.whole().await;
        }

        cluster.wipe(2);
        fs::rename(&newer, &folder).unwrap();
        (0..2).filter(|_| do_others_restart).for_each(|server| cluster.kill(server));
        cluster.start_all();
        cluster.whole().await;
        let (lane, set_aside) = (folder.join("lane-0"), folder.join("lane-0.set-aside"));
        assert!(set_aside.exists(), "the only copy of a committed record is gone");

        (0..2).for_each(|server| cluster.wipe(server));
        cluster.kill(2);
        fs::remove_dir_all(&lane).unwrap();
        fs::rename(set_aside, lane).unwrap();
        cluster.start_all();
        let client = cluster.new_client();
        client.recover_accepting_data_loss(PATIENCE).await.unwrap();
        assert_eq!(read_to_end(&client, 0, 0).await.unwrap()[0].1, "only on the newer disk");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_change_of_servers_is_not_done_while_a_successor_of_the_same_name_is_empty() {
    let mut cluster = Cluster::of_three(1).await;
    cluster.wipe(2);
    (0..2).for_each(|server| cluster.cut(server, 2));
    cluster.start(2);
    let answers = |it: &LogStatus| it.servers.iter().all(|server| server.status.is_ok());
    cluster.until("it answers", |it| answers(it) && it.lanes[0].leader.is_some()).await;
    let early = cluster.client.set_servers(&cluster.members, 3, Duration::from_secs(3)).await;
    assert!(early.is_err(), "the operator would now wipe the next server");
    cluster.heal();
    cluster.client.set_servers(&cluster.members, 3, PATIENCE).await.unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_confined_clients_records_stay_out_of_a_new_timeline_until_it_names_that() {
    let mut cluster = Cluster::of_three(1).await;
    let (client, first) = (cluster.new_client(), cluster.client.history(0).await.timeline());
    client.confine(0, first);
    (0..3).for_each(|server| cluster.kill(server));
    client.append(0, "under way".into());
    cluster.start_all();
    timeout(PATIENCE, client.await_new_timeline(0, &[first].into())).await.unwrap();
    sleep(crate::harness::A_WHILE).await;
    let history = client.history(0).await;
    assert_eq!(history.end(), 0);
    client.confine(0, history.timeline());
    let read = async { while read_to_end(&client, 0, 0).await.unwrap().is_empty() {} };
    timeout(PATIENCE, read).await.unwrap();
}

/// The offset and the timeline are the same in both histories, and only the leader tells them apart.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_backups_uncommitted_tail_does_not_pass_for_the_records_that_replaced_it() {
    const TAIL: usize = 50;
    let mut cluster = Cluster::of_three(1).await;
    let append_and_read = async |client: &Client, record: &'static str| {
        client.append(0, record.into());
        let mut reader = client.read(0, 0);
        loop {
            let read = timeout(PATIENCE, reader.next()).await.unwrap().unwrap();
            if let Some((offset, _)) = read.records.iter().rfind(|(_, it)| it == record) {
                return (*offset, read.origin);
            }
        }
    };
    // A leader that was deposed before it took the tail leaves none, and then the next is tried.
    let mut tries = 0..10;
    let (kept, replaced) = loop {
        tries.next().expect("no leader took the tail");
        let (client, [first, second, third]) = (cluster.new_client(), cluster.roles(0).await);
        let kept = append_and_read(&client, "kept").await;
        cluster.back_up(second).await;
        cluster.back_up(third).await;
        append_and_read(&client, "under this leader").await;
        [second, third].into_iter().for_each(|other| cluster.cut(first, other));
        (0..TAIL).for_each(|n| client.append(0, format!("never committed {n}").into()));
        sleep(Duration::from_millis(50)).await;
        drop(client);
        cluster.isolate(first);
        cluster.back_up(first).await;
        let replaced = append_and_read(&cluster.client, "committed").await;
        (0..3).for_each(|server| cluster.restore(server));
        cluster.heal();
        cluster.start_all();
        cluster.whole().await;
        if cluster.client.history(0).await.resumed_at() > Some(replaced.0) {
            break (kept, replaced);
        }
    };
    let history = cluster.client.history(0).await;
    assert_eq!(history.origin_of(replaced.0).unwrap().timeline, replaced.1.timeline);
    assert!(history.holds(kept.0, kept.1) && !history.holds(replaced.0, replaced.1));
}
