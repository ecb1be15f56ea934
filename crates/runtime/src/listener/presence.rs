//! Which nodes Kafka clients should be sent to, this one included.
//!
//! Every node sends a [`Beat`] to all others at each tick. Time is counted in ticks, so that a
//! process that wakes from a pause does not blame its peers for the time that it slept. Nodes need
//! not agree, since a leader is only advice.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

use ledgerline_config::LONGEST_PAUSE;
use ledgerline_protocol::{Epoch, NodeId, ShardId};
use ledgerline_support::Beat;

const TICK: Duration = Duration::from_millis(25);
/// Beyond so many nodes the ticks grow longer, so that a node's share of beats stays the same.
const NODES_PER_TICK: usize = 20;
/// A peer must be taken for dead before its clients' timeouts end, and they ask where to go.
const SILENT_TICKS: u32 = 4;
/// For so many ticks after a pause, the beats that a node reads may be from during that pause.
const WAKING_TICKS: u32 = 2;
/// A replica that is this far behind a sibling sends its clients there, until it is nearly level.
const LAGGING_TICKS: usize = 10;
const LEVEL_TICKS: usize = 3;
/// Another shard cannot get this many epochs ahead, unless a sibling of this node does too.
const BEYOND_ANY_WINDOW: u64 = 64;
/// Each move delays clients. So a node that has sent them away is named again only once it has been
/// well for this long, while a sibling has them. That doubles with each relapse, up to a limit.
const PROBATION_TICKS: RangeInclusive<u32> = 40..=640;
/// Relapses are forgotten after this long.
const FORGIVEN_TICKS: u32 = 1_200;
/// Clients sit out a restore that is shorter than this.
const RESTORING_TICKS: u32 = 80;
/// The same in a reconfiguration, until a sibling is seen to be fit. All nodes restore at once then, and
/// a consumer that loses every broker reads records again.
const RECONFIGURING_TICKS: u32 = 400;
/// Its peers get this much longer than this node to be fit again after a reconfiguration.
const STRAGGLING_TICKS: u32 = 20;
/// A peer that is no longer up has answered its clients after this long.
const LINGERING_TICKS: u32 = 80;
/// A producer without idempotence has given a batch up after this long, by its own default timeout.
const UNSETTLED_TICKS: u32 = 2_400;
/// A node that has been silent for this long drops the requests in its sockets when it wakes.
const LOST_TICKS: u32 = (LONGEST_PAUSE.as_millis() / TICK.as_millis()) as u32 + 40;
/// How long the ledger may leave a read unanswered, at a node that hears under half of the nodes.
const CUT_OFF_TICKS: u32 = 16;
/// The same with half or more. That may be the side which goes on once the log servers have voted.
const HALVED_TICKS: u32 = 64;

/// The time between two ticks.
pub(super) fn tick(nodes: usize) -> Duration {
    TICK * nodes.div_ceil(NODES_PER_TICK).max(1) as u32
}

/// What a node with a replica sees at one tick.
pub(super) struct Sight {
    pub own: NodeId,
    pub nodes: usize,
    pub replicas: usize,
    pub has_caught_up: bool,
    pub has_clients: bool,
    /// Whether another configuration is approved, in which this node has a part.
    pub will_reconfigure: bool,
    pub done: Epoch,
    /// The beats since the last tick.
    pub beats: BTreeMap<NodeId, Beat>,
    /// The peers from which anything else has come since then.
    pub heard: BTreeSet<NodeId>,
    /// How many of its links to peers lose packets.
    pub lossy_links: usize,
}

