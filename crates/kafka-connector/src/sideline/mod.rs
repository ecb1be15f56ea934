//! Takes a slow broker out of the in-sync replicas of the ledger's partitions, and brings it back.
//!
//! Kafka has no request for that, so a sideline is made of these steps:
//!
//! 1. The broker is *demoted:* it goes to the end of its partitions' replica lists, and others lead.
//! 2. It is *claimed,* which settles who goes out if several brokers of a triple are slow. It then
//!    goes last in `line` for the partitions that it did not lead, too.
//! 3. It is throttled until Kafka drops it, and kept out by its leaders (`hold`).
//! 4. It gets its records in `rations`, so that it stays a few seconds behind.
//!
//! Nobody is in charge. Each step is recorded in Kafka's own settings before it is made (`entries`),
//! and every node, like the command, reads them and makes whatever change is missing. One request
//! removes a claim and its throttles, and Kafka then takes the broker back by itself.

mod checks;
mod entries;
mod fetchers;
mod hold;
mod keeper;
mod leaders;
mod line;
mod link;
mod lost_disk;
mod orders;
mod rations;
mod rights;
mod view;
mod watermarks;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, bail};
use ledgerline_kafka::{BrokerId, Client, Partition};
use tokio::time::Instant;

use self::checks::Fitness;
pub use self::entries::{Claim, Entry, Fact};
use self::entries::{FETCHERS, FOLLOWER_RATE, LEADER_RATE};
use self::hold::Hold;
pub(crate) use self::keeper::Keeper;
pub use self::keeper::guard;
pub use self::link::Change;
use self::link::Link;
pub use self::lost_disk::give_up_disks;
pub use self::orders::{is_anything_to_undo, restore, sideline, sidelined};
pub(crate) use self::rights::missing_right;
use self::view::View;
pub use self::view::unfit_settings;
use crate::TopicNames;
use crate::brokers::Verdicts;

/// A broker that the nodes sideline is first tried again after this long, and then after twice as long
/// each time. It leads again once it has been in sync for this long.
const PROBATION: Duration = Duration::from_secs(30);
/// A broker on trial may go in and out of sync for this long, and as long again for each trial before.
const CATCHING_UP: Duration = Duration::from_secs(4);
const MOST_DOUBLINGS: u8 = 6;
/// A broker's past is forgotten after this many probations without a claim, which is an hour.
const FORGIVEN_AFTER: u32 = 120;
/// How long a check of the cluster's settings and of our rights is relied on.
const FITNESS_LASTS: Duration = Duration::from_secs(5);

/// What somebody wants of the brokers.
#[derive(Clone, Copy, Debug)]
pub enum Goal<'a> {
    /// An operator wants this broker out.
    Sideline(BrokerId),
    /// An operator wants this broker back, or all of them.
    Restore(Option<BrokerId>),
    /// A node looks after the sidelines that exist, and sidelines the brokers that these name.
    Keep(&'a Verdicts),
    /// A node only ends the sidelines that must end.
    Guard,
}

/// Works out the next change toward a [`Goal`]. It remembers only when things happened.
pub struct Sideliner {
    link: Link,
    topics: Vec<String>,
    /// How long a broker must behave before it is trusted again. Tests shorten it.
    pub probation: Duration,
    view: View,
    holds: BTreeMap<BrokerId, Hold>,
    /// When each demoted broker was last out of sync or slow.
    doubted_at: BTreeMap<BrokerId, Instant>,
    /// Whether it may sideline a broker that no verdict names at the moment.
    is_dedicated: bool,
    /// When each broker that was slow, or is on trial, must be in sync everywhere, and whether Kafka has
    /// dropped it meanwhile. Going in and out of sync stalls its triple, but may escape a verdict.
    deadlines: BTreeMap<BrokerId, (Instant, bool)>,
    /// How often each broker has been sidelined of late, and when it last was.
    past: BTreeMap<BrokerId, (u8, Instant)>,
    fitness: BTreeMap<BrokerId, (Fitness, Instant)>,
    /// Why each broker that should be out is not.
    refusals: BTreeMap<BrokerId, String>,
    /// When the command that this carries out had taken its first look.
    ordered_at: Option<Instant>,
    turn: usize,
}

