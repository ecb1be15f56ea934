//! Keeping a flood from delaying a lane's other clients.
//!
//! [Turns](crate::turns) put a light client's events into the next batch. But they still run after every
//! epoch in flight, and a flood fills those with up to a second of work. So while some *flow* is much lighter
//! than others, the *heavy* ones get only a window: what the lane [gets done](Gauge) in a moment. The rest
//! waits in their queues, and then in their sockets.
//!
//! A shallower pipeline has a lower top rate, so there is no window while no flow is light. None of this
//! decides an answer, and every replica reckons it for itself.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use ledgerline_api::erased::StreamId;
use ledgerline_protocol::topics::ProducerId;
use ledgerline_protocol::{Epoch, LaneId, Partition, Read, Request};

use super::gauge::Gauge;

/// Flows' weights halve this often.
const HALF_LIFE: Duration = Duration::from_millis(500);
/// A client that has sent nothing for this long no longer counts.
const FORGOTTEN_AFTER: Duration = Duration::from_secs(4);
const MOST_FLOWS: usize = 4_096;
/// The lightest flows are never held back for as long as together they are one part in this many.
const MINOR_PARTS: u64 = 8;
/// One load that is split by partition or by stream has uneven flows too. So a flow is light only with one
/// part in this many of the load at most, or beside a heavier one in its own partitions.
const LIGHT_PARTS: u64 = 32;
/// One client's weights in two lanes may differ by this much, as its partitions do.
const UNEVENNESS: u64 = 4;
/// Every flow is light at first, so other lanes hear of none that is younger.
const SETTLED_AFTER: Duration = Duration::from_millis(250);
const TELL_EVERY: Duration = Duration::from_secs(1);

/// What a lane can tell of who has sent something. Requests name no client, so they go by their size.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Flow {
    Producer(ProducerId),
    Posts { stream: StreamId, size_class: u32 },
    Reads { size_class: u32 },
}

impl Flow {
    pub fn of_post(request: &Request) -> Flow {
        Flow::Posts { stream: request.stream, size_class: size_class(request.lines.into()) }
    }

    pub fn of_read(read: &Read) -> Flow {
        Flow::Reads { size_class: size_class(work_of(read)) }
    }
}

/// Up to 15, up to 255, and more.
fn size_class(work: usize) -> u32 {
    (work.max(1).ilog2() / 4).min(2)
}

/// A read counts as one event for each row that it may return.
pub(crate) fn work_of(read: &Read) -> usize {
    read.keys.len() + read.scan.as_ref().map_or(0, |scan| scan.most_rows)
}

/// One lane's flows, and the window of the heavy ones. Work is counted in events.
#[derive(Default)]
pub(crate) struct Shares {
    flows: BTreeMap<Flow, Usage>,
    halved_at: Duration,
    all_weight: u64,
    /// The least weight of a heavy flow, if there is one.
    heavy_from: Option<u64>,
    /// The weight of each other lane's lightest flow, and when that was told.
    elsewhere: BTreeMap<LaneId, (u64, Duration)>,
    /// What this lane has last told the others, and when.
    told: Option<(u64, Duration)>,
    /// Among the flows that have [settled](SETTLED_AFTER).
    lightest: Option<u64>,
    /// The work in this replica's batches under way.
    under_way: VecDeque<u64>,
    /// The epochs that are logged and not done, each with its work and with all that was then in flight.
    logged: VecDeque<(Epoch, u64, u64)>,
    gauge: Gauge,
    cut_at: Duration,
    /// What heavy flows may still put into the batch that is being cut.
    pub spare: usize,
    taken: u64,
}

struct Usage {
    /// Its recent work.
    weight: u64,
    /// Those that it has written to, if it is a producer.
    partitions: BTreeSet<Partition>,
    first_at: Duration,
    last_at: Duration,
}

impl Shares {
    pub fn note_arrival(&mut self, flow: Flow, work: usize, now: Duration) {
        if work > 0 && (self.flows.len() < MOST_FLOWS || self.flows.contains_key(&flow)) {
            let new = Usage { weight: 0, partitions: BTreeSet::new(), first_at: now, last_at: now };
            let usage = self.flows.entry(flow).or_insert(new);
            usage.weight += work as u64;
            usage.last_at = now;
            self.all_weight += work as u64;
        }
    }

    pub fn note_partition(&mut self, flow: Flow, partition: Partition) {
        self.flows.entry(flow).and_modify(|usage| _ = usage.partitions.insert(partition));
    }

    fn weight_of(&self, flow: Flow) -> u64 {
        self.flows.get(&flow).map_or(0, |usage| usage.weight)
    }