#[derive(Default)]
pub(super) struct Presence {
    /// Those that are heard, each with its silent ticks.
    peers: BTreeMap<NodeId, (Beat, u32)>,
    /// Those that were up a moment ago, each with the ticks since.
    lately_up: BTreeMap<NodeId, u32>,
    /// Those that may hold clients' batches, each with the ticks since it was up, and since it was heard.
    unsettled: BTreeMap<NodeId, (u32, u32)>,
    misses_a_peer: bool,
    /// How far the furthest fit sibling was at each recent tick, newest first.
    siblings_done: VecDeque<Epoch>,
    done: Epoch,
    lags: bool,
    restoring_ticks: u32,
    waking_ticks: u32,
    /// If its restore is for a reconfiguration, at how many of its ticks a sibling has seemed fit.
    overtaken_ticks: Option<u32>,
    /// For how much longer peers may be restoring for a reconfiguration.
    straggling_ticks: u32,
    /// For how long it has missed nodes that can go on without it, with no sign of a working ledger.
    doubtful_ticks: u32,
    /// Whether a peer has fallen silent since the last such sign.
    has_lost_a_peer: bool,
    /// For how long it has had no reason to send clients away.
    well_ticks: u32,
    /// How many of those it needs to be named.
    probation_ticks: u32,
    has_fit_sibling: bool,
    is_lossy: bool,
    /// Whether some fit sibling is not.
    has_sound_sibling: bool,
    is_fit: bool,
    is_open: bool,
    may_be_a_stall: bool,
    is_cut_off: bool,
}

impl Presence {
    /// Takes a tick, which has no sight while there is no replica.
    pub fn handle_tick(&mut self, sight: Option<Sight>) {
        let has_caught_up = sight.as_ref().is_some_and(|it| it.has_caught_up);
        self.restoring_ticks =
            if has_caught_up { 0 } else { self.restoring_ticks.saturating_add(1) };
        let nodes = sight.as_ref().map_or(0, |sight| sight.nodes);
        match &sight {
            Some(sight) if has_caught_up => {
                self.overtaken_ticks = sight.will_reconfigure.then_some(0)
            }
            Some(_) if self.has_fit_sibling => {
                self.overtaken_ticks = self.overtaken_ticks.map(|ticks| ticks.saturating_add(1));
            }
            _ => {}
        }
        // The beats of the old configuration still count for a few ticks.
        let all_may_restore = self.overtaken_ticks.is_some_and(|ticks| ticks <= SILENT_TICKS);
        self.straggling_ticks = if all_may_restore {
            STRAGGLING_TICKS
        } else {
            self.straggling_ticks.saturating_sub(1)
        };
        let patience_ticks = if all_may_restore { RECONFIGURING_TICKS } else { RESTORING_TICKS };
        let is_cut_off = sight.is_some_and(|sight| self.take_in(sight));
        let hears_most = 2 * (self.peers.len() + 1) > nodes;
        self.may_be_a_stall = is_cut_off && !self.lags && hears_most;
        self.is_cut_off = is_cut_off && !hears_most;
        let must_close = is_cut_off || self.lags || self.restoring_ticks > patience_ticks;
        // A node that keeps pausing would have its clients leave and return each time.
        let was_dropped = self.waking_ticks > 0 && self.may_be_missed();
        self.waking_ticks = self.waking_ticks.saturating_sub(1);
        // TCP resends a client's lone packet after 200 ms, and then after 400.
        let steps_back = was_dropped || self.is_lossy && self.has_sound_sibling;
        if is_cut_off || self.lags || steps_back {
            let doubled = self.probation_ticks << u32::from(self.is_fit);
            self.probation_ticks = doubled.clamp(*PROBATION_TICKS.start(), *PROBATION_TICKS.end());
        } else if self.well_ticks > FORGIVEN_TICKS {
            self.probation_ticks = 0;
        }
        let is_well = has_caught_up && !must_close;
        self.well_ticks =
            if must_close || steps_back { 0 } else { self.well_ticks.saturating_add(1) };
        self.is_fit &= !steps_back;
        self.is_open = is_well || (self.is_open && !must_close);
        self.is_fit = is_well && !self.is_on_probation();
    }

    /// A peer's connection has ended. Its clients have learned that too, and will ask where to go
    /// before the next tick.
    pub fn handle_hang_up(&mut self, peer: NodeId) {
        self.has_lost_a_peer |= self.peers.remove(&peer).is_some();
    }

    /// The next tick is late by so many whole ticks.
    pub fn handle_delay(&mut self, ticks: u32) {
        if ticks >= SILENT_TICKS - 1 {
            self.waking_ticks = WAKING_TICKS;
        }
    }

    /// The ledger has answered a read.
    pub fn handle_answer(&mut self) {
        (self.doubtful_ticks, self.has_lost_a_peer) = (0, false);
    }