impl Sideliner {
    /// A sideliner for the ledger with these topics.
    pub fn new(client: &Client, names: &TopicNames) -> Sideliner {
        Sideliner {
            link: Link::new(client.clone(), rand::random::<u16>().into()),
            topics: names.topics().map(|topic| names.of(topic).to_owned()).collect(),
            probation: PROBATION,
            view: View::default(),
            holds: BTreeMap::new(),
            doubted_at: BTreeMap::new(),
            is_dedicated: false,
            deadlines: BTreeMap::new(),
            past: BTreeMap::new(),
            fitness: BTreeMap::new(),
            refusals: BTreeMap::new(),
            ordered_at: None,
            turn: 0,
        }
    }

    /// Reads the cluster, and returns the changes to make next, in order. There are none if the goal
    /// is reached, or if Kafka must act first. It fails if an operator's order is refused.
    pub async fn next(&mut self, goal: Goal<'_>) -> Result<Vec<Change>> {
        let wanted = self.look(goal).await?;
        let withdrawn = self.withdrawals(goal);
        if !withdrawn.is_empty() {
            return Ok(vec![Change::Remove(withdrawn)]);
        }
        let mut brokers = self.view.demoted();
        match goal {
            Goal::Sideline(broker) | Goal::Restore(Some(broker)) => brokers = [broker].into(),
            // Beside the recorded brokers, any will do to find a setting that a paused node made late.
            Goal::Restore(None) => brokers.extend(self.view.live.first()),
            Goal::Guard => brokers.clear(),
            Goal::Keep(_) => brokers.extend(wanted.keys()),
        }
        // They take turns at being first, so that a silent broker does not hold up the others.
        self.turn += 1;
        let count = brokers.len();
        for &broker in brokers.iter().cycle().skip(self.turn % count.max(1)).take(count) {
            let changes = match (self.holds.get(&broker).map(|it| it.claim), wanted.get(&broker)) {
                (None, None) => self.give_back(broker, matches!(goal, Goal::Restore(_))).await,
                (None, Some(&claim)) => self.take_out(broker, claim).await?,
                (Some(Claim::Judged(_)), Some(&Claim::Ordered)) => {
                    self.claim(broker, Claim::Ordered)
                }
                (Some(_), _) => self.hold(broker).await,
            };
            if !changes.is_empty() {
                return Ok(changes);
            }
        }
        Ok(Vec::new())
    }

    /// Makes one of those changes. After a failure, drop the rest and ask for the next again.
    pub async fn apply(&mut self, change: &Change) -> Result<()> {
        self.link.apply(change, false).await?;
        self.link.note_accepted(change);
        Ok(())
    }

    /// Takes a new view, and returns the brokers that should be out, with the claim to make on each.
    async fn look(&mut self, goal: Goal<'_>) -> Result<BTreeMap<BrokerId, Claim>> {
        let mut suspects: Vec<_> = match goal {
            Goal::Sideline(broker) => vec![broker],
            Goal::Restore(_) | Goal::Guard => Vec::new(),
            Goal::Keep(verdicts) => {
                let mut slow = Vec::from_iter(verdicts.slow.keys().copied());
                slow.sort_by_key(|it| std::cmp::Reverse(verdicts.slow[it].delay));
                slow
            }
        };
        let avoided = self.view.demoted().into_iter().chain(suspects.iter().copied()).collect();
        let topics: Vec<_> = self.topics.iter().map(String::as_str).collect();
        let view = self.link.view(&topics, &avoided).await?;
        for (broker, (_, was_dropped)) in &mut self.deadlines {
            let was_in_sync = |name| {
                self.view
                    .partitions
                    .get(name)
                    .is_some_and(|it: &Partition| it.in_sync.contains(broker))
            };
            *was_dropped |= view.missed_by(*broker).values().flatten().any(was_in_sync);
        }
        self.view = view;

        let (now, claims, demoted) = (Instant::now(), self.view.claims(), self.view.demoted());
        self.holds.retain(|broker, _| claims.contains_key(broker));
        self.past.retain(|_, (_, at)| at.elapsed() < self.probation * FORGIVEN_AFTER);
        for (&broker, &claim) in &claims {
            self.holds.entry(broker).or_insert_with(|| Hold::new(claim)).claim = claim;
            self.deadlines.remove(&broker);
            if let Claim::Judged(times) = claim {
                self.past.insert(broker, ((times + 1).min(MOST_DOUBLINGS), now));
                self.deadlines.insert(broker, (now + CATCHING_UP * (u32::from(times) + 1), false));
            }
        }
        if self.is_dedicated {
            let view = &self.view;
            self.deadlines.retain(|it, _| view.live.contains(it) && !view.is_in_sync(*it));
            let unclaimed = suspects.iter().filter(|it| !claims.contains_key(it));
            self.deadlines.extend(unclaimed.map(|it| (*it, (now, true))));
            let failed =
                self.deadlines.iter().filter(|(_, (at, was_dropped))| *at < now && *was_dropped);
            suspects.extend(failed.map(|(it, _)| *it));
        }
        for (broker, hold) in &mut self.holds {
            if matches!(goal, Goal::Keep(verdicts) if verdicts.probes_slow.contains(broker)) {
                hold.seemed_slow_at = Some(now);
            }
        }
        self.doubted_at.retain(|broker, _| demoted.contains(broker));
        for broker in demoted {
            let doubted_at = self.doubted_at.entry(broker).or_insert(now);
            let is_out = claims.contains_key(&broker) || !self.view.is_in_sync(broker);
            if is_out || suspects.contains(&broker) {
                *doubted_at = now;
            }
        }

        let mut wanted = BTreeMap::new();
        for broker in suspects {
            let times = self.past.get(&broker).map_or(0, |(times, _)| *times);
            let is_order = matches!(goal, Goal::Sideline(_));
            if !self.view.peers(broker).iter().any(|worse| wanted.contains_key(worse)) {
                wanted.insert(broker, if is_order { Claim::Ordered } else { Claim::Judged(times) });
            }
        }
        self.refusals.retain(|broker, _| wanted.contains_key(broker));
        if wanted.is_empty() && self.doubted_at.is_empty() {
            self.link.rest();
        }
        Ok(wanted)
    }