    pub fn is_heavy(&self, flow: Flow) -> bool {
        self.heavy_from.is_some_and(|least| self.weight_of(flow) >= least)
    }

    /// Whether a flow is too small a part of the load to be to blame for a full queue.
    pub fn is_minor(&self, flow: Flow) -> bool {
        self.weight_of(flow) < self.all_weight / MINOR_PARTS
    }

    /// What a flow may fill of a queue's room. The rest is kept for minor ones.
    pub fn room_of(&self, flow: Flow, room: usize) -> usize {
        if self.is_minor(flow) { room } else { Shares::room_of_any(room) }
    }

    pub fn room_of_any(room: usize) -> usize {
        room - room / MINOR_PARTS as usize
    }

    /// Whether the batch that is being cut may take more of this flow. The last item may overfill the window.
    pub fn may_take(&self, flow: Flow) -> bool {
        self.spare > 0 || !self.is_heavy(flow)
    }

    pub fn note_taken(&mut self, work: usize) {
        self.spare = self.spare.saturating_sub(work);
        self.taken += work as u64;
    }

    pub fn begin_batch(&mut self, now: Duration) {
        self.weigh(now);
        let window = self.gauge.window();
        // All of it in one epoch would leave the stages of the next ones idle.
        let since = (now - std::mem::replace(&mut self.cut_at, now)).min(self.gauge.depth());
        // After a leap of the uptime, both can be years.
        let paced = u128::from(2 * window) * since.as_micros() / self.gauge.depth().as_micros();
        self.spare = window.saturating_sub(self.in_flight()).min(paced.max(1) as u64) as usize;
    }

    /// Leaves heavy flows out of the batch that is being cut, whatever their window.
    pub fn shut_out_heavy(&mut self) {
        self.spare = 0;
        self.gauge.was_shut_out |= self.heavy_from.is_some();
    }

    pub fn end_batch(&mut self) {
        self.gauge.was_used_up |= self.spare == 0 && self.heavy_from.is_some();
        self.under_way.push_back(std::mem::take(&mut self.taken));
    }

    pub fn handle_ordered(&mut self, (epoch, work): (Epoch, usize), is_ours: bool, now: Duration) {
        match is_ours {
            true => drop(self.under_way.pop_front()),
            false => {
                self.under_way.clear();
                self.weigh(now);
            }
        }
        self.logged.push_back((epoch, work as u64, self.in_flight() + work as u64));
    }

    /// An epoch is done that `took` so long, and in which the average lane had so much work.
    pub fn handle_done(&mut self, epoch: Epoch, (took, mean_work): (Duration, u64), now: Duration) {
        let (mut work, mut ahead) = (0, 0);
        while let Some((_, own, all)) = self.logged.pop_front_if(|(logged, ..)| *logged <= epoch) {
            work += own;
            ahead = all;
        }
        // Other lanes may keep epochs long, and this one's window would then never grow.
        self.gauge.handle_done((work.max(mean_work / 2), ahead.max(mean_work)), took, now);
    }

    /// Whether the leading replica has a reason to leave heavy flows out.
    pub fn is_holding(&self) -> bool {
        self.heavy_from.is_some() && self.in_flight() >= self.gauge.window()
    }

    pub fn window(&self) -> usize {
        self.gauge.window() as usize
    }

    pub fn handle_lightest_elsewhere(&mut self, lane: LaneId, weight: u64, now: Duration) {
        self.elsewhere.insert(lane, (weight, now));
    }

    /// The weight of the lightest flow, if it is time to tell the other lanes. Their epochs delay it too.
    pub fn lightest_to_tell(&mut self, now: Duration) -> Option<u64> {
        let lightest = self.lightest.take()?;
        let is_known = |(told, at): (u64, Duration)| {
            (told / 4..=told * 4).contains(&lightest) && now < at + TELL_EVERY
        };
        let is_news = !self.told.is_some_and(is_known);
        is_news.then(|| self.told.insert((lightest, now)).0)
    }

    fn in_flight(&self) -> u64 {
        self.under_way.iter().chain(self.logged.iter().map(|(_, work, _)| work)).sum()
    }