    /// Whether the peers that it misses may be the ones that go on. Clients must not forget those.
    pub fn may_be_cut_off(&self) -> bool {
        self.has_lost_a_peer && self.doubtful_ticks > 0
    }

    /// Whether to send a read. An idle ledger gives no other sign that this node can reach it.
    pub fn wants_answer(&self) -> bool {
        self.doubtful_ticks > 1
    }

    pub fn beat(&self) -> Beat {
        Beat {
            is_fit: self.is_fit,
            misses_a_peer: self.misses_a_peer,
            is_lossy: self.is_lossy,
            done: self.done,
        }
    }

    /// Whether this node should take clients.
    pub fn is_open(&self) -> bool {
        self.is_open
    }

    /// Whether it is closed only for want of an answer, though it hears most nodes.
    pub fn may_be_a_stall(&self) -> bool {
        self.may_be_a_stall
    }

    /// Whether the ledger does not answer it, and it hears no more than half of the nodes.
    pub fn is_cut_off(&self) -> bool {
        self.is_cut_off
    }

    /// Whether this node should leave its clients with a sibling for now, even if it is open.
    pub fn is_on_probation(&self) -> bool {
        !self.is_fit && self.has_fit_sibling && self.well_ticks < self.probation_ticks
    }

    /// Whether a peer runs, and may still owe its clients answers.
    pub fn lingers(&self, peer: NodeId) -> bool {
        self.peers.contains_key(&peer) && self.lately_up.contains_key(&peer)
    }

    /// Whether a peer may yet run a batch that it has not answered, because it lags or is only paused.
    pub fn is_unsettled(&self, peer: NodeId) -> bool {
        self.unsettled.contains_key(&peer)
    }

    /// Whether a peer was up until a reconfiguration that has just begun or ended. It holds its clients'
    /// requests meanwhile, and nodes that took it for down at different times would toss them about.
    pub fn is_reconfiguring(&self, peer: NodeId) -> bool {
        self.straggling_ticks > 0 && self.lately_up.contains_key(&peer)
    }

    /// Of a shard's replicas, the one that was up last, if that was a moment ago. Clients gain nothing
    /// by leaving it for no other, and some then sleep for a second.
    pub fn last_up_of(&self, shard: ShardId) -> Option<NodeId> {
        let replicas = self.lately_up.iter().filter(|(peer, _)| peer.shard == shard);
        replicas.min_by_key(|(_, ticks)| **ticks).map(|(peer, _)| *peer)
    }

    /// Whether a peer takes some node for down, which may be this one.
    pub fn may_be_missed(&self) -> bool {
        self.peers.values().any(|(beat, _)| beat.misses_a_peer)
    }

    /// A peer that has just woken, or whose beats were held up, still says that it is fit.
    pub fn is_up(&self, peer: NodeId) -> bool {
        let is_recent = |beat: &Beat| beat.done >= self.done.minus(BEYOND_ANY_WINDOW);
        self.peers.get(&peer).is_some_and(|(beat, _)| beat.is_fit && is_recent(beat))
    }

