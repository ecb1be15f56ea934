//! What sidelining writes into Kafka's settings, and how it knows its own writing later.
//!
//! Every topic has two lists of `PARTITION:BROKER` pairs, which name its throttled replicas. The
//! controllers append to a list and subtract from it atomically and durably. So the lists also hold
//! the records from which anybody can undo a sideline, as pairs whose partitions do not exist.
//!
//! Everything that we write, in a list or in a broker's setting, begins with `00`. Kafka reads the
//! number as usual and keeps the text, so our values are never mistaken for an operator's.

use std::fmt;

use ledgerline_kafka::{BrokerId, BrokerSettings, Edit};

use super::fetchers::Fetchers;

pub const LEADER_LIST: &str = "leader.replication.throttled.replicas";
pub const FOLLOWER_LIST: &str = "follower.replication.throttled.replicas";
pub const LEADER_RATE: &str = "leader.replication.throttled.rate";
pub const FOLLOWER_RATE: &str = "follower.replication.throttled.rate";
pub const FETCHERS: &str = "num.replica.fetchers";

pub const OURS: &str = "00";

const LED: i32 = 1_000_000_000;
const DEMOTED: i32 = 2_000_000_000;
const ORDERED_OUT: i32 = DEMOTED + STAMPS;
const JUDGED_OUT: i32 = ORDERED_OUT + 1;
const SECOND: i32 = 2_010_000_000;
const NUDGED: i32 = 2_100_000_000;
const STAMPS: i32 = 1000;
/// Partitions from this one on have no room for a [`Fact::Second`].
pub const MOST_SECONDS: i32 = (NUDGED - SECOND) / (2 * STAMPS);

/// Tells one demotion's records from those of the next, which a late removal must spare. It comes from
/// leader epochs, so that nodes that race write the same records.
pub fn stamp(leader_epochs: i32) -> i32 {
    leader_epochs.rem_euclid(STAMPS)
}

/// What one of our pairs says about its broker.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fact {
    /// It is not to lead. This record is written first, and removed when all else is undone.
    Demoted(i32),
    /// It was the first replica of this partition. The second number is a stamp, as is that above.
    Led(i32, i32),
    /// Two of this partition's other replicas were swapped for a moment. The flag says whether their
    /// order was an odd permutation before that. Of a partition's records, the first stands.
    Nudged(i32, bool),
    /// It was the second of this partition's three replicas. Then come such a flag, and a stamp.
    Second(i32, bool, i32),
    /// It is to be out of sync. Of the claims on brokers that share a partition, the first stands.
    Claim(Claim),
    /// It fetches this partition at no more than its rate, unless it is up to date.
    Throttled(i32),
    /// As this partition's leader, it sends nothing to a replica that is out of sync.
    Withholds(i32),
}

/// Who wants a broker out of sync.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Claim {
    /// The nodes do, and have lately sidelined it this many times before.
    Judged(u8),
    /// An operator does, until further notice.
    Ordered,
}

/// One of our pairs in a topic's lists.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Entry {
    /// The topic that holds it.
    pub topic: String,
    /// The broker that it is about.
    pub broker: BrokerId,
    /// What it says.
    pub fact: Fact,
}

impl Entry {
    pub(super) fn new(topic: &str, broker: BrokerId, fact: Fact) -> Entry {
        Entry { topic: topic.to_owned(), broker, fact }
    }

    pub(super) fn is_demotion_of(&self, broker: BrokerId) -> bool {
        self.broker == broker
            && matches!(
                self.fact,
                Fact::Demoted(_) | Fact::Led(..) | Fact::Nudged(..) | Fact::Second(..)
            )
    }

    /// The list that holds it.
    pub(super) fn list(&self) -> &'static str {
        if matches!(self.fact, Fact::Withholds(_)) { LEADER_LIST } else { FOLLOWER_LIST }
    }

    /// Reads an item of a list, unless somebody else wrote it.
    pub(super) fn parse(topic: &str, list: &str, item: &str) -> Option<Entry> {
        let (number, broker) = item.strip_prefix(OURS)?.split_once(':')?;
        let fact = match number.parse().ok()? {
            index if list == LEADER_LIST => Fact::Withholds(index),
            index @ ..LED => Fact::Throttled(index),
            number @ LED..DEMOTED => Fact::Led((number - LED) / STAMPS, number % STAMPS),
            number @ DEMOTED..ORDERED_OUT => Fact::Demoted(number - DEMOTED),
            number @ SECOND..NUDGED => {
                let flagged = (number - SECOND) / STAMPS;
                Fact::Second(flagged / 2, flagged % 2 == 1, number % STAMPS)
            }
            number @ NUDGED.. => Fact::Nudged((number - NUDGED) / 2, number % 2 == 1),
            ORDERED_OUT => Fact::Claim(Claim::Ordered),
            number => Fact::Claim(Claim::Judged((number - JUDGED_OUT).try_into().ok()?)),
        };
        Some(Entry::new(topic, broker.parse().ok()?, fact)).filter(|it| it.to_string() == item)
    }
}

impl fmt::Display for Entry {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let number = match self.fact {
            Fact::Throttled(index) | Fact::Withholds(index) => index,
            Fact::Led(index, stamp) => LED + index * STAMPS + stamp,
            Fact::Nudged(index, is_odd) => NUDGED + index * 2 + i32::from(is_odd),
            Fact::Second(index, is_odd, stamp) => {
                SECOND + (index * 2 + i32::from(is_odd)) * STAMPS + stamp
            }
            Fact::Demoted(stamp) => DEMOTED + stamp,
            Fact::Claim(Claim::Ordered) => ORDERED_OUT,
            Fact::Claim(Claim::Judged(times)) => JUDGED_OUT + i32::from(times),
        };
        write!(f, "{OURS}{number}:{}", self.broker)
    }
}

/// Whether an item of a list is an operator's throttle. The bids of `init` name no real partition.
pub fn is_operators(item: &str) -> bool {
    let index = item.split(':').next().and_then(|it| it.trim().parse::<i32>().ok());
    !item.is_empty() && !item.starts_with(OURS) && index.is_none_or(|index| index < LED)
}

/// The edit that gives a broker a throttled rate of ours.
pub fn set_rate(bytes_per_second: u64) -> Edit {
    Edit::Set(format!("{OURS}{bytes_per_second}"))
}

/// The value that we have given a broker's setting, if we have.
pub fn ours(settings: &BrokerSettings, key: &str) -> Option<u64> {
    settings.overrides.get(key)?.strip_prefix(OURS)?.parse().ok()
}

/// The next edit that undoes ours to a broker's setting, if we have made one.
pub fn undo(settings: &BrokerSettings, key: &str) -> Option<Edit> {
    ours(settings, key)?;
    if key != FETCHERS {
        return Some(Edit::Delete);
    }
    Fetchers::of(settings).map(Fetchers::lower)
}
