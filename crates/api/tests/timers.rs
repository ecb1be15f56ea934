//! Calendar time, timers and enqueued events, through the harness and as the engine calls them.

use std::fmt::Display;
use std::time::Duration;

use ledgerline_api::erased::{
    CalendarTime, Declaration, Effects, EventPayload, Firing, Outcome, StreamId,
};
use ledgerline_api::{
    Application, Event, Harness, Keys, Rejection, Timers, Timestamp, Transaction,
};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

const TIMERS: Timers<Task> = Timers::of("tasks");
const SECOND: Duration = Duration::from_secs(1);

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
struct Task {
    id: Option<String>,
    says: String,
    set: Vec<(String, u32, Task)>,
    cancel: Vec<String>,
    enqueue: Vec<(String, Task)>,
    /// It sets the timer `again` for itself, after so many seconds.
    repeats: Option<u32>,
    aborts: bool,
    declares_nothing: bool,
    sets_nonsense: bool,
}

impl Event for Task {
    type Output = Value;

    fn id(&self) -> Option<impl Display> {
        self.id.as_ref()
    }

    fn declare(&self, keys: &mut Keys) {
        if !self.declares_nothing {
            let names = self.set.iter().map(|it| &it.0).chain(&self.cancel);
            names.fold(keys.timer(TIMERS, "again"), |keys, name| keys.timer(TIMERS, name));
            self.enqueue.iter().for_each(|(key, _)| _ = keys.enqueue(TIMERS, key));
        }
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<Value, Rejection> {
        let now = transaction.now();
        for (name, seconds, task) in &self.set {
            transaction.set_timer(TIMERS, name, now + SECOND * *seconds, task);
        }
        self.cancel.iter().for_each(|name| transaction.cancel_timer(TIMERS, name));
        self.enqueue.iter().for_each(|(key, task)| transaction.enqueue(TIMERS, key, task));
        if let Some(seconds) = self.repeats {
            transaction.set_timer(TIMERS, "again", now + SECOND * seconds, self);
        }
        if self.sets_nonsense {
            transaction.set_timer(Timers::of("tasks"), "again", now, &7);
        }
        if self.aborts { Err("aborted".into()) } else { Ok(json!({"says": self.says, "at": now})) }
    }
}

fn application() -> Application {
    let builder = Application::builder("tasks", 1).stream::<Task>("tasks", 1);
    builder.once_per_id("tasks", SECOND * 1000).timers(TIMERS).build().unwrap()
}

fn after(tasks: &[Value]) -> Harness {
    let mut ledger = Harness::new(application());
    tasks.iter().for_each(|task| _ = ledger.send("tasks", task.to_string()));
    ledger
}

fn said(results: Vec<Value>) -> String {
    let words = results.iter().map(|it| it["says"].as_str().or(it["reason"].as_str()).unwrap());
    Vec::from_iter(words).join(" ")
}

#[test]
fn timers_fire_once_each_at_its_own_time() {
    let mut ledger =
        after(&[json!({"set": [["a", 9, {"says": "late"}], ["~b", 5, {"says": "soon"}]]})]);
    assert_eq!(said(ledger.pass_time(Duration::from_millis(4999))), "");
    let fired = ledger.pass_time(SECOND * 60);
    assert_eq!(fired[0]["at"], "2030-01-01T00:00:05Z");
    assert_eq!(fired[1]["at"], "2030-01-01T00:00:09Z");
    assert_eq!(said(fired), "soon late");
    assert_eq!(ledger.now(), "2030-01-01T00:01:04.999Z".parse::<Timestamp>().unwrap());
    assert_eq!(ledger.to_csv("tasks_timers"), "name,format,due_ms,event\n");
}

#[test]
fn a_timer_can_be_moved_or_cancelled_but_not_by_an_abort() {
    let mut ledger = after(&[
        json!({"set": [["a", 1, {"says": "a"}], ["b", 2, {"says": "b"}], ["c", 3, {"says": "c"}]]}),
        json!({"set": [["a", 4, {"says": "moved"}]], "cancel": ["b", "never set"]}),
        json!({"set": [["d", 1, {}]], "cancel": ["c"], "enqueue": [["k", {}]], "aborts": true}),
    ]);
    assert_eq!(said(ledger.pass_time(SECOND * 9)), "c moved");
}

#[test]
fn a_timer_is_spent_whatever_its_event_comes_to_unless_that_sets_it_again() {
    let mut ledger = after(&[json!({"says": "tick", "repeats": 2})]);
    assert_eq!(said(ledger.pass_time(SECOND * 7)), "tick tick tick");
    let mut ledger = after(&[json!({"set": [["again", 1, {"repeats": 1, "aborts": true}]]})]);
    assert_eq!(said(ledger.pass_time(SECOND * 9)), "aborted");
    let fired = after(&[json!({"id": "same", "repeats": 1})]).pass_time(SECOND * 9);
    assert_eq!((fired.len(), &fired[0]["repeat"]), (1, &json!(true)));
}

#[test]
fn enqueued_events_of_one_key_run_in_order() {
    let enqueue = |words: std::ops::Range<u32>| json!({"enqueue": Vec::from_iter(words.map(|it| json!(["k", {"says": it.to_string()}])))});
    let mut ledger = after(&[enqueue(0..20), enqueue(20..21), enqueue(21..40)]);
    let expected = Vec::from_iter((0..40).map(|it| it.to_string())).join(" ");
    assert_eq!(said(ledger.pass_time(Duration::ZERO)), expected);
}

#[test]
fn a_mistake_with_a_timer_rejects_its_event_and_sets_nothing() {
    let (mut ledger, long) = (after(&[]), "x".repeat(70_000));
    for (task, reason) in [
        (json!({"cancel": ["a"], "declares_nothing": true}), "undeclared_access"),
        (json!({"enqueue": [["k", {}]], "declares_nothing": true}), "undeclared_access"),
        (json!({"set": [["a", 1, {}], ["b", 1, {"says": long}]]}), "too_large"),
        (json!({"set": [[&long[..1100], 1, {}]]}), "too_large"),
        (json!({"enqueue": vec![json!(["k", {}]); 257]}), "too_many_keys"),
        (json!({"sets_nonsense": true}), "encoding_failed"),
    ] {
        assert_eq!(ledger.send("tasks", task.to_string())["reason"], reason);
    }
    assert_eq!(said(ledger.pass_time(SECOND * 9)), "");

    let builder = || Application::builder("tasks", 1);
    let mut lacking = Harness::new(builder().stream::<Task>("tasks", 1).build().unwrap());
    assert!(lacking.send("tasks", "{}")["detail"].as_str().unwrap().contains("`.timers(..)`"));
    let early = builder().timers(TIMERS).stream::<Task>("tasks", 1).build();
    assert!(early.err().unwrap().to_string().contains("no stream tasks is added before them"));
}

#[test]
#[should_panic(expected = "go on enqueuing each other")]
fn the_harness_names_a_loop() {
    after(&[json!({"repeats": 0})]).pass_time(SECOND);
}

#[test]
fn a_timer_whose_event_is_malformed_or_poison_is_still_spent() {
    let (application, mut key, mut row) = (application(), Vec::new(), Vec::new());
    let table = application.table_named("tasks_timers").unwrap();
    table.encode_text(["a", "1", "5", "nonsense"], &mut key, &mut row).unwrap();
    let firing = Firing::of(&key, &row).unwrap();
    let (mut malformed, mut poison) = (Declaration::default(), Declaration::default());
    application.declare(StreamId(0), EventPayload::Firing(&firing.to_bytes()), &mut malformed);
    poison.reject_firing(firing, Outcome::rejected("poison", b""));

    for (declaration, now, reason, deletes) in [
        (&malformed, 5, "malformed", true),
        (&poison, 5, "poison", true),
        (&malformed, 4, "timer_withdrawn", false),
    ] {
        let mut effects = Effects::default();
        effects.now = CalendarTime(now);
        application.apply(StreamId(0), declaration.packed(), 1, &|_| Some(&row), &mut effects);
        assert!(effects.outcome().read().unwrap().members().contains(reason));
        assert!(effects.writes().eq(deletes.then_some((0, None))));
    }
}
