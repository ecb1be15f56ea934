//! Events that end the process, and innocent ones in which it is ended.

use std::fs::{self, File};
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};
use std::thread;

use serde_json::json;

use crate::site::Site;
use crate::{another_build, assert_holds, eventually, failing, waiting_for};

/// Plays a supervisor until `look` finds something.
fn supervise<T>(site: &mut Site, what: &str, look: impl Fn(&Site) -> Option<T>) -> T {
    eventually(what, || {
        if site.has_ended() {
            site.restart();
        }
        look(site)
    })
}

/// A ledger that has crashed on an event, and that event's name.
fn crashed_by(how: &str) -> (Site, String) {
    let mut site = Site::new();
    site.post(&failing("apply", how));
    eventually("it crashes", || site.has_ended().then_some(()));
    site.restart();
    let name = site.suspect();
    (site, name)
}

pub fn an_event_that_ends_the_process_in_any_way_is_named_and_rejected() {
    let end_at = |stage, how, ending| {
        let (mut site, event) = (Site::new(), failing(stage, how));
        site.post(&event);
        // The node holds the event only for a while, so a slow command may have to be repeated.
        let said = supervise(&mut site, "the event is rejected", |site| {
            // An innocent call on another thread may be named too, if it was there at two deaths.
            let (name, _) = site.alert().filter(|(_, message)| message.contains(&event))?;
            site.reject(&name).ok()
        });
        assert_holds(&said, ending);
        assert_eq!(site.bump_once_events_run(), 2);
    };
    let all = [
        ("apply", "exit", "exit status: 0"),
        ("apply", "kill", "SIGKILL"),
        ("declare", "trap", "SIGILL"),
    ];
    thread::scope(|threads| {
        for (stage, how, ending) in all {
            threads.spawn(move || end_at(stage, how, ending));
        }
    });
}

pub fn an_event_that_overflows_the_stack_by_a_little_is_rejected() {
    let (site, name) = crashed_by("graze");
    assert_holds(&site.reject(&name).unwrap(), "overflowed its stack");
    assert_eq!(site.bump_once_events_run(), 2);
}

pub fn the_command_waits_for_a_node_that_is_starting() {
    let (mut site, name) = crashed_by("abort");
    site.kill();
    // The node cannot record its build, which it does just before it reads of its crashes.
    let builds = site.path("ledger/checkpoints/builds");
    fs::remove_dir_all(&builds).unwrap();
    File::create(&builds).unwrap();
    site.restart();
    eventually("it listens", || reqwest::blocking::get(site.url("/healthz")).ok());

    let mut reject = site.command(&["poison", "reject", &name, "--wait", "120"]);
    let mut reject = reject.stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(reject.stdout.take().unwrap()).lines();
    assert_holds(&lines.next().expect("it waits").unwrap(), "Waiting for embedded to start");
    fs::remove_file(&builds).unwrap();
    assert_holds(&lines.last().unwrap().unwrap(), "is rejected");
    assert!(reject.wait().unwrap().success());
    assert_eq!(site.bump_once_events_run(), 2);
}

pub fn an_event_in_which_the_node_is_killed_again_and_again_runs_by_itself() {
    let mut site = Site::new();
    site.post(&waiting_for(&site.path("gate")));
    let is_blamed = |site: &Site| site.log().contains("the process has ended more than once");
    let is_in_call = |site: &Site| site.log().contains("has run for seconds");
    for kills in 0.. {
        eventually("it names the event", || (is_blamed(&site) || is_in_call(&site)).then_some(()));
        if is_blamed(&site) {
            assert!(kills >= 2, "one kill is no evidence");
            break;
        }
        assert!(kills < 4, "the event is never held");
        site.restart();
    }
    File::create(site.path("gate")).unwrap();
    assert_eq!(site.bump_once_events_run(), 3);

    site.restart();
    assert_eq!(site.bump_once_events_run(), 4);
    assert!(!is_blamed(&site), "it has returned since");
}

fn children_of(parent: u32) -> Vec<String> {
    let stats = fs::read_dir("/proc").unwrap().flatten();
    let stats = stats.filter_map(|process| fs::read_to_string(process.path().join("stat")).ok());
    let child = |stat: String| {
        let is_child = stat.rsplit_once(") ")?.1.split(' ').nth(1)? == parent.to_string();
        stat.split(' ').next().filter(|_| is_child).map(str::to_owned)
    };
    stats.filter_map(child).collect()
}

pub fn a_trial_that_is_killed_from_outside_proves_nothing() {
    let site = Site::new();
    site.post(&waiting_for(&site.path("gate")));
    let mut reject = site.command(&["poison", "reject", &site.suspect(), "--time-limit", "1000"]);
    let mut reject = reject.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    // If something else takes all memory, the kernel must not pick the trials and spare the control.
    eventually("the trial and its control are the first to be killed for memory", || {
        let score = |child| fs::read_to_string(format!("/proc/{child}/oom_score_adj")).ok();
        let scores = Vec::from_iter(children_of(reject.id()).into_iter().filter_map(score));
        (scores == ["1000\n"; 2]).then_some(())
    });
    eventually("the command ends", || {
        // This leaves each trial the time to begin, mostly. One that has not proves nothing either.
        let children = children_of(reject.id());
        thread::sleep(std::time::Duration::from_millis(500));
        let _ = Command::new("kill").arg("-KILL").args(children).output();
        reject.try_wait().unwrap()
    });
    let said = reject.wait_with_output().unwrap().stderr;
    assert_holds(&String::from_utf8_lossy(&said), "is not rejected");
    File::create(site.path("gate")).unwrap();
    assert_eq!(site.bump_once_events_run(), 3);
}

pub fn an_event_that_was_answered_is_not_rejected_though_it_now_ends_the_process() {
    let mut site = Site::new();
    let gate = site.path("gate");
    File::create(&gate).unwrap();
    let event = json!({"key": 1, "at": "apply", "how": "abort", "gate": gate}).to_string();
    assert_holds(&site.post(&event).join().unwrap().unwrap(), r#""count":2"#);
    site.kill();
    fs::remove_file(&gate).unwrap();
    site.restart();
    supervise(&mut site, "the command says why it refuses", |site| {
        let refusal = site.run(&["poison", "reject", &site.alert()?.0, "--wait", "5"]).unwrap_err();
        refusal.contains("has answered a batch of epoch").then_some(())
    });
}

pub fn a_verdict_does_not_hide_that_a_later_event_was_answered() {
    let mut site = Site::new();
    let gates = ["first", "second"].map(|name| site.path(name));
    for (key, gate) in (1..).zip(&gates) {
        File::create(gate).unwrap();
        let event = json!({"key": key, "at": "apply", "how": "abort", "gate": gate});
        site.post(&event.to_string()).join().unwrap().unwrap();
    }
    // Only an event of another build can be rejected after a later one has been answered.
    let builds = [another_build(site.folder.path()), site.binary.clone()];
    let endings = ["is rejected, with", "has answered a batch of epoch"];
    for ((gate, build), ending) in gates.iter().zip(builds).zip(endings) {
        site.kill();
        fs::remove_file(gate).unwrap();
        site.binary = build;
        site.restart();
        supervise(&mut site, ending, |site| {
            let flags = ["--risk-earlier-build", "--wait", "5"];
            let said = site.run(&[&["poison", "reject", &site.alert()?.0][..], &flags].concat());
            let said = said.unwrap_or_else(|refusal| refusal);
            assert!(gate == &gates[0] || !said.contains(endings[0]), "{said}");
            said.contains(ending).then_some(())
        });
    }
}