    /// The claims that must end, and the throttles that no other claim stands behind.
    fn withdrawals(&self, goal: Goal) -> Vec<Entry> {
        let mut standing = BTreeSet::new();
        for (&broker, hold) in &self.holds {
            match self.reason_to_end(broker, hold, goal) {
                Some(reason) => tracing::info!("bringing broker {broker} back: {reason}"),
                None => drop(standing.insert(broker)),
            }
        }
        let is_withdrawn = |entry: &&Entry| match entry.fact {
            Fact::Demoted(_) | Fact::Led(..) | Fact::Nudged(..) | Fact::Second(..) => false,
            Fact::Claim(_) | Fact::Throttled(_) => !standing.contains(&entry.broker),
            Fact::Withholds(index) => !self.view.partition(&entry.topic, index).is_some_and(|it| {
                it.replicas.iter().any(|it| *it != entry.broker && standing.contains(it))
            }),
        };
        self.view.entries.iter().filter(is_withdrawn).cloned().collect()
    }

    fn reason_to_end(&self, broker: BrokerId, hold: &Hold, goal: Goal) -> Option<String> {
        let is_due = match (goal, hold.claim) {
            // The nodes have sidelined it anew, and would do so as often as we undid it.
            (Goal::Restore(_), Claim::Judged(_))
                if self.ordered_at.is_some_and(|at| at < hold.since) =>
            {
                false
            }
            (Goal::Restore(named), _) if named.is_none_or(|it| it == broker) => {
                return Some("an operator has asked for that".to_owned());
            }
            (Goal::Keep(verdicts), Claim::Judged(times)) => {
                let wait = self.probation * (1 << times.min(MOST_DOUBLINGS));
                let peer_is_slow =
                    self.view.peers(broker).iter().any(|it| verdicts.slow.contains_key(it));
                // A trial costs the triple a second or two, so it is put off while it is sure to fail.
                hold.since.elapsed()
                    >= match (
                        hold.seemed_slow_at.is_some_and(|at| at.elapsed() < self.probation / 2),
                        peer_is_slow,
                    ) {
                        (true, _) => wait * 8,
                        (false, true) => wait / 4,
                        (false, false) => wait,
                    }
            }
            _ => false,
        };
        let is_void = !self.view.demoted().contains(&broker) || self.view.peers(broker).is_empty();
        (self.view.need_for(broker))
            .or_else(|| self.view.operators_throttle())
            .or_else(|| hold.obstacle.clone())
            .or_else(|| is_void.then(|| "its sideline has been undone".to_owned()))
            .or_else(|| is_due.then(|| "it is time to try it again".to_owned()))
    }