    /// Returns whether the node is cut off.
    fn take_in(
        &mut self,
        Sight { own, nodes, replicas, done, beats, heard, has_clients, lossy_links, .. }: Sight,
    ) -> bool {
        for (peer, (_, silent_ticks)) in &mut self.peers {
            *silent_ticks = if heard.contains(peer) { 0 } else { *silent_ticks + 1 };
        }
        self.peers.extend(beats.into_iter().map(|(peer, beat)| (peer, (beat, 0))));
        let known = self.peers.len();
        self.peers.retain(|_, (_, silent_ticks)| *silent_ticks < SILENT_TICKS);
        self.has_lost_a_peer =
            self.peers.len() < known || (self.has_lost_a_peer && done == self.done);

        let implied =
            self.peers.iter().filter(|(_, (beat, _))| beat.is_fit).map(|(peer, (beat, _))| {
                beat.done.minus(if peer.shard == own.shard { 0 } else { BEYOND_ANY_WINDOW })
            });
        let furthest = implied.max().unwrap_or_default();
        self.siblings_done.truncate(LAGGING_TICKS);
        self.siblings_done.push_front(furthest);
        let then = self.siblings_done.get(if self.lags { LEVEL_TICKS } else { LAGGING_TICKS });
        self.lags = done < furthest && then.is_some_and(|&then| done < then)
            || done < furthest.minus(BEYOND_ANY_WINDOW);
        let siblings =
            self.peers.iter().filter(|&(&it, _)| it.shard == own.shard && self.is_up(it));
        let are_lossy = Vec::from_iter(siblings.map(|(_, (beat, _))| beat.is_lossy));
        self.has_fit_sibling = !are_lossy.is_empty();
        self.has_sound_sibling = are_lossy.contains(&false);
        // A sound node loses packets too, but only on its links to the lossy ones.
        self.is_lossy = 2 * lossy_links >= nodes;

        let heard = self.peers.len() + 1;
        let mut shards = Vec::from_iter(self.peers.keys().chain([&own]).map(|node| node.shard));
        shards.sort();
        // The nodes that it does not hear cannot go on without a whole shard.
        let has_whole_shard = shards.chunk_by(PartialEq::eq).any(|it| it.len() == replicas);
        let is_sure = has_whole_shard || done > self.done;
        // Settling a doubt takes an epoch, so a node begins none while it has no client to send away.
        let rests = !has_clients && self.doubtful_ticks == 0;
        self.doubtful_ticks =
            if is_sure || rests { 0 } else { self.doubtful_ticks.saturating_add(1) };
        self.done = done;
        let up = Vec::from_iter(self.peers.keys().copied().filter(|&peer| self.is_up(peer)));
        self.misses_a_peer = up.len() + 1 < nodes;
        self.lately_up.values_mut().for_each(|ticks| *ticks += 1);
        self.lately_up.retain(|_, ticks| *ticks < LINGERING_TICKS);
        self.unsettled.retain(|peer, (down_ticks, silent_ticks)| {
            *down_ticks += 1;
            *silent_ticks = if self.peers.contains_key(peer) { 0 } else { *silent_ticks + 1 };
            *down_ticks < UNSETTLED_TICKS && *silent_ticks < LOST_TICKS
        });
        self.unsettled.extend(up.iter().map(|&peer| (peer, (0, 0))));
        self.lately_up.extend(up.into_iter().map(|peer| (peer, 0)));
        self.doubtful_ticks > if 2 * heard >= nodes { HALVED_TICKS } else { CUT_OFF_TICKS }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OWN: NodeId = NodeId { shard: ShardId(0), replica: 0 };
    const SIBLING: NodeId = NodeId { shard: ShardId(0), replica: 1 };

    /// This node and its sibling, if that is heard, have done these epochs.
    fn sight(nodes: usize, done: u64, sibling: Option<u64>) -> Sight {
        let beats = sibling
            .map(|done| (SIBLING, Beat { is_fit: true, done: Epoch(done), ..Beat::default() }));
        Sight {
            own: OWN,
            nodes,
            replicas: 2,
            has_caught_up: true,
            has_clients: true,
            will_reconfigure: false,
            done: Epoch(done),
            beats: BTreeMap::from_iter(beats),
            heard: BTreeSet::new(),
            lossy_links: 0,
        }
    }

    fn pass(presence: &mut Presence, ticks: u32, nodes: usize, done: u64, sibling: Option<u64>) {
        (0..ticks).for_each(|_| presence.handle_tick(Some(sight(nodes, done, sibling))));
    }

    #[test]
    fn a_stalled_ledger_keeps_its_clients_and_a_silent_peer_is_no_longer_named() {
        let mut presence = Presence::default();
        pass(&mut presence, 1000, 6, 1, Some(1));
        assert!(presence.is_open() && presence.is_up(SIBLING));
        pass(&mut presence, SILENT_TICKS, 2, 1, None);
        assert!(presence.is_open() && !presence.is_up(SIBLING));
    }

    #[test]
    fn a_node_that_hears_no_majority_stays_open_only_while_the_ledger_answers_it() {
        let mut presence = Presence::default();
        for _ in 0..100 {
            pass(&mut presence, CUT_OFF_TICKS, 4, 1, None);
            assert!(presence.is_open() && presence.wants_answer());
            presence.handle_answer();
        }
        pass(&mut presence, CUT_OFF_TICKS + 1, 4, 1, None);
        assert!(!presence.is_open() && !presence.beat().is_fit && presence.is_cut_off());
    }

    #[test]
    fn a_node_that_hears_most_nodes_closes_if_the_others_can_go_on_and_the_ledger_is_silent() {
        let mut presence = Presence::default();
        for _ in 0..HALVED_TICKS + 2 {
            presence.handle_tick(Some(Sight { replicas: 3, ..sight(3, 1, Some(1)) }));
        }
        assert!(!presence.is_open() && presence.may_be_a_stall());
    }

    #[test]
    fn a_node_that_has_lost_a_peer_may_be_cut_off_until_the_ledger_answers_it() {
        let mut presence = Presence::default();
        pass(&mut presence, 1, 2, 1, Some(1));
        pass(&mut presence, SILENT_TICKS, 2, 1, None);
        assert!(!presence.is_up(SIBLING) && presence.may_be_cut_off());
        presence.handle_answer();
        pass(&mut presence, SILENT_TICKS, 2, 1, None);
        assert!(!presence.may_be_cut_off());
    }

    #[test]
    fn a_replica_that_lags_sends_clients_away_only_while_its_sibling_can_take_them() {
        let mut presence = Presence::default();
        pass(&mut presence, 10, 2, 1, Some(9));
        assert!(presence.is_open());
        pass(&mut presence, 10, 2, 1, Some(9));
        assert!(!presence.is_open());
        pass(&mut presence, SILENT_TICKS, 2, 1, None);
        assert!(presence.is_open());
    }

    #[test]
    fn a_node_that_returns_far_behind_gets_no_client_even_for_a_tick() {
        let mut returning = Presence::default();
        pass(&mut returning, 100, 6, 1, None);
        pass(&mut returning, 1, 6, 1, Some(5000));
        assert!(!returning.is_open() && !returning.beat().is_fit);

        let mut peer = Presence::default();
        pass(&mut peer, 1, 6, 5000, Some(1));
        assert!(!peer.is_up(SIBLING));
    }

    #[test]
    fn a_node_that_keeps_falling_behind_waits_longer_each_time_unless_its_sibling_fails() {
        let mut presence = Presence::default();
        for (done, ticks) in [(1000, 40), (2000, 80), (3000, 160)] {
            pass(&mut presence, 1, 2, done - 500, Some(done));
            pass(&mut presence, ticks - 1, 2, done, Some(done));
            assert!(presence.is_open() && !presence.beat().is_fit);
            pass(&mut presence, 1, 2, done, Some(done));
            assert!(presence.beat().is_fit);
        }
        pass(&mut presence, 1, 2, 3000, Some(4000));
        pass(&mut presence, SILENT_TICKS, 2, 4000, None);
        assert!(presence.beat().is_fit);
    }

    #[test]
    fn a_peer_whose_beats_wait_behind_its_payloads_is_still_named() {
        let mut presence = Presence::default();
        pass(&mut presence, 1, 2, 1, Some(1));
        for _ in 0..2 * SILENT_TICKS {
            presence.handle_tick(Some(Sight { heard: [SIBLING].into(), ..sight(2, 1, None) }));
        }
        assert!(presence.is_up(SIBLING));
    }

    #[test]
    fn a_slow_reconfiguration_sends_clients_away_only_once_a_sibling_can_take_them() {
        let mut presence = Presence::default();
        presence.handle_tick(Some(Sight { will_reconfigure: true, ..sight(2, 1, Some(1)) }));
        (0..2 * RESTORING_TICKS).for_each(|_| presence.handle_tick(None));
        for sibling in [None, Some(1)] {
            for _ in 0..2 * SILENT_TICKS {
                presence.handle_tick(Some(Sight { has_caught_up: false, ..sight(2, 1, sibling) }));
            }
            assert_eq!(presence.is_open(), sibling.is_none());
        }
    }

    #[test]
    fn a_peer_that_hangs_up_in_a_reconfiguration_is_given_a_moment_to_return() {
        let mut presence = Presence::default();
        presence.handle_tick(Some(Sight { will_reconfigure: true, ..sight(2, 1, Some(1)) }));
        presence.handle_hang_up(SIBLING);
        (0..RESTORING_TICKS).for_each(|_| presence.handle_tick(None));
        pass(&mut presence, STRAGGLING_TICKS - 1, 2, 1, None);
        assert!(presence.is_reconfiguring(SIBLING) && !presence.is_up(SIBLING));
        pass(&mut presence, 1, 2, 1, None);
        assert!(!presence.is_reconfiguring(SIBLING));
    }

    fn hear(presence: &mut Presence, is_fit: bool, misses_a_peer: bool) {
        let beats =
            [(SIBLING, Beat { is_fit, misses_a_peer, is_lossy: false, done: Epoch(1) })].into();
        presence.handle_tick(Some(Sight { beats, ..sight(2, 1, None) }));
    }

    #[test]
    fn a_peer_that_sheds_its_clients_lingers_only_until_it_has_answered_them() {
        let mut presence = Presence::default();
        hear(&mut presence, true, false);
        hear(&mut presence, false, false);
        assert!(presence.lingers(SIBLING) && presence.beat().misses_a_peer);
        (0..LINGERING_TICKS).for_each(|_| hear(&mut presence, false, false));
        assert!(!presence.lingers(SIBLING));
    }

    #[test]
    fn a_peer_that_pauses_or_lags_is_unsettled_for_as_long_as_it_may_run_what_it_has() {
        let longest_pause_ticks = LONGEST_PAUSE.div_duration_f32(TICK) as u32;
        let mut presence = Presence::default();
        hear(&mut presence, true, false);
        pass(&mut presence, longest_pause_ticks, 2, 1, None);
        assert!(presence.is_unsettled(SIBLING) && !presence.lingers(SIBLING));
        (0..2 * LOST_TICKS).for_each(|_| hear(&mut presence, false, false));
        assert!(presence.is_unsettled(SIBLING) && !presence.is_up(SIBLING));
        pass(&mut presence, SILENT_TICKS + LOST_TICKS, 2, 1, None);
        assert!(!presence.is_unsettled(SIBLING));
    }

    #[test]
    fn a_node_leaves_its_clients_to_a_sibling_if_only_it_loses_packets_on_most_links() {
        for (lossy_links, is_lossy, stays) in [(2, false, true), (3, true, true), (3, false, false)]
        {
            let mut presence = Presence::default();
            let beats = [(SIBLING, Beat { is_fit: true, is_lossy, ..Beat::default() })].into();
            presence.handle_tick(Some(Sight { beats, lossy_links, ..sight(6, 0, None) }));
            assert!(presence.is_open());
            assert_eq!((presence.beat().is_fit, presence.is_on_probation()), (stays, !stays));
        }
    }

    #[test]
    fn a_node_that_was_dropped_during_its_pause_leaves_its_clients_with_its_sibling_for_a_while() {
        // If no peer has missed it, they all paused together.
        for was_missed in [true, false] {
            let mut presence = Presence::default();
            hear(&mut presence, true, false);
            presence.handle_delay(SILENT_TICKS);
            hear(&mut presence, true, was_missed);
            (1..*PROBATION_TICKS.start()).for_each(|_| hear(&mut presence, true, false));
            assert!(presence.is_open());
            assert_eq!(presence.beat().is_fit, !was_missed);
            (0..2 * PROBATION_TICKS.start()).for_each(|_| hear(&mut presence, true, false));
            assert!(presence.beat().is_fit);
        }
    }

    #[test]
    fn a_node_learns_that_a_peer_misses_one_which_it_hears_itself() {
        let mut presence = Presence::default();
        for is_missed in [true, false] {
            hear(&mut presence, true, is_missed);
            assert_eq!(
                (presence.may_be_missed(), presence.beat().misses_a_peer),
                (is_missed, false)
            );
        }
    }

    #[test]
    fn clients_sit_out_a_short_restore_and_leave_during_a_long_one() {
        let mut presence = Presence::default();
        presence.handle_tick(None);
        assert!(!presence.is_open());
        pass(&mut presence, 1, 2, 1, Some(1));
        (0..RESTORING_TICKS).for_each(|_| presence.handle_tick(None));
        assert!(presence.is_open() && presence.is_up(SIBLING));
        presence.handle_tick(None);
        assert!(!presence.is_open());
    }
}
