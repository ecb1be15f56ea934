//! The one rule for clocks: a node that knows the time counts on by its machine's uptime.
//!
//! The clocks may only steer that count, by a millisecond each second. They replace it if an operator
//! or another node's count confirms them. This file does no I/O. Calendar times are durations since
//! 1970, and `now` is always the uptime.

use std::time::Duration;

use ledgerline_support::TimeBasis;

/// Clocks that are further from the count than this are not followed at all.
const TOLERATED: Duration = Duration::from_secs(5);
/// Clocks steer the count by at most one part in this many, which is twice what NTP slews.
const DRIFT_DIVISOR: u32 = 1000;
/// A node looks at the time more often than this, so a longer step of its uptime may be a leap.
pub(super) const LONGEST_STEP: Duration = Duration::from_secs(2);
/// No count spans a reboot or a restore. A gap of up to this long is believed, and a longer one holds timers.
const BRIEF_OUTAGE: Duration = Duration::from_secs(300);
/// A synchronised clock [excuses](Reckoning::excuse_outage) a gap of up to a long weekend.
const LONGEST_OUTAGE: Duration = Duration::from_secs(4 * 24 * 3600);

/// The calendar time lies between these two. They differ by about a round trip to the clock.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct TimeBounds {
    pub earliest: Duration,
    pub latest: Duration,
}

impl TimeBounds {
    fn distance_to(self, other: TimeBounds) -> Duration {
        self.earliest.saturating_sub(other.latest).max(other.earliest.saturating_sub(self.latest))
    }

    pub fn is_near(self, other: TimeBounds) -> bool {
        self.distance_to(other) <= TOLERATED
    }

    /// Stricter than [`Self::is_near`], or two nodes could lead each other after a drifting clock.
    fn confirms(self, other: TimeBounds) -> bool {
        self.distance_to(other) <= TOLERATED / 2
    }
}

/// What a node takes the time to be.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Count {
    pub time: TimeBounds,
    /// So much of it is a long outage that nobody has confirmed.
    pub unconfirmed: Duration,
}

impl Count {
    fn sure_of(time: TimeBounds) -> Count {
        Count { time, unconfirmed: Duration::ZERO }
    }

    fn after(self, elapsed: Duration) -> Count {
        let TimeBounds { earliest, latest } = self.time;
        Count {
            time: TimeBounds { earliest: earliest + elapsed, latest: latest + elapsed },
            ..self
        }
    }

    /// Timers fire by this time.
    pub fn surely_come(self) -> Duration {
        self.time.earliest.saturating_sub(self.unconfirmed)
    }
}

#[derive(Clone, Copy, Default)]
enum Knowledge {
    #[default]
    Nothing,
    /// The date of the ledger's checkpoint. It may have been wrong, so it can only hold timers.
    Dated(Duration),
    /// The last count before the machine booted.
    BeforeBoot(Count),
    /// The count as of this uptime.
    Counting(Count, Duration),
}

/// One process's knowledge of the time.
#[derive(Default)]
pub(super) struct Reckoning {
    knowledge: Knowledge,
    looked_at: Option<Duration>,
    /// The uptime that has passed unseen since the clocks were last judged. A pause of the process
    /// looks just like a leap of the uptime, so the count may be ahead by this much.
    unwatched: Duration,
    /// Since when it has been looking without a break.
    watching_since: Duration,
    /// What the clocks showed at the last look, if a quorum did.
    shown: Option<TimeBounds>,
}

impl Reckoning {
    /// That of a process whose predecessor had this count, at this uptime if it ran in the same boot.
    pub fn resuming(count: Count, uptime: Option<Duration>) -> Reckoning {
        let knowledge =
            uptime.map_or(Knowledge::BeforeBoot(count), |at| Knowledge::Counting(count, at));
        Reckoning { knowledge, looked_at: uptime, ..Reckoning::default() }
    }

    /// That of a process without a predecessor, whose ledger has reached this date.
    pub fn after_date(date: Duration) -> Reckoning {
        Reckoning { knowledge: Knowledge::Dated(date), ..Reckoning::default() }
    }

    /// `None` if it does not know the time, or must first see the clocks again.
    pub fn count(&self, now: Duration) -> Option<Count> {
        let is_watched = self.looked_at.is_some_and(|at| now.saturating_sub(at) <= LONGEST_STEP);
        self.counted(now).filter(|_| is_watched && self.unwatched.is_zero())
    }

    pub fn basis(&self) -> TimeBasis {
        match self.knowledge {
            Knowledge::Nothing | Knowledge::Dated(_) => TimeBasis::Nothing,
            Knowledge::BeforeBoot(_) => TimeBasis::EarlierBoot,
            Knowledge::Counting(..) => TimeBasis::ThisBoot,
        }
    }

    fn counted(&self, now: Duration) -> Option<Count> {
        let Knowledge::Counting(count, at) = self.knowledge else { return None };
        Some(count.after(now.saturating_sub(at)))
    }

    /// Takes in a quorum of `clocks` or none, and the counts of other nodes. If it cannot decide alone,
    /// it waits for those for `patience`.
    pub fn look(
        &mut self,
        now: Duration,
        clocks: &[TimeBounds],
        peers: &[Count],
        patience: Duration,
    ) {
        let step = self.looked_at.replace(now).map(|at| now.saturating_sub(at));
        if step.is_none_or(|step| step > LONGEST_STEP) {
            self.unwatched += step.unwrap_or_default();
            self.watching_since = now;
        }
        let witness = self.counted(now).or(earliest_of(peers));
        self.shown = majority_of(clocks, witness.map(|count| count.time));
        let Some(shown) = self.shown else { return };
        let has_waited = now >= self.watching_since.saturating_add(patience);
        if let Some(count) = self.judge(now, shown, peers, has_waited) {
            self.knowledge = Knowledge::Counting(count, now);
            self.unwatched = Duration::ZERO;
        }
    }