    /// Steps 1 and 2. The nodes demote a slow broker even where they may not sideline it.
    async fn take_out(&mut self, broker: BrokerId, claim: Claim) -> Result<Vec<Change>> {
        if self.fitness.get(&broker).is_none_or(|(_, at)| at.elapsed() > FITNESS_LASTS) {
            let fitness = checks::fitness(&mut self.link, &self.view, broker).await?;
            self.fitness.insert(broker, (fitness, Instant::now()));
        }
        let rival = self.view.peers(broker).into_iter().find(|it| self.holds.contains_key(it));
        let (may_demote, refusal) = match (rival, self.fitness[&broker].0.clone()) {
            (Some(rival), _) => {
                (false, Some(format!("broker {rival}, which shares its partitions, is sidelined")))
            }
            (None, Fitness::Unfit(reason)) => (false, Some(reason)),
            (None, Fitness::MayOnlyDemote(reason)) => (true, Some(reason)),
            (None, Fitness::MaySideline) => {
                (true, self.view.need_for(broker).or_else(|| self.view.operators_throttle()))
            }
        };
        match &refusal {
            Some(reason) if claim == Claim::Ordered => {
                bail!("cannot sideline broker {broker}: {reason}")
            }
            Some(reason) => self.refusals.insert(broker, reason.clone()),
            None => self.refusals.remove(&broker),
        };
        // A slow leader may drop its followers, so it loses the lead before they are relied on.
        Ok(match leaders::demote(&self.view, broker).filter(|_| may_demote) {
            Some(change) => vec![change],
            None if refusal.is_none() => self.claim(broker, claim),
            None => Vec::new(),
        })
    }

    fn claim(&self, broker: BrokerId, claim: Claim) -> Vec<Change> {
        vec![Change::Add(vec![Entry::new(self.view.first_topic(), broker, Fact::Claim(claim))])]
    }

    /// Steps 3 and 4.
    async fn hold(&mut self, broker: BrokerId) -> Vec<Change> {
        self.refusals.remove(&broker);
        let demotion = leaders::demote(&self.view, broker);
        if let Some(change) = demotion.or_else(|| line::step_back(&self.view, broker)) {
            return vec![change];
        }
        let hold = self.holds.get_mut(&broker).expect("the broker is claimed");
        let changes = hold.next(&mut self.link, &self.view, broker).await;
        if hold.obstacle.is_some() {
            self.fitness.remove(&broker);
        }
        changes
    }

    /// Undoes what is left once a claim has ended: the brokers' settings, and then the demotion.
    async fn give_back(&mut self, broker: BrokerId, at_once: bool) -> Vec<Change> {
        let is_trusted =
            self.doubted_at.get(&broker).is_none_or(|at| at.elapsed() >= self.probation);
        let is_ready = (at_once || is_trusted) && self.view.is_in_sync(broker);
        let mut involved = self.view.peers(broker);
        involved.insert(broker);
        // Before the record goes, we look at every broker, in case replicas have moved since.
        let asked = if is_ready { &involved | &self.view.live } else { involved.clone() };
        let leaders: BTreeSet<_> = self.holds.keys().flat_map(|it| self.view.peers(*it)).collect();
        let (mut edits, mut is_clean) = (BTreeMap::<_, BTreeMap<_, _>>::new(), true);
        for (other, settings) in self.link.settings(asked).await {
            let Ok(settings) = settings else {
                is_clean &= !involved.contains(&other) || self.view.peers(other).is_empty();
                continue;
            };
            let is_held = self.holds.contains_key(&other);
            let uses = [
                (LEADER_RATE, leaders.contains(&other)),
                (FOLLOWER_RATE, is_held),
                (FETCHERS, is_held),
            ];
            for (key, _) in uses.into_iter().filter(|(_, is_used)| !is_used) {
                if let Some(edit) = entries::undo(&settings, key) {
                    edits.entry(other).or_default().insert(key.to_owned(), edit);
                }
            }
        }
        match edits.is_empty() {
            false => vec![Change::Configure(edits)],
            true if is_ready && is_clean => watermarks::unswap(&self.view, broker)
                .unwrap_or_else(|| Vec::from_iter(leaders::promote(&self.view, broker))),
            true => Vec::new(),
        }
    }
}
