//! The generator makes the load that the contract describes.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::hash::Hash;

use clap::ValueEnum;
use ledgerline_trials::Stream;
use ledgerline_trials::load::{Accounts, AgedEntry, Draft, Generator, Load, Preset};
use ledgerline_trials::model::{Event, Model, Outcome, Reason};

const EVENTS: u64 = 200_000;

/// Twenty seconds of traffic.
fn drafts(accounts: Accounts, load: Load, seed: u64) -> Vec<Draft> {
    let mut generator = Generator::new(accounts, load, seed).unwrap();
    (0..EVENTS).map(|number| generator.next(number / 10)).collect()
}

fn events(load: Load, seed: u64) -> Vec<Event> {
    let parse = |draft: &Draft| Event::parse(draft.stream, draft.json().as_bytes()).unwrap();
    drafts(Accounts::new(100_000).unwrap(), load, seed).iter().map(parse).collect()
}

/// The most common item, and its share.
fn busiest<T: Hash + Eq>(items: impl Iterator<Item = T>) -> (T, f64) {
    let mut counts = HashMap::new();
    items.for_each(|item| *counts.entry(item).or_insert(0u32) += 1);
    let total: u32 = counts.values().sum();
    let (item, count) = counts.into_iter().max_by_key(|(_, count)| *count).unwrap();
    (item, f64::from(count) / f64::from(total))
}

fn hot_merchant(events: &[Event]) -> (u64, f64) {
    busiest(events.iter().filter(|event| event.stream == Stream::Payments).map(|event| event.payee))
}

fn rejections(wallets: u64, load: Load) -> BTreeMap<Reason, f64> {
    let (accounts, folder) = (Accounts::new(wallets).unwrap(), tempfile::tempdir().unwrap());
    accounts.write_tables(folder.path()).unwrap();
    let mut model = Model::load(folder.path()).unwrap();
    let mut shares = BTreeMap::new();
    for draft in drafts(accounts, load, 1) {
        if let Outcome::Rejected(reason) = model.run(draft.stream, draft.json().as_bytes()) {
            *shares.entry(reason).or_default() += 1.0 / EVENTS as f64;
        }
    }
    shares
}

#[test]
fn the_standard_load_has_the_contracts_mix() {
    let events = events(Load::STANDARD, 1);
    let assert_share = |expected: f64, counts: &dyn Fn(&Event) -> bool| {
        let share = events.iter().filter(|event| counts(event)).count() as f64 / EVENTS as f64;
        assert!((share - expected).abs() < 0.005, "{share} is not {expected}");
    };
    assert_share(0.60, &|event| event.stream == Stream::Payments);
    assert_share(0.35, &|event| event.stream == Stream::Transfers);
    assert_share(0.05, &|event| event.stream == Stream::Refunds);
    assert_share(0.10, &Event::crosses_currencies);
    let (hot, _) = hot_merchant(&events);
    assert_share(0.15 * 0.60, &|event| event.stream == Stream::Payments && event.payee == hot);
}

#[test]
fn the_standard_load_meets_every_rule_but_the_first() {
    let shares = rejections(100_000, Load::STANDARD);
    assert_eq!(shares.len(), 9, "{shares:?}");
    assert!(!shares.contains_key(&Reason::Malformed));
    assert!((0.0008..0.0012).contains(&shares[&Reason::Duplicate]), "{shares:?}");
    assert!(shares[&Reason::UnknownPayment] < 0.003, "refunds are mostly valid: {shares:?}");
}

/// Few wallets age as much in a short run as many do in a long one.
#[test]
fn two_to_ten_percent_are_rejected_on_every_load_and_size() {
    for preset in Preset::value_variants() {
        for wallets in [32, 100_003] {
            let share: f64 = rejections(wallets, preset.load()).values().sum();
            assert!((0.02..0.10).contains(&share), "{preset:?} on {wallets} wallets: {share}");
        }
    }
}

#[test]
fn the_seed_decides_the_events_and_the_busy_keys() {
    let [first, same, other] = [1, 1, 2].map(|seed| events(Load::STANDARD, seed));
    assert!(first == same);
    assert_ne!(hot_merchant(&first).0, hot_merchant(&other).0);
}

#[test]
fn busy_keys_can_move() {
    let events = events(Preset::Moving.load(), 1);
    let (early, late) = (hot_merchant(&events[..30_000]), hot_merchant(&events[30_000..60_000]));
    assert!(early.0 != late.0 && early.1 > 0.14 && late.1 > 0.14, "{early:?} {late:?}");
}

#[test]
fn partitions_are_even_unless_asked() {
    let busiest_share = |preset: Preset| {
        let drafts = drafts(Accounts::new(100_000).unwrap(), preset.load(), 1);
        let payments = drafts.iter().filter(|draft| draft.stream == Stream::Payments);
        busiest(payments.map(|draft| draft.partition)).1
    };
    assert!(busiest_share(Preset::Standard) < 0.04);
    assert!(busiest_share(Preset::Uneven) > 0.35);
}

#[test]
fn aged_entries_are_retried_and_refunded_and_their_ids_give_back_their_numbers() {
    for number in (0..1_000).chain([4_000_000_000, (1 << 40) - 1]) {
        assert_eq!(AgedEntry::number_of(&AgedEntry::id(number)), Some(number));
    }
    let accounts = Accounts::new(1_000).unwrap().aged(4_000_000_000).unwrap();
    let folder = tempfile::tempdir().unwrap();
    accounts.write_tables(folder.path()).unwrap();
    let mut model = Model::load(folder.path()).unwrap();
    let (mut retries, mut refunds, mut applied) = (0, 0, 0);
    for draft in drafts(accounts, Load { aged_share: 1.0, ..Load::STANDARD }, 1) {
        let outcome = model.run(draft.stream, draft.json().as_bytes());
        if AgedEntry::number_of(&draft.id()).is_some() {
            assert_eq!(outcome, Outcome::Rejected(Reason::Duplicate));
            retries += 1;
        } else if draft.stream == Stream::Refunds {
            refunds += 1;
            applied += u32::from(matches!(outcome, Outcome::Applied { .. }));
        }
    }
    assert!(retries > 10 && applied > refunds * 9 / 10, "{retries} {applied} {refunds}");
}

#[test]
fn ordered_ids_rise_as_text_and_as_numbers_except_in_retries() {
    let mut generator = Generator::new(Accounts::new(1_000).unwrap(), Load::STANDARD, 1).unwrap();
    generator.order_ids();
    let mut ids = Vec::from_iter((0..EVENTS).map(|number| {
        let event = generator.next(number / 10);
        (event.id(), event.id_numbers().0)
    }));
    let mut seen = HashSet::new();
    ids.retain(|&id| seen.insert(id));
    assert!(ids.len() as u64 > EVENTS * 99 / 100);
    assert!(ids.is_sorted_by_key(|id| id.0) && ids.is_sorted_by_key(|id| id.1));
}
