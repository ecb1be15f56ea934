//! An activation checks the build that will run, and all that it will read.

use std::process::Command;
use std::time::Duration;

use ledgerline::{Application, ApplicationBuilder, Event, Keys, Rejection};
use ledgerline::{Table, Timers, Transaction};
use serde::{Deserialize, Serialize};

use crate::builds::{build, is_build, restart_as};
use crate::replay::Embedded;
use crate::upgrades::{activate, approve, propose};

const FIRST: &str = "cards-first";
const SOUND: &str = "cards-sound";
/// Its second version cannot parse a release.
const FAULTY: &str = "cards-faulty";
/// Its second version has another default for the column that it adds.
const RAISED: &str = "cards-raised";

#[derive(Default, Serialize, Deserialize)]
struct Card {
    held: u64,
}

#[derive(Serialize, Deserialize)]
struct LimitedCard {
    held: u64,
    #[serde(default = "default_limit")]
    limit: u64,
}

fn default_limit() -> u64 {
    if is_build(RAISED) { 500 } else { 100 }
}

const CARDS: Table<u64, Card> = Table::new("cards", &["id"]);
const LIMITED_CARDS: Table<u64, LimitedCard> = Table::new("cards", &["id"]);

#[derive(Serialize, Deserialize)]
#[serde(try_from = "String")]
enum Action<const VERSION: u32> {
    Reserve,
    Release,
}

impl<const VERSION: u32> TryFrom<String> for Action<VERSION> {
    type Error = &'static str;

    fn try_from(name: String) -> Result<Self, Self::Error> {
        match &*name {
            "Reserve" => Ok(Self::Reserve),
            "Release" if VERSION == 1 || !is_build(FAULTY) => Ok(Self::Release),
            _ => Err("no such action"),
        }
    }
}

#[derive(Serialize, Deserialize)]
struct Hold<const VERSION: u32> {
    card: u64,
    action: Action<VERSION>,
}

impl<const VERSION: u32> Hold<VERSION> {
    const DEADLINES: Timers<Self> = Timers::of("holds");
}

impl<const VERSION: u32> Event for Hold<VERSION> {
    type Output = Card;

    fn declare(&self, keys: &mut Keys) {
        keys.read_write(CARDS, &self.card).timer(Self::DEADLINES, self.card);
    }

    fn apply(&self, transaction: &mut Transaction) -> Result<Card, Rejection> {
        let card = Card { held: matches!(self.action, Action::Reserve).into() };
        transaction.put(CARDS, &self.card, &card);
        if self.card == CARD_WITH_A_TIMER {
            let due = transaction.now() + Duration::from_secs(86_400);
            let release = Self { card: self.card, action: Action::Release };
            transaction.set_timer(Self::DEADLINES, self.card, due, &release);
        }
        Ok(card)
    }
}

const CARD_WITH_A_TIMER: u64 = 999;

fn version<const VERSION: u32>(cards: Table<u64, impl ledgerline::Record>) -> ApplicationBuilder {
    let tables = Application::builder("cards", VERSION).table(cards);
    tables.stream::<Hold<VERSION>>("holds", 1).timers(Hold::<VERSION>::DEADLINES)
}

/// The application of this executable, if it is one of the builds of these tests.
pub(crate) fn application() -> Option<Application> {
    let first = || version::<1>(CARDS).build().unwrap();
    let second = || version::<2>(LIMITED_CARDS).upgrades(first()).build().unwrap();
    is_build(FIRST).then(first).or([SOUND, FAULTY, RAISED].into_iter().any(is_build).then(second))
}

fn start(name: &str) -> Embedded {
    Embedded::of(|folder| build(folder, name))
}

fn send(site: &Embedded, card: u64, action: &str) {
    let event = format!(r#"{{"card":{card},"action":"{action}"}}"#);
    let result = site.post("/v1/streams/holds/events", event);
    assert!(result.contains("applied"), "{result}");
}

fn refusal(activate: &mut Command) -> String {
    let ended = activate.output().unwrap();
    let said = String::from_utf8(ended.stderr).unwrap();
    assert!(!ended.status.success(), "{said}");
    said
}

pub fn a_command_of_another_build_than_the_nodes_activates_nothing() {
    let mut site = start(FIRST);
    restart_as(&mut site, FAULTY).unwrap();
    send(&site, 100, "Release");
    site.binary = build(&site.path(""), SOUND);
    let said = refusal(&mut activate(&site));
    assert!(said.contains("runs another build"), "{said}");
    send(&site, 100, "Release");
}

pub fn an_interrupted_activation_is_checked_again_by_the_build_that_finishes_it() {
    let mut site = start(FIRST);
    restart_as(&mut site, SOUND).unwrap();
    send(&site, 100, "Release");
    propose(&site);
    restart_as(&mut site, FAULTY).unwrap();
    let said = refusal(&mut activate(&site));
    assert!(said.contains("no such action"), "{said}");
    send(&site, 100, "Release");

    restart_as(&mut site, RAISED).unwrap();
    assert!(activate(&site).output().unwrap().status.success());
    assert!(read_card(&site).contains(r#""limit":500"#));
}

pub fn a_version_is_refused_if_it_cannot_parse_a_pending_timer() {
    let mut site = start(FIRST);
    restart_as(&mut site, FAULTY).unwrap();
    send(&site, CARD_WITH_A_TIMER, "Reserve");
    // That waives only the samples, of which one sets such a timer.
    let said = refusal(activate(&site).args(["--accept-rejections-in", "holds"]));
    assert!(said.contains("timer `999`") && said.contains("no such action"), "{said}");
}

pub fn a_build_that_arrives_after_the_approval_is_checked_before_the_version_begins() {
    let mut site = start(FIRST);
    restart_as(&mut site, SOUND).unwrap();
    send(&site, CARD_WITH_A_TIMER, "Reserve");
    propose(&site);
    site.kill();
    approve(&site);
    _ = restart_as(&mut site, FAULTY);
    let log = site.log_after_switch("timer `999`");
    assert!(log.contains("timer `999`"), "{log}");
    restart_as(&mut site, SOUND).unwrap();
    send(&site, CARD_WITH_A_TIMER, "Release");
}

pub fn a_rare_kind_of_event_is_tried_even_after_a_kill_at_its_checkpoint() {
    let mut site = start(FIRST);
    let common = (100..300).map(|card| format!("{{\"card\":{card},\"action\":\"Reserve\"}}\n"));
    site.post("/v1/streams/holds/batch", common.collect());
    send(&site, 200, "Release");
    site.checkpoint();
    restart_as(&mut site, FAULTY).unwrap();
    let said = refusal(&mut activate(&site));
    assert!(said.contains("no such action"), "{said}");
}

fn read_card(site: &Embedded) -> String {
    reqwest::blocking::get(site.url("/v1/tables/cards/rows/100")).unwrap().text().unwrap()
}

pub fn a_build_is_refused_if_its_default_would_change_a_stored_row() {
    let mut site = start(FIRST);
    restart_as(&mut site, SOUND).unwrap();
    send(&site, 100, "Reserve");
    assert!(activate(&site).output().unwrap().status.success());
    site.checkpoint();
    let said = restart_as(&mut site, RAISED).unwrap_err();
    assert!(said.contains("default") && said.contains("table cards"), "{said}");
    restart_as(&mut site, SOUND).unwrap();
    assert!(read_card(&site).contains(r#""limit":100"#));

    // Once every row has been written whole, the default is free to change.
    send(&site, 100, "Release");
    site.checkpoint();
    restart_as(&mut site, RAISED).unwrap();
    assert!(read_card(&site).contains(r#""limit":100"#));
}
