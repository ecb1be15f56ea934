use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;

const NOON_S: i64 = 1_800_000_000;
const HOUR: i64 = 3600;
const DAY: i64 = 24 * HOUR;
const PATIENCE: Duration = Duration::from_secs(2);

/// A node in a world whose true time is known. Clocks and counts are given by their errors in seconds.
#[derive(Default)]
struct Bench {
    reckoning: Reckoning,
    true_s: i64,
    uptime: Duration,
    has_peers: bool,
    lacks_time_service: bool,
}

#[derive(Clone, Copy)]
enum Step {
    /// A second passes, and the node sees these clocks.
    Clocks(&'static [i64]),
    /// The same, and it hears a node with this count.
    Peer(&'static [i64], i64),
    /// So many seconds pass while the process is paused, or is restarted.
    Pause(i64),
    Restart(i64),
    /// The machine is off for so many seconds.
    Reboot(i64),
    /// The uptime leaps, and no time passes.
    UptimeLeap(i64),
    /// The node is one of several from here on.
    InCluster,
    Confirm,
    /// Whether the kernel knows the true time from here on. At first it does.
    TimeService(bool),
    /// A new node starts from a checkpoint that is so many seconds old.
    Restore(i64),
}

use Step::*;

impl TimeBounds {
    fn exactly(time: Duration) -> TimeBounds {
        TimeBounds { earliest: time, latest: time }
    }
}

impl Bench {
    fn off_by(&self, error_s: i64) -> TimeBounds {
        TimeBounds::exactly(Duration::from_secs((NOON_S + self.true_s + error_s) as u64))
    }

    fn pass(&mut self, seconds: i64) {
        self.true_s += seconds;
        self.uptime += Duration::from_secs(seconds as u64);
    }

    fn look(&mut self, clocks: &[i64], peer: Option<i64>) {
        self.pass(1);
        let clocks = Vec::from_iter(clocks.iter().map(|&error| self.off_by(error)));
        let peers = Vec::from_iter(peer.map(|error| Count::sure_of(self.off_by(error))));
        self.reckoning.look(self.uptime, &clocks, &peers, PATIENCE * self.has_peers.into());
        let known = Some(self.off_by(0)).filter(|_| !self.lacks_time_service);
        self.reckoning
            .excuse_outage(self.uptime, |time| known.is_some_and(|own| own.is_near(time)));
    }

    fn take(&mut self, step: Step) {
        let count = self.reckoning.count(self.uptime);
        match step {
            Clocks(clocks) => self.look(clocks, None),
            Peer(clocks, peer) => self.look(clocks, Some(peer)),
            Pause(seconds) => self.pass(seconds),
            Restart(seconds) => {
                self.reckoning = Reckoning::resuming(count.unwrap(), Some(self.uptime));
                self.pass(seconds);
            }
            Reboot(seconds) => {
                self.reckoning = Reckoning::resuming(count.unwrap(), None);
                self.true_s += seconds;
                self.uptime = Duration::ZERO;
            }
            UptimeLeap(seconds) => self.uptime += Duration::from_secs(seconds as u64),
            TimeService(has_one) => self.lacks_time_service = !has_one,
            Restore(age_s) => self.reckoning = Reckoning::after_date(self.off_by(-age_s).earliest),
            InCluster => self.has_peers = true,
            Confirm => _ = self.reckoning.confirm(self.uptime),
        }
    }

    fn outcome(&self) -> Outcome {
        let Some(count) = self.reckoning.count(self.uptime) else { return Waits };
        let error = |time: Duration| time.as_secs_f64().round() as i64 - NOON_S - self.true_s;
        match (error(count.time.latest), error(count.surely_come()), self.reckoning.unfollowed_ms())
        {
            (0, 0, None) => Right,
            (0, 0, Some(_)) => RightWithAlert,
            (dated, fired, None) if dated != fired => HoldsTimers,
            (dated, _, alert) => Off(dated, alert.is_some()),
        }
    }
}

#[derive(Debug, PartialEq)]
enum Outcome {
    Right,
    RightWithAlert,
    /// Events wait.
    Waits,
    HoldsTimers,
    /// The count's error, and whether it raises an alert.
    Off(i64, bool),
}

use Outcome::*;

const RIGHT: Step = Clocks(&[0]);
const AHEAD: Step = Clocks(&[HOUR]);
const BEHIND: Step = Clocks(&[-HOUR]);

#[rustfmt::skip]
const TABLE: &[(&str, &[Step], Outcome)] = &[
    ("one of three is wrong at a start", &[Clocks(&[DAY, 0, 0])], Right),
    ("two disagree at a start", &[Clocks(&[-DAY, 0])], Waits),
    ("... and nobody can confirm them", &[Clocks(&[-DAY, 0]), Confirm], Waits),
    ("... until a third decides", &[Clocks(&[-DAY, 0]), Clocks(&[-DAY, 0, 0])], Right),
    ("... or another node", &[Peer(&[-DAY, 0], 0)], Right),
    ("... or the last process", &[RIGHT, Restart(9), Clocks(&[0, DAY])], Right),
    ("no quorum at a start", &[Clocks(&[])], Waits),
    ("no quorum later", &[RIGHT, Clocks(&[]), Clocks(&[])], Right),
    ("no quorum after a pause", &[RIGHT, Pause(9), Clocks(&[])], Waits),
    ("one of two runs slow", &[RIGHT, Clocks(&[-3, 0]), Clocks(&[-6, 0]), Clocks(&[-9, 0])], Right),
    ("a small step", &[RIGHT, Clocks(&[4])], Right),
    ("fast drift", &[RIGHT, Clocks(&[3]), Clocks(&[6]), Clocks(&[9])], RightWithAlert),
    ("a leap ahead", &[RIGHT, AHEAD], RightWithAlert),
    ("a leap back", &[RIGHT, BEHIND], RightWithAlert),
    ("... that is undone", &[RIGHT, BEHIND, RIGHT], Right),
    ("new servers are ahead", &[Clocks(&[0, 0, 0]), Clocks(&[0, HOUR, HOUR])], RightWithAlert),
    ("a leap in a pause", &[RIGHT, Pause(60), BEHIND], RightWithAlert),
    ("a leap in a restart", &[RIGHT, Restart(60), AHEAD], RightWithAlert),
    ("a month without a reboot", &[RIGHT, Restart(30 * DAY), RIGHT], Right),
    ("... in which the uptime drifted", &[Clocks(&[-200]), Restart(30 * DAY), RIGHT], Right),
    ("the uptime leaps", &[RIGHT, UptimeLeap(DAY), RIGHT], Right),
    ("... while the clocks are behind", &[RIGHT, UptimeLeap(DAY), Peer(&[-HOUR], 0)], RightWithAlert),
    // The second of the last step is dropped with the leap.
    ("... by days, and it is alone", &[RIGHT, UptimeLeap(365 * DAY), BEHIND], Off(-1, true)),
    ("it has not, says a node", &[RIGHT, Pause(DAY), Peer(&[-HOUR], 0)], RightWithAlert),
    ("the clock was wrong from the first", &[BEHIND, RIGHT], Off(-HOUR, true)),
    ("... and an operator confirms", &[BEHIND, RIGHT, Confirm], Right),
    ("... backwards", &[AHEAD, RIGHT, Confirm, RIGHT], Right),
    ("... or has told another node", &[BEHIND, Peer(&[0], 0)], Right),
    ("a confirmation excuses no later leap", &[RIGHT, Confirm, AHEAD], RightWithAlert),
    ("a new node waits for the others", &[InCluster, AHEAD], Waits),
    ("... and goes by them", &[InCluster, AHEAD, Peer(&[HOUR], 0)], RightWithAlert),
    ("... but not for ever", &[InCluster, RIGHT, RIGHT, RIGHT], Right),
    ("old counts arrive after a pause", &[RIGHT, InCluster, Pause(20), Peer(&[HOUR], -20), Peer(&[HOUR], 0)], RightWithAlert),
    ("a reboot", &[RIGHT, Reboot(60), RIGHT], Right),
    ("a long weekend", &[RIGHT, Reboot(3 * DAY + 16 * HOUR), RIGHT], Right),
    ("a reboot with a clock behind", &[RIGHT, Reboot(60), BEHIND], Off(-61, true)),
    ("a reboot with a clock far ahead", &[RIGHT, Reboot(60), Clocks(&[30 * DAY])], HoldsTimers),
    ("... or an hour ahead", &[RIGHT, Reboot(60), AHEAD], HoldsTimers),
    ("a reboot without a time service", &[TimeService(false), RIGHT, Reboot(240), RIGHT], Right),
    ("an hour off without one", &[TimeService(false), RIGHT, Reboot(HOUR), RIGHT], HoldsTimers),
    ("... until it starts", &[TimeService(false), RIGHT, Reboot(HOUR), RIGHT, TimeService(true), RIGHT], Right),
    ("... or an operator confirms", &[TimeService(false), RIGHT, Reboot(HOUR), RIGHT, Confirm], Right),
    ("a restore", &[Restore(DAY), RIGHT], Right),
    ("a failover without a time service", &[TimeService(false), Restore(240), RIGHT], Right),
    ("a restore with a clock ahead", &[Restore(60), AHEAD], HoldsTimers),
    ("a restore of a date in the future", &[Restore(-DAY), RIGHT], Right),
    ("a new node beside one that counts", &[Restore(30 * DAY), Peer(&[0], 0)], Right),
    ("a month with the machine off", &[RIGHT, Reboot(30 * DAY), RIGHT], HoldsTimers),
    ("... and another reboot", &[RIGHT, Reboot(30 * DAY), RIGHT, Reboot(9), RIGHT], HoldsTimers),
    ("... and an operator confirms", &[RIGHT, Reboot(30 * DAY), RIGHT, Confirm], Right),
    ("... or another node", &[RIGHT, Reboot(30 * DAY), RIGHT, Peer(&[0], 0)], Right),
];

#[test]
fn each_fault_has_its_outcome() {
    for (row, (fault, steps, outcome)) in TABLE.iter().enumerate() {
        let mut bench = Bench::default();
        steps.iter().for_each(|&step| bench.take(step));
        assert_eq!(bench.outcome(), *outcome, "row {row}: {fault}");
    }
}

/// Readings take a random time, and the uptime runs up to 500 ppm fast or slow.
#[test]
fn right_clocks_are_followed_and_the_true_time_stays_within_the_count() {
    for seed in 0..50 {
        let mut random = StdRng::seed_from_u64(seed);
        let pace = 1.0 + random.random_range(-5e-4..5e-4);
        let mut reckoning = Reckoning::default();
        let mut elapsed = Duration::ZERO;
        for _ in 0..5000 {
            let longest_ms = if random.random_ratio(1, 500) { 100_000_000 } else { 1000 };
            elapsed += Duration::from_millis(random.random_range(1..longest_ms));
            let time = Duration::from_secs(NOON_S as u64) + elapsed;
            let clocks = [(); 3].map(|()| {
                let mut delay = || Duration::from_micros(random.random_range(0..100_000));
                TimeBounds { earliest: time - delay(), latest: time + delay() }
            });
            let uptime = elapsed.mul_f64(pace);
            reckoning.look(uptime, &clocks, &[], Duration::ZERO);
            let count = reckoning.count(uptime).unwrap();
            assert!((count.surely_come()..=count.time.latest).contains(&time), "seed {seed}");
            assert_eq!(reckoning.unfollowed_ms(), None, "seed {seed}");
        }
    }
}

/// Two nodes that hear each other see clocks that leap, drift, come and go.
#[test]
fn no_clocks_move_a_running_count_faster_than_slow_drift() {
    for seed in 0..200 {
        let mut random = StdRng::seed_from_u64(seed);
        let mut nodes = [Reckoning::default(), Reckoning::default()];
        let mut errors_ms = [0_i64; 3];
        let drifts_ms = [(); 3].map(|()| random.random_range(-300..300));
        let mut uptime = Duration::ZERO;
        for round in 0..500 {
            uptime += Duration::from_millis(random.random_range(1..1000));
            let time = Duration::from_secs(NOON_S as u64) + uptime;
            let shown = errors_ms.map(|error| time.as_millis() as i64 + error);
            let clocks = shown.map(|ms| TimeBounds::exactly(Duration::from_millis(ms as u64)));
            for own in 0..2 {
                let heard = if round == 0 { 3 } else { [0, 2, 3, 3][random.random_range(0..4)] };
                let peers = Vec::from_iter(nodes[1 - own].count(uptime));
                nodes[own].look(uptime, &clocks[..heard], &peers, Duration::ZERO);
                let count = nodes[own].count(uptime).unwrap();
                let error =
                    count.time.latest.abs_diff(time).max(count.surely_come().abs_diff(time));
                assert!(error <= uptime / DRIFT_DIVISOR, "seed {seed}: {error:?} after {uptime:?}");
            }
            let leap_ms = random.random_range(-10..=10) * 10_i64.pow(random.random_range(2..8));
            for (error, drift) in errors_ms.iter_mut().zip(drifts_ms) {
                *error = match random.random_range(0..30) {
                    0 => 0,
                    1 => leap_ms,
                    _ => *error + drift,
                };
            }
        }
    }
}