    fn judge(
        &self,
        now: Duration,
        shown: TimeBounds,
        peers: &[Count],
        has_waited: bool,
    ) -> Option<Count> {
        let seconders = peers.iter().filter(|peer| peer.time.confirms(shown));
        let seconded = seconders.map(|peer| peer.unconfirmed).min();
        let is_reachable = |count: Count, at| {
            let elapsed = now.saturating_sub(at);
            count.after(elapsed).time.distance_to(shown) <= TOLERATED + elapsed / DRIFT_DIVISOR
        };
        match (self.knowledge, seconded) {
            (Knowledge::Counting(count, at), _) if is_reachable(count, at) => {
                let time = self.steer(count, now.saturating_sub(at), shown);
                let unconfirmed = count.unconfirmed.min(seconded.unwrap_or(Duration::MAX));
                Some(Count { time, unconfirmed })
            }
            (_, Some(unconfirmed)) => Some(Count { time: shown, unconfirmed }),
            (Knowledge::Counting(..), None) => {
                let count = self.counted(now)?;
                let earliest = count.time.earliest.saturating_sub(self.unwatched);
                if peers.iter().any(|peer| peer.time.confirms(count.time)) {
                    return Some(count);
                }
                // The first counts to arrive after a pause were sent during it.
                if !has_waited {
                    return None;
                }
                // If the uptime has leapt, another node's count or else the clocks lie in the unseen span.
                let unseen = TimeBounds { earliest, ..count.time };
                let mut witnesses = peers.iter().map(|peer| peer.time).chain([shown]);
                let time =
                    witnesses.find(|&time| !self.unwatched.is_zero() && unseen.is_near(time));
                // Nothing bears out a span of days. A date in the future could never be taken back.
                let is_doubted = self.unwatched > LONGEST_OUTAGE && shown.latest < earliest;
                let latest = count.time.latest.saturating_sub(self.unwatched);
                let own = if is_doubted { TimeBounds { earliest, latest } } else { count.time };
                Some(Count { time: time.unwrap_or(own), ..count })
            }
            _ if !peers.is_empty() => earliest_of(peers),
            _ if !has_waited => None,
            (Knowledge::BeforeBoot(last), None) => {
                if shown.latest + TOLERATED < last.time.earliest {
                    return Some(last);
                }
                let unconfirmed = last.unconfirmed + doubted(shown.distance_to(last.time));
                Some(Count { time: shown, unconfirmed })
            }
            (Knowledge::Dated(date), None) => Some(Count {
                time: shown,
                unconfirmed: doubted(shown.earliest.saturating_sub(date)),
            }),
            (Knowledge::Nothing, None) => Some(Count::sure_of(shown)),
        }
    }

    /// The part of `shown` that the count can have drifted to, or else the nearest time that it can.
    fn steer(&self, count: Count, elapsed: Duration, shown: TimeBounds) -> TimeBounds {
        let counted = count.after(elapsed).time;
        let drift = elapsed / DRIFT_DIVISOR;
        let least = counted.earliest.saturating_sub(drift + self.unwatched);
        let most = counted.latest + drift;
        TimeBounds {
            earliest: shown.earliest.clamp(least, most),
            latest: shown.latest.clamp(least, most),
        }
    }

    /// By how many milliseconds the clocks are ahead of the count, if they are not followed.
    pub fn unfollowed_ms(&self) -> Option<i64> {
        let counted = self.count(self.looked_at?)?.time;
        let shown = self.shown.filter(|shown| !shown.is_near(counted))?;
        Some(shown.latest.as_millis() as i64 - counted.latest.as_millis() as i64)
    }

    /// Confirms an outage that is not too long, if it `is_right` about the time that it has counted.
    pub fn excuse_outage(&mut self, now: Duration, is_right: impl FnOnce(TimeBounds) -> bool) {
        if let Knowledge::Counting(count, at) = &mut self.knowledge
            && !count.unconfirmed.is_zero()
            && count.unconfirmed <= LONGEST_OUTAGE
            && is_right(count.after(now.saturating_sub(*at)).time)
        {
            count.unconfirmed = Duration::ZERO;
        }
    }

    /// Takes the clocks' time on an operator's word. `false` if they give none.
    pub fn confirm(&mut self, now: Duration) -> bool {
        let looked_at = self.looked_at.filter(|at| now.saturating_sub(*at) <= LONGEST_STEP);
        let Some((shown, at)) = self.shown.zip(looked_at) else { return false };
        self.knowledge = Knowledge::Counting(Count::sure_of(shown), at);
        self.unwatched = Duration::ZERO;
        true
    }
}

fn doubted(outage: Duration) -> Duration {
    if outage > BRIEF_OUTAGE { outage } else { Duration::ZERO }
}

fn earliest_of(counts: &[Count]) -> Option<Count> {
    counts.iter().copied().min_by_key(|count| count.time.latest)
}

/// The median clock. Of two in the middle, it is the one nearer to the `witness`. Without a witness,
/// nothing tells which of two that disagree is wrong.
fn majority_of(clocks: &[TimeBounds], witness: Option<TimeBounds>) -> Option<TimeBounds> {
    let mut clocks = clocks.to_vec();
    clocks.sort_unstable_by_key(|clock| clock.latest);
    let earlier = clocks[clocks.len().checked_sub(1)? / 2];
    let later = clocks[clocks.len() / 2];
    match witness {
        Some(time) if later.distance_to(time) < earlier.distance_to(time) => Some(later),
        Some(_) => Some(earlier),
        None => Some(earlier).filter(|earlier| earlier.is_near(later)),
    }
}

#[cfg(test)]
mod tests;
