//! Followers that are killed, paused, doubled or away, and what they keep.

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rustix::process::Signal;

use crate::site::{LEDGERLINE, Process, SMALL, Site, assert_holds, eventually, files_in, json};
use crate::traffic::Traffic;

pub fn small_cluster() -> (Site, Traffic, String) {
    let site = Site::new();
    let shape = "--brokers 0 --no-s3 --replicas 1 --lanes 2 --log-servers 1";
    site.up("old", &format!("{shape} --from tables {SMALL}"));
    let url = site.url("old");
    (site, Traffic::new(), url)
}

/// Returns once every node knows of the backup.
pub fn known_follower(site: &Site, traffic: &Traffic, flags: &str) -> Process {
    let follower = site.start_follower("old", flags);
    site.await_epoch("backup", 0);
    for node in site.config("old").nodes {
        let metrics = || traffic.get(&format!("http://{}/metrics", node.http));
        eventually("it has the metric", || metrics().find("ledgerline_backup_lag_seconds{"));
    }
    follower
}

/// Returns once the log servers have dropped the records that there were before the call.
pub fn outrun_the_log(site: &Site, traffic: &Traffic, url: &str) {
    let config = site.config("old");
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let store = ledgerline_checkpoints::CheckpointStore::open(&config.checkpoints).unwrap();
    traffic.send(url, 5);
    traffic.checkpoint(url);
    let lane = runtime.block_on(store.newest_manifest()).unwrap().checkpoint.lanes.remove(0);
    eventually("the order log is trimmed", || {
        traffic.send(url, 5);
        traffic.checkpoint(url);
        runtime.block_on(async {
            let client = config.log_client(store.identity_in(0).await.unwrap().ledger).unwrap();
            client.read(0, lane.log_offset).next().await.err()
        })
    });
}

/// The same for an embedded ledger, which drops only whole files.
pub fn outrun_the_embedded_log(site: &Site, traffic: &Traffic, ledger: &str) {
    let (oldest, url) =
        (files_in(&site.path(ledger).join("order-log")).remove(0), site.url(ledger));
    let large = String::from_iter(
        (0..56_000u64).map(|n| format!("{:016x}", n.wrapping_mul(0x9e37_79b9_7f4a_7c15))),
    );
    eventually("the log is trimmed", || {
        let request =
            reqwest::blocking::Client::new().post(format!("{url}/v1/streams/transfers/batch"));
        request.body(format!("{{\"memo\":\"{large}\"}}\n").repeat(8)).send().ok()?;
        traffic.checkpoint(&url);
        (!oldest.exists()).then_some(())
    });
}

#[test]
fn followers_that_are_killed_paused_and_run_twice_leave_one_unbroken_backup() {
    let ((site, traffic, url), mut dice) = (small_cluster(), StdRng::seed_from_u64(3));
    // The first ones are killed as soon as they have begun one more file. Every fourth may finish
    // it, or none would on an idle machine.
    let mut tries = 0;
    while site.spans("backup").is_empty() {
        tries += 1;
        let count = || {
            let files = files_in(&site.path("backup")).into_iter();
            files.filter(|file| tries % 4 > 0 || !file.to_string_lossy().contains('#')).count()
        };
        let had = count();
        let mut follower = site.start_follower("old", "--to backup");
        while count() <= had {
            assert_eq!(follower.0.try_wait().unwrap(), None);
        }
    }
    let mut followers = vec![known_follower(&site, &traffic, "--to backup")];
    traffic.during(&url, || {
        for _ in 0..15 {
            followers.push(site.start_follower("old", "--to backup"));
            traffic.await_more(dice.random_range(1..60));
            let victim = dice.random_range(0..followers.len());
            if dice.random_bool(0.3) {
                followers[victim].signal(Signal::STOP);
                traffic.await_more(60);
                followers[victim].signal(Signal::CONT);
                traffic.await_more(20);
            }
            assert_eq!(followers.swap_remove(victim).0.try_wait().unwrap(), None);
        }
    });
    let last = traffic.send(&url, 1);
    let is_whole =
        || site.spans("backup").into_iter().find(|it| it.contains(&0) && it.contains(&last));
    eventually("the backup has every epoch", is_whole);
    assert_holds(&site.succeeds("backup verify --from backup"), "The backup is whole");
    for epoch in [last, dice.random_range(0..last), dice.random_range(0..last)] {
        let export = site.export(&format!("--from-backup backup --epoch {epoch}"));
        assert_eq!(export, traffic.serial_run(epoch));
    }
}