    /// Finds out which flows are heavy.
    fn weigh(&mut self, now: Duration) {
        let halvings = ((now - self.halved_at).as_millis() / HALF_LIFE.as_millis()) as u32;
        if halvings > 0 {
            self.halved_at += HALF_LIFE * halvings;
            self.flows.retain(|_, usage| {
                usage.weight = usage.weight.unbounded_shr(halvings).max(1);
                now < usage.last_at + FORGOTTEN_AFTER
            });
            self.elsewhere.retain(|_, (_, told_at)| now < *told_at + 2 * TELL_EVERY);
        }
        let mut weights = Vec::from_iter(self.flows.values().map(|usage| usage.weight));
        weights.sort_unstable();
        self.all_weight = weights.iter().sum();
        let settled = self.flows.values().filter(|usage| usage.first_at + SETTLED_AFTER <= now);
        self.lightest = settled.map(|usage| usage.weight).min();
        let elsewhere =
            self.elsewhere.values().map(|(weight, _)| weight.saturating_mul(UNEVENNESS));
        let alike_up_to = weights.first().map(|weight| weight + weight / 2);
        let alike_up_to = alike_up_to.into_iter().chain(elsewhere).min().unwrap_or(0);
        let ends = self.flows.values().min_by_key(|usage| usage.weight);
        let ends = ends.zip(self.flows.values().max_by_key(|usage| usage.weight));
        let are_rivals =
            ends.is_some_and(|(light, heavy)| !light.partitions.is_disjoint(&heavy.partitions));
        if !are_rivals && alike_up_to > self.all_weight / LIGHT_PARTS {
            self.heavy_from = None;
            return;
        }
        let (mut lighter, mut last_light) = (0, 0);
        self.heavy_from = weights.into_iter().find_map(|weight| {
            lighter += weight;
            let is_heavy = weight > alike_up_to && lighter > self.all_weight / MINOR_PARTS;
            // Halfway, since weights grow until they are next looked at.
            is_heavy.then_some(weight.midpoint(std::mem::replace(&mut last_light, weight) + 1))
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);
    const LIGHT: Flow = Flow::Reads { size_class: 0 };
    const FLOOD: Flow = Flow::Reads { size_class: 2 };
    const BATCH_EVENTS: usize = 40_000;

    /// A lane that cuts every 10 ms, has up to 20 epochs in flight, and runs them in turn.
    struct Model {
        shares: Shares,
        now: Duration,
        /// The time that an epoch takes beside its events.
        fixed: Duration,
        events_per_ms: usize,
        /// Each with when it began and when it is done.
        epochs: VecDeque<(Epoch, Duration, Duration)>,
        last: Epoch,
        busy_until: Duration,
        /// What the heavy flow sends, and what it has waiting.
        offered_per_ms: usize,
        backlog: usize,
        /// Whether a checkpoint is overdue, so that what room is left is for light flows.
        is_nearly_full: bool,
    }

    impl Model {
        fn new(events_per_ms: usize) -> Model {
            let (shares, now, epochs, last, busy_until) = Default::default();
            Model {
                shares,
                now,
                fixed: 5 * MS,
                events_per_ms,
                epochs,
                last,
                busy_until,
                offered_per_ms: 10 * events_per_ms,
                backlog: 0,
                is_nearly_full: false,
            }
        }

        /// Floods it for some seconds. Returns the share of its top rate that the flood got in the last,
        /// in percent, and the longest that an epoch then took.
        fn flood(
            &mut self,
            seconds: u32,
            beside: impl Fn(&mut Shares, Duration),
        ) -> (usize, Duration) {
            let (end, mut events, mut longest) =
                (self.now + 1_000 * seconds * MS, 0, Duration::ZERO);
            while self.now < end {
                self.now += MS;
                self.backlog += self.offered_per_ms;
                let (now, counts) = (self.now, end - self.now < 1_000 * MS);
                while let Some((epoch, began_at, _)) = self.epochs.pop_front_if(|it| it.2 <= now) {
                    self.shares.handle_done(epoch, (now - began_at, 0), now);
                    longest = longest.max((now - began_at) * u32::from(counts));
                }
                if now.as_millis() % 10 == 0 && self.epochs.len() < 20 {
                    beside(&mut self.shares, now);
                    events += self.cut() * usize::from(counts);
                }
            }
            (events / (10 * self.events_per_ms), longest)
        }

        fn cut(&mut self) -> usize {
            let (shares, now, mut events) = (&mut self.shares, self.now, 0);
            shares.begin_batch(now);
            if self.is_nearly_full {
                shares.shut_out_heavy();
            }
            let batch = self.events_per_ms;
            while events < BATCH_EVENTS.min(40 * batch)
                && self.backlog >= batch
                && shares.may_take(FLOOD)
            {
                self.backlog -= batch;
                shares.note_arrival(FLOOD, batch, now);
                shares.note_taken(batch);
                events += batch;
            }
            shares.end_batch();
            self.last = self.last.next();
            shares.handle_ordered((self.last, events), true, now);
            self.busy_until = self.busy_until.max(now) + MS * (events / batch) as u32;
            self.epochs.push_back((self.last, now, self.busy_until + self.fixed));
            events
        }
    }

    fn light_here(shares: &mut Shares, now: Duration) {
        shares.note_arrival(LIGHT, 1, now);
    }

    #[test]
    fn a_flood_fills_the_pipeline_only_while_no_light_client_is_in_any_lane() {
        let elsewhere =
            |shares: &mut Shares, now| shares.handle_lightest_elsewhere(LaneId(1), 5, now);
        for events_per_ms in [20, 1_000] {
            for beside in [light_here, elsewhere] {
                let mut model = Model::new(events_per_ms);
                model.flood(1, beside);
                let (_, longest) = model.flood(8, |_, _| {});
                assert!(longest > 500 * MS, "{longest:?}");
                let (percent, longest) = model.flood(3, beside);
                assert!(percent >= 95 && longest < 80 * MS, "{percent}% and {longest:?}");
            }
        }
    }

    #[test]
    fn a_flood_keeps_most_of_its_rate_while_epochs_are_slow_for_another_reason() {
        let mut model = Model::new(1_000);
        model.flood(3, light_here);
        model.fixed = 120 * MS;
        for seconds in [2, 20] {
            let (percent, longest) = model.flood(seconds, light_here);
            assert!(percent >= 60 && longest < 500 * MS, "{percent}% and {longest:?}");
        }
    }

    #[test]
    fn a_flood_gets_going_though_epochs_became_slow_before_it_began() {
        let mut model = Model::new(1_000);
        model.shares.handle_done(Epoch(0), (5 * MS, 0), Duration::ZERO);
        (model.fixed, model.offered_per_ms) = (120 * MS, 0);
        model.flood(1, light_here);
        model.offered_per_ms = 2_000;
        let (percent, _) = model.flood(15, light_here);
        assert!(percent >= 75, "{percent}%");
    }

    #[test]
    fn epochs_are_short_again_soon_after_events_have_become_much_slower() {
        let mut model = Model::new(1_000);
        model.flood(3, light_here);
        model.events_per_ms = 20;
        let (percent, longest) = model.flood(12, light_here);
        assert!(percent >= 90 && longest < 100 * MS, "{percent}% and {longest:?}");
    }

    #[test]
    fn a_load_that_the_ledger_keeps_up_with_is_not_held_back_though_its_epochs_are_long() {
        let mut model = Model::new(1_000);
        model.offered_per_ms = 600;
        model.shares.handle_done(Epoch(0), (5 * MS, 0), Duration::ZERO);
        model.fixed = 100 * MS;
        model.flood(3, light_here);
        assert!(model.backlog < 10_000, "{}", model.backlog);
        model.busy_until = model.now + 500 * MS;
        model.flood(8, light_here);
        assert!(model.backlog < 10_000, "{} after a stall", model.backlog);
    }

    #[test]
    fn a_stall_leaves_the_window_nearly_as_it_was() {
        let mut model = Model::new(1_000);
        model.flood(2, light_here);
        let before = model.shares.window();
        let (epoch, began_at, _) = model.epochs[0];
        let later = model.now + 3_000 * MS;
        model.shares.handle_done(epoch, (later - began_at, 0), later);
        assert!(model.shares.window() >= before * 3 / 4);
    }

    #[test]
    fn a_flood_that_was_shut_out_comes_back_to_the_window_that_it_had() {
        let mut model = Model::new(1_000);
        model.flood(3, light_here);
        model.is_nearly_full = true;
        assert_eq!(model.flood(3, light_here).0, 0);
        model.is_nearly_full = false;
        let (percent, longest) = model.flood(1, light_here);
        assert!(percent >= 90 && longest < 80 * MS, "{percent}% and {longest:?}");
    }

    #[test]
    fn flows_are_heavy_only_beside_a_much_lighter_one_and_only_if_they_make_up_the_load() {
        let heavy_among = |weights: &[usize], share_a_partition: bool| {
            let mut shares = Shares::default();
            let flow = |index: usize| Flow::Reads { size_class: index as u32 };
            for (index, &weight) in weights.iter().enumerate() {
                shares.note_arrival(flow(index), weight, MS);
                let partition = if share_a_partition { 0 } else { index as u32 };
                shares.note_partition(flow(index), Partition::of_source(StreamId(0), partition));
            }
            shares.begin_batch(MS);
            Vec::from_iter((0..weights.len()).filter(|&index| shares.is_heavy(flow(index))))
        };
        assert_eq!(heavy_among(&[9_000], true), [0; 0]);
        assert_eq!(heavy_among(&[9_000, 10_000, 12_000], true), [0; 0]);
        assert_eq!(heavy_among(&[6_000, 12_000], true), [1]);
        assert_eq!(heavy_among(&[1_000, 12_000], false), [0; 0]);
        assert_eq!(heavy_among(&[1, 500, 9_000, 10_000], false), [2, 3]);
    }
}
