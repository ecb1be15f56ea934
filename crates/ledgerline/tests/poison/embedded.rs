//! Poison events that are posted to an embedded ledger.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::process::Stdio;
use std::thread;

use serde_json::json;

use crate::application::WITH_VERSION_2;
use crate::site::Site;
use crate::{
    HEALTHY, TIME_LIMIT, another_build, assert_holds, eventually, failing, tune, waiting_for,
};

pub fn a_hang_at_any_stage_is_named_and_rejected_without_a_restart() {
    let hang_at = |stage, how| {
        let (site, event) = (Site::new(), failing(stage, how));
        site.post(&event);
        let (name, message) = eventually("the event is named", || site.alert());
        assert_holds(&message, &event);
        assert_holds(&message, if stage == "apply" { "applying" } else { "declaring" });
        assert_holds(&site.run(&["status"]).unwrap(), &message);
        assert_holds(&site.log(), &format!("event {name} (bumps, posted)"));
        assert!(!site.log().contains(&event), "the log holds a client's data");

        assert_holds(&site.reject(&name).unwrap(), "did not return within 10 s");
        assert_eq!((site.bump(), site.alert()), (2, None));
        assert_holds(&site.run(&["status", "--json"]).unwrap(), r#""poison": 1"#);
        assert_holds(&site.reject(&name).unwrap(), "already");
    };
    thread::scope(|threads| {
        for (stage, how) in [("parse", "loop"), ("declare", "loop"), ("apply", "spin")] {
            threads.spawn(move || hang_at(stage, how));
        }
    });
}

pub fn a_hang_on_rows_that_were_looked_up_is_tried_on_those_rows() {
    let site = Site::new();
    site.post(&json!({"key": 2, "follows": 1, "at": "apply", "how": "loop"}).to_string());
    assert_holds(&site.reject(&site.suspect()).unwrap(), "did not return within 10 s");
    assert_eq!(site.bump(), 2);
    assert_eq!(site.exported_rows(), ["1,2"]);
}

pub fn crashes_at_every_stage_of_one_batch_are_named_and_rejected_in_turn() {
    let mut site = Site::new();
    let on_third = json!({"key": 1, "at": "apply", "how": "overflow", "from": 3}).to_string();
    let [parse, declare] = ["parse", "declare"].map(|stage| failing(stage, "overflow"));
    let abort = failing("apply", "abort");
    // Of the two that are alike, only the second meets the row that makes it fail.
    site.post(&[HEALTHY, &parse, &declare, &on_third, &on_third, &abort, HEALTHY].join("\n"));
    for (position, event) in [(1, &parse), (2, &declare), (4, &on_third), (5, &abort)] {
        eventually("it crashes", || site.has_ended().then_some(()));
        let last_words = site.log();
        assert_holds(&site.run(&["status"]).unwrap_err(), event);

        site.restart();
        let name = site.suspect();
        assert!(name.ends_with(&format!(":{position}")), "{name}");
        assert_holds(&last_words, &format!("event {name} (bumps"));
        site.kill();
        assert_holds(&site.reject(&name).unwrap_err(), "cannot be fenced");
        site.restart();
        assert_eq!(site.suspect(), name);
        assert_holds(&site.reject(&name).unwrap(), "overflowed its stack of 8 MiB");
    }
    assert_eq!(site.bump(), 5);

    site.kill();
    fs::remove_dir_all(site.path("ledger/store")).unwrap();
    site.restart();
    assert_eq!(site.bump(), 6);
    assert_eq!(site.exported_rows(), ["1,6"]);
}

/// A ledger that will put a post of 4,000 events into one epoch.
fn ready_for_one_large_epoch(memory_mib: &'static str) -> Site {
    let mut site = Site::new();
    tune(&site.path("ledger/ledgerline.toml"), "cores", 4);
    site.memory_mib = memory_mib;
    site.restart();
    // Each batch may be twice as large as the one before.
    (2..=7).for_each(|count| assert_eq!(site.bump(), count));
    // For the sake of a light client, a large post may be cut into pieces. One is forgotten after 4 s.
    thread::sleep(std::time::Duration::from_secs(5));
    site
}

/// A ledger whose one large epoch has a hanging event at each end, and so in two chunks.
fn with_two_hangs(memory_mib: &'static str) -> Site {
    let site = ready_for_one_large_epoch(memory_mib);
    let event = |key| match key {
        0 | 3999 => json!({"key": key, "at": "apply", "how": "loop"}).to_string(),
        _ => json!({"key": key}).to_string(),
    };
    site.post(&Vec::from_iter((0..4000).map(event)).join("\n"));
    site
}

pub fn hangs_in_two_chunks_on_a_small_node_are_named_and_rejected_in_turn() {
    // With so little memory, a node runs few jobs at a time. A hung one must give up its thread.
    let site = with_two_hangs("512");
    let first = site.suspect();
    assert_holds(&site.reject(&first).unwrap(), "did not return");
    let other = || site.alert().map(|it| it.0).filter(|name| *name != first);
    let second = eventually("the other event is named", other);
    assert_holds(&site.reject(&second).unwrap(), "did not return");

    let (epoch, _) = first.split_once(':').unwrap();
    let mut names = [first.clone(), second];
    names.sort();
    assert_eq!(names, [format!("{epoch}:0"), format!("{epoch}:3999")]);
    assert_eq!((site.bump(), site.alert()), (9, None));
    assert_eq!(site.exported_rows().len(), 3998);
}

pub fn hangs_on_two_threads_of_one_epoch_are_both_named_and_rejected_in_any_order() {
    let site = with_two_hangs("1024");
    // On one thread, the last event would never be reached.
    let suspect = site.suspect();
    let (epoch, _) = suspect.split_once(':').unwrap();
    for name in [format!("{epoch}:3999"), format!("{epoch}:0")] {
        let is_named =
            || site.run(&["status"]).ok()?.contains(&format!("event {name} ")).then_some(());
        eventually("the event is named", is_named);
        assert_holds(&site.reject(&name).unwrap(), "did not return");
    }
    assert_eq!((site.bump(), site.alert()), (9, None));
    assert_eq!(site.exported_rows().len(), 3998);
}

pub fn two_hangs_in_one_large_group_are_named_and_rejected_in_turn() {
    let site = ready_for_one_large_epoch("1024");
    // The first event writes a row that all others read.
    let event = |key| match key {
        0 => json!({"key": 0}).to_string(),
        2000 | 2001 => json!({"key": key, "reads": 0, "at": "apply", "how": "loop"}).to_string(),
        _ => json!({"key": key, "reads": 0}).to_string(),
    };
    site.post(&Vec::from_iter((0..4000).map(event)).join("\n"));
    let suspect = site.suspect();
    let (epoch, _) = suspect.split_once(':').unwrap();
    for name in [format!("{epoch}:2000"), format!("{epoch}:2001")] {
        let is_named =
            || site.run(&["status"]).ok()?.contains(&format!("event {name} ")).then_some(());
        eventually("the event is named", is_named);
        assert_holds(&site.reject(&name).unwrap(), "did not return");
    }
    assert_eq!((site.bump(), site.alert()), (9, None));
    assert_eq!(site.exported_rows().len(), 3998);
}

pub fn an_interrupted_command_rejects_nothing_and_can_be_repeated() {
    let mut site = Site::new();
    site.post(&failing("apply", "loop"));
    let name = site.suspect();
    let mut reject = site.command(&["poison", "reject", &name]);
    let mut reject = reject.stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(reject.stdout.take().unwrap()).lines();
    lines.find(|line| line.as_ref().unwrap().contains("Trying it")).unwrap().unwrap();
    let _ = (reject.kill(), reject.wait());

    site.restart();
    let (held, message) = eventually("the event is named", || site.alert());
    assert_eq!(held, name);
    assert_holds(&message, "a verdict is awaited");
    site.reject(&name).unwrap();
    assert_eq!(site.bump(), 2);
}

pub fn a_slow_event_before_a_poison_one_is_waited_for() {
    let site = Site::new();
    assert_holds(&site.post(&failing("apply", "dawdle")).join().unwrap().unwrap(), r#""count":2"#);
    let event = failing("apply", "loop");
    site.post(&event);
    let (name, _) = eventually("it is named", || site.alert().filter(|it| it.1.contains(&event)));
    site.run(&[&["poison", "reject", &name, "--wait", "120"][..], &TIME_LIMIT].concat()).unwrap();
    assert_eq!(site.bump_once_events_run(), 3);
}

pub fn an_event_that_passes_its_trial_is_run() {
    let mut site = Site::new();
    assert_holds(&site.reject("1:0").unwrap_err(), "no node has found");

    site.post(&waiting_for(&site.path("gate")));
    let name = site.suspect();
    // An open case keeps the next process from running the event by itself.
    let mut reject =
        site.command(&["poison", "reject", &name]).stdout(Stdio::null()).spawn().unwrap();
    eventually("it is held", || site.log().contains("holding an event back").then_some(()));
    let _ = (reject.kill(), reject.wait());
    site.kill();
    File::create(site.path("gate")).unwrap();
    site.restart();
    assert_eq!(site.suspect(), name);

    assert_holds(&site.reject(&name).unwrap_err(), "the application finishes it");
    assert_eq!((site.bump(), site.alert()), (3, None));
}

pub fn a_slow_event_that_was_answered_is_never_rejected() {
    let mut site = Site::new();
    let gate = site.path("gate");
    let answer = site.post(&waiting_for(&gate));
    let name = site.suspect();
    File::create(&gate).unwrap();
    assert_holds(&answer.join().unwrap().unwrap(), r#""count":2"#);

    // The answer went to a client alone, and the process that gave it is gone.
    site.kill();
    fs::remove_file(&gate).unwrap();
    site.restart();
    assert_eq!(site.suspect(), name);
    assert_holds(&site.reject(&name).unwrap_err(), "the application finishes it");
    File::create(&gate).unwrap();
    assert_eq!(site.bump(), 3);
}

fn newest_in(site: &Site, folder: &str) -> PathBuf {
    let files = fs::read_dir(site.path("ledger/checkpoints").join(folder)).unwrap();
    files.map(|file| file.unwrap().path()).max().unwrap()
}

/// A ledger as a crash between a part and its manifest leaves it. Its last event would now hang.
fn with_an_unfinished_checkpoint() -> Site {
    let mut site = Site::new();
    let gate = site.path("gate");
    File::create(&gate).unwrap();
    site.post(&waiting_for(&gate)).join().unwrap().unwrap();
    assert_eq!(site.exported_rows(), ["1,2"]);
    site.kill();
    fs::remove_file(newest_in(&site, "manifests")).unwrap();
    fs::remove_file(&gate).unwrap();
    site
}

pub fn a_start_finishes_an_unfinished_checkpoint_and_runs_none_of_its_events_again() {
    let mut site = with_an_unfinished_checkpoint();
    site.restart();
    assert_eq!((site.bump(), site.alert()), (3, None));
    assert_eq!(site.exported_rows(), ["1,3"]);
}

pub fn an_event_that_an_unfinished_checkpoint_depends_on_is_not_rejected() {
    let mut site = with_an_unfinished_checkpoint();
    // From a readable part, the start would finish the checkpoint.
    for folder in ["copies/parts", "parts"] {
        fs::write(newest_in(&site, folder), "garbled").unwrap();
    }
    site.restart();
    let reject = ["poison", "reject", &site.suspect(), "--wait", "15"];
    assert_holds(&site.run(&reject).unwrap_err(), "shard 0 has finished epoch");
}

pub fn an_event_that_an_earlier_build_answered_is_not_rejected() {
    let mut site = Site::new();
    let gate = site.path("gate");
    File::create(&gate).unwrap();
    assert_holds(&site.post(&waiting_for(&gate)).join().unwrap().unwrap(), r#""count":2"#);
    site.kill();
    fs::remove_file(&gate).unwrap();
    let (first, second) = (site.binary.clone(), another_build(site.folder.path()));
    site.binary.clone_from(&second);
    site.restart();
    let name = site.suspect();

    assert_holds(&site.reject(&name).unwrap_err(), "ran another build shortly before");
    site.binary = first;
    assert_holds(&site.reject(&name).unwrap_err(), "runs another build than this command");
    site.binary = second;
    let risk = ["poison", "reject", &name, "--risk-earlier-build"];
    site.run(&[&risk[..], &TIME_LIMIT].concat()).unwrap();
    assert_eq!(site.bump(), 2);
}

pub fn an_event_is_judged_by_the_version_that_runs_it_also_during_an_activation() {
    let mut site = Site::new();
    site.variables.push((WITH_VERSION_2, "1"));
    site.restart();
    let fixed_in_version_2 = failing("apply", "loop");
    site.post(&fixed_in_version_2);
    let name = site.suspect();
    let mut activate = site.command(&["version", "activate"]);
    let mut activate = activate.stderr(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(activate.stderr.take().unwrap()).lines();
    lines.find(|line| line.as_ref().unwrap().contains("taking checkpoint")).unwrap().unwrap();

    assert_holds(&site.reject(&name).unwrap(), "did not return");
    assert!(activate.wait().unwrap().success());
    assert_holds(&site.post(&fixed_in_version_2).join().unwrap().unwrap(), r#""count":2"#);

    site.post(&failing("version 2", "loop"));
    assert_holds(&site.reject(&site.suspect()).unwrap(), "did not return");
    site.kill();
    fs::remove_dir_all(site.path("ledger/store")).unwrap();
    site.restart();
    assert_eq!(site.bump(), 3);
    assert_holds(&site.reject(&name).unwrap(), "already");
}

pub fn a_backup_ends_before_an_event_that_hangs_and_then_replays_its_verdict() {
    let site = Site::new();
    let mut follow = site.command(&["backup", "follow", "--no-lease", "--to", "backup"]);
    let mut follower = follow.stderr(Stdio::null()).spawn().unwrap();
    let restores = |rows: &str| {
        site.run(&["snapshot", "export", "--from-backup", "backup", "--out", "then"]).ok()?;
        (ledgerline_local::sorted_rows(&site.path("then"), "counts") == [rows]).then_some(())
    };
    eventually("the backup has begun", || restores("1,1"));
    site.post(&[HEALTHY, &failing("apply", "loop")].join("\n"));
    let name = site.suspect();
    restores("1,1").expect("the epoch that hangs is no moment yet");
    site.reject(&name).unwrap();
    assert_eq!(site.bump(), 3);
    eventually("the backup has the verdict", || restores("1,3"));

    // A restore that falls back from a later checkpoint needs the verdict too.
    let said = site.run(&["snapshot", "export", "--out", "now"]).unwrap();
    let epoch = said.split("as of epoch ").nth(1).unwrap().split(' ').next().unwrap();
    let of_that_checkpoint = |folder: &str| {
        let mut files = fs::read_dir(site.path(folder)).unwrap().map(|file| file.unwrap().path());
        files.find(|file| {
            let name = file.to_str().unwrap();
            name.contains(&format!("{epoch:0>20}")) && name.ends_with(".json")
        })
    };
    eventually("the backup has it", || of_that_checkpoint("backup/points"));
    let list = || site.run(&["backup", "list", "--from", "backup"]).ok();
    eventually("the log leads there", || {
        list().filter(|said| said.matches("It has epochs").count() == 1)
    });
    _ = (follower.kill(), follower.wait());
    fs::remove_file(of_that_checkpoint("backup/indexes").unwrap()).unwrap();
    restores("1,3").expect("it replays from the checkpoint before");
}