#[test]
fn a_follower_that_is_away_raises_an_alert_and_then_catches_up_from_the_archive() {
    let (site, traffic, url) = small_cluster();
    let follower = known_follower(&site, &traffic, "--to backup");
    assert_holds(&site.status("old"), "/backup lags ");
    drop(follower);
    let missed = traffic.send(&url, 10);
    outrun_the_log(&site, &traffic, &url);
    eventually("status warns", || site.status("old").find("Start `backup follow`"));
    assert_holds(&traffic.get(&format!("{url}/metrics")), r#"kind="backup_behind""#);

    let _follower = site.follow("old", "backup");
    let last = traffic.send(&url, 1);
    eventually("the alert ends", || {
        (!site.status("old").contains("`backup follow`")).then_some(())
    });
    site.await_epoch("backup", last);
    assert_eq!(site.spans("backup").len(), 1, "{}", site.succeeds("backup list --from backup"));
    let export = site.export(&format!("--from-backup backup --epoch {missed}"));
    assert_eq!(export, traffic.serial_run(missed));
    let archive = std::path::Path::new(&site.config("old").checkpoints.url).join("backups/log");
    eventually("the archive is emptied", || {
        traffic.checkpoint(&url);
        files_in(&archive).is_empty().then_some(())
    });
}

#[test]
fn a_backup_names_the_moments_that_the_ledger_dropped_meanwhile() {
    let (site, traffic, url) = small_cluster();
    let follower = known_follower(&site, &traffic, "--to backup --archive-mib 0");
    let before = traffic.send(&url, 10);
    site.await_epoch("backup", before);
    follower.stop();
    let missed = traffic.send(&url, 10);
    outrun_the_log(&site, &traffic, &url);

    let _follower = site.follow("old", "backup");
    eventually("the backup goes on", || (site.spans("backup").len() == 2).then_some(()));
    let after = traffic.send(&url, 10);
    site.await_epoch("backup", after);
    let refusal = site.try_export(&format!("--from-backup backup --epoch {missed}")).unwrap_err();
    for part in ["It has epochs 0 to ", "It lacks epochs ", "the ledger dropped them"] {
        assert_holds(&refusal, part);
    }
    for epoch in [before, after] {
        let export = site.export(&format!("--from-backup backup --epoch {epoch}"));
        assert_eq!(export, traffic.serial_run(epoch));
    }
    assert_holds(&site.succeeds("backup verify --from backup"), "It lacks epochs ");
}

#[test]
fn an_older_copy_that_is_mounted_under_a_running_follower_gets_no_hole() {
    // A follower that had just checked the original notes its end in the copy.
    for has_noted_the_end in [false, true] {
        let (site, traffic) = (Site::new(), Traffic::new());
        let (_ledger, url) = (site.serve("old", "--from tables"), site.url("old"));
        let follower = site.follow("old", "backup");
        site.await_epoch("backup", traffic.send(&url, 3));
        follower.signal(Signal::STOP);
        site.copy("backup", "older");
        follower.signal(Signal::CONT);
        let lacked = traffic.send(&url, 3);
        eventually("the follower has reported that epoch", || {
            let status = json(&traffic.get(&format!("{url}/v1/status")));
            (status["backups"][0]["epoch"].as_u64() >= Some(lacked)).then_some(())
        });

        follower.signal(Signal::STOP);
        if has_noted_the_end {
            site.copy("backup/reach", "older");
            site.copy("backup/copies/reach", "older/copies");
        }
        site.rename("backup", "original");
        site.rename("older", "backup");
        follower.signal(Signal::CONT);
        let last = traffic.send(&url, 3);
        site.await_epoch("backup", last);
        follower.stop();
        assert_holds(&site.succeeds("backup verify --from backup"), "The backup is whole");
        for epoch in [lacked, last] {
            let exported = site.export(&format!("--from-backup backup --epoch {epoch}"));
            assert_eq!(exported, traffic.serial_run(epoch));
        }
    }
}

#[test]
fn a_backup_keeps_its_epochs_when_the_ledger_is_put_back_from_an_older_copy_of_its_folder() {
    for events_since in [3, 40] {
        let (site, traffic) = (Site::new(), Traffic::new());
        let (ledger, follower) = (site.serve("old", "--from tables"), site.follow("old", "backup"));
        traffic.send(&site.url("old"), 10);
        ledger.stop();
        site.copy("old", "copy");
        let (ledger, forgotten) = (site.serve("old", ""), Traffic::new());
        // Its first ten requests are retries.
        site.await_epoch("backup", forgotten.send(&site.url("old"), 30));
        drop((follower, ledger));

        let _ledger = site.serve("copy", "");
        traffic.checkpoint(&site.url("copy"));
        let last = traffic.send(&site.url("copy"), events_since);
        let spans = site.spans("backup");
        let _followers = ["backup", "second"].map(|backup| site.follow("copy", backup));
        eventually("it objects", || {
            assert_eq!(site.spans("backup"), spans);
            site.read("follower.log").find("has lost epochs that its backup holds")
        });
        eventually("status warns", || site.status("copy").find("`backup follow`"));
        assert_eq!(site.export("--from-backup backup"), forgotten.serial_run(*spans[0].end()));
        assert_holds(&site.succeeds("backup verify --from backup"), "The backup is whole");

        site.await_epoch("second", last);
        let export = site.export("--from-backup second");
        assert_eq!(export, traffic.serial_run(export.0));

        // The objection outlasts the records that have caused it.
        outrun_the_embedded_log(&site, &traffic, "copy");
        let _later = site.start("later", "backup follow --config copy/ledgerline.toml --to backup");
        eventually("it still objects", || {
            assert_eq!(site.spans("backup"), spans);
            site.read("later.log").find("has lost epochs that its backup holds")
        });
    }
}

#[test]
fn a_backup_keeps_every_moment_of_its_stated_time_and_drops_what_is_older() {
    let (site, traffic, url) = small_cluster();
    let follower = known_follower(&site, &traffic, "--to backup --keep 4s");
    site.await_epoch("backup", traffic.send(&url, 1));
    let oldest =
        ["log", "points", "data"].map(|it| files_in(&site.path("backup").join(it)).remove(0));
    traffic.during(&url, || {
        eventually("the oldest files go", || oldest.iter().all(|it| !it.exists()).then_some(()));
    });
    follower.stop();
    let verified = site.succeeds("backup verify --from backup");
    let times = verified.split_once(", from ").unwrap().1.lines().next().unwrap();
    let (from, to) = times.trim_end_matches('.').split_once(" to ").unwrap();
    let [from, to] = [from, to].map(|it| it.parse::<ledgerline::Timestamp>().unwrap());
    assert!(to.since(from).as_secs() >= 4, "{verified}");
    // The log after the newest checkpoint must not make up for one that went too soon.
    let points = files_in(&site.path("backup/points"));
    let times_ms = Vec::from_iter(
        points
            .iter()
            .filter_map(|it| it.file_stem()?.to_str()?.split('-').nth(2)?.parse::<u64>().ok()),
    );
    assert!(times_ms[times_ms.len() - 1] - times_ms[0] >= 4_000, "{points:?}");
    let first = *site.spans("backup")[0].start();
    assert_holds(&site.try_export("--from-backup backup --epoch 0").unwrap_err(), "lacks epoch 0");
    let export = site.export(&format!("--from-backup backup --epoch {}", first + 1));
    assert_eq!(export, traffic.serial_run(first + 1));

    site.delete_both(&site.config("old").checkpoints.url, "backups");
    eventually("the ledger forgets it", || (!site.status("old").contains("backup ")).then_some(()));
}

#[test]
fn a_shorter_keep_deletes_moments_only_if_their_loss_is_accepted() {
    let (site, traffic) = (Site::new(), Traffic::new());
    let (_ledger, url) = (site.serve("old", "--from tables"), site.url("old"));
    known_follower(&site, &traffic, "--to backup --keep 400d").stop();
    let points = || files_in(&site.path("backup/points"));
    let (oldest, save) =
        (points().remove(0), || (traffic.send(&url, 1), traffic.checkpoint(&url)).1);
    // Each follower copies a checkpoint at once, and then ages the points for over a second.
    for flags in ["--keep 1s", ""] {
        let _follower = site.start_follower("old", &format!("--to backup {flags}"));
        let (began, count) = (std::time::Instant::now(), points().len());
        eventually("it goes on copying", || {
            save();
            assert!(oldest.exists(), "a moment was deleted");
            (began.elapsed().as_secs() >= 3 && points().len() > count + 1).then_some(())
        });
        assert_holds(&site.succeeds("backup list --from backup"), "for 34560000 s");
    }
    assert_holds(&site.read("follower.log"), "a shorter --keep has no effect");

    let _follower = site.start_follower("old", "--to backup --keep 1s --accept-data-loss");
    eventually("the oldest point goes", || Some(save()).filter(|_| !oldest.exists()));
}

#[test]
fn a_follower_that_was_away_gets_the_checkpoint_from_which_a_new_build_started() {
    let (site, traffic) = (Site::new(), Traffic::new());
    let ledger = site.serve("old", "--from tables");
    drop(known_follower(&site, &traffic, "--to backup"));
    traffic.send(&site.url("old"), 5);
    ledger.stop();
    let handover = files_in(&site.path("old/checkpoints/manifests")).pop().unwrap();

    // A file that this process had open for writing might be too busy to run.
    let mut copy = std::process::Command::new("sh");
    copy.args(["-c", r#"cp "$0" "$1" && echo >> "$1""#, LEDGERLINE]).arg(site.path("hotfix"));
    assert!(copy.status().unwrap().success());
    let hotfix = std::process::Command::new(site.path("hotfix"));
    let _ledger = site.start_as(hotfix, "old", &Site::serve_words("old", ""));
    eventually("it is ready", || site.status("old").find("Every node is ready"));
    let save = || (traffic.send(&site.url("old"), 1), traffic.checkpoint(&site.url("old"))).1;
    let last = (0..10).map(|_| save()).max().unwrap();

    let _follower = site.follow("old", "backup");
    let has_point = |epoch: &str| {
        let points = files_in(&site.path("backup/points"));
        points.iter().any(|point| point.to_str().unwrap().contains(epoch))
    };
    eventually("it has caught up", || has_point(&format!("{last:020}")).then_some(()));
    assert!(has_point(handover.file_stem().unwrap().to_str().unwrap()));
    eventually("the ledger lets that checkpoint go", || (!handover.exists()).then_some(save()));
}
