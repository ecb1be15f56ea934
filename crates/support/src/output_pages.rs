//! Reading an output from an offset, wherever its topic is.

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use ledgerline_protocol::{Checkpoint, Partition, Results, StreamTopic};
use serde::{Deserialize, Serialize};

/// The headers that the publisher adds for its own use: its signature, its place in the order log,
/// and the epoch.
pub const PUBLISHER_HEADERS: [&str; 3] =
    ["ledgerline-results", "ledgerline-log", "ledgerline-epoch"];

/// What a reader's offsets refer to. It can be read from any [`Bookmark`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct HistoryName {
    /// Tells the topic from all others of its name: a ledger's id, and a number within that ledger.
    pub topic: (u64, u32),
    /// The ledger's [history](ledgerline_protocol::topics::Histories).
    pub history: u32,
}

impl HistoryName {
    /// Native topics outlast restores, so they go by the first ledger that had them.
    pub fn of_native_topic(founder: u64, history: u32) -> HistoryName {
        HistoryName { topic: (founder, 0), history }
    }

    /// An outside topic is new after each restore and each replacement.
    pub fn of_outside_topic(
        (ledger, checkpoint): (u64, &Checkpoint),
        topic: StreamTopic,
        history: u32,
    ) -> HistoryName {
        HistoryName { topic: (ledger, 1 + checkpoint.lanes[0].topic_since(topic)), history }
    }

    /// Whether the topic has taken the place of one with other offsets.
    pub fn is_of_later_topic(self) -> bool {
        self.topic.1 > 1
    }
}

impl fmt::Display for HistoryName {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{:x}-{}-{}", self.topic.0, self.topic.1, self.history)
    }
}

impl From<HistoryName> for String {
    fn from(name: HistoryName) -> String {
        name.to_string()
    }
}

impl TryFrom<String> for HistoryName {
    type Error = &'static str;

    fn try_from(text: String) -> Result<HistoryName, Self::Error> {
        Bookmark::try_from(text).map(|bookmark| bookmark.name)
    }
}

/// A page's `history`, which its reader sends back. To clients it is an opaque text.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(try_from = "String")]
pub struct Bookmark {
    /// What the page's offsets refer to.
    pub name: HistoryName,
    /// In an outside Kafka, the offset at which the page ends, and what is known of the record after it.
    pub next: Option<(u64, NextRecord)>,
}

/// What a reader knows of the ledger's next record in an outside Kafka.
#[derive(Clone, Copy, Debug)]
pub enum NextRecord {
    /// Its number. Records keep their numbers when they are published again, but not always their offsets.
    Number(u64),
    /// Only that other programs wrote all records up to this offset, so retention may delete those.
    NotBefore(u64),
}

impl Bookmark {
    /// What is known of the ledger's first record from `offset` on, if the page ended there.
    pub fn next_at(self, offset: u64) -> Option<NextRecord> {
        self.next.filter(|&(end, _)| end == offset).map(|(_, next)| next)
    }
}

impl fmt::Display for Bookmark {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}", self.name)?;
        match self.next {
            None => Ok(()),
            Some((offset, NextRecord::Number(number))) => write!(formatter, "-{offset}-{number}"),
            Some((offset, NextRecord::NotBefore(end))) => write!(formatter, "-{offset}-to-{end}"),
        }
    }
}

impl TryFrom<String> for Bookmark {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Bookmark, Self::Error> {
        let parse = || {
            let parts = Vec::from_iter(text.splitn(6, '-'));
            let ([ledger, topic, history], rest) = parts.split_first_chunk()?;
            let topic = (u64::from_str_radix(ledger, 16).ok()?, topic.parse().ok()?);
            let next = match rest {
                [] => None,
                [offset, number] => {
                    Some((offset.parse().ok()?, NextRecord::Number(number.parse().ok()?)))
                }
                [offset, "to", end] => {
                    Some((offset.parse().ok()?, NextRecord::NotBefore(end.parse().ok()?)))
                }
                _ => return None,
            };
            Some(Bookmark { name: HistoryName { topic, history: history.parse().ok()? }, next })
        };
        parse().ok_or("it is not the `history` of any page")
    }
}

/// The numbers of a page's records.
#[derive(Debug, Default)]
pub struct RecordNumbers {
    /// Each run of consecutive ones, with its first offset.
    pub runs: Vec<(u64, Range<u64>)>,
    /// If the page ends in front of other programs' records, where those end.
    pub foreign_end: Option<u64>,
}

impl RecordNumbers {
    /// The number of the ledger's first record from `offset` on, unless no run begins by then.
    pub fn at(&self, offset: u64) -> Option<u64> {
        let (first, numbers) = self.runs.iter().rfind(|(first, _)| *first <= offset)?;
        Some(numbers.end.min(numbers.start.saturating_add(offset - first)))
    }

    /// What the bookmark of a page that ends at `offset` says.
    pub fn next_at(&self, offset: u64) -> Option<NextRecord> {
        self.at(offset).map(NextRecord::Number).or(self.foreign_end.map(NextRecord::NotBefore))
    }
}

/// Some records of one partition.
#[derive(Clone, Copy, Debug)]
pub struct PageWanted {
    /// The partition.
    pub partition: Partition,
    /// The first record's offset, or `None` for the oldest that is kept.
    pub offset: Option<u64>,
    /// What that offset refers to, if the reader has said so.
    pub history: Option<HistoryName>,
    /// What the reader knows of the ledger's first record from that offset on.
    pub next: Option<NextRecord>,
    /// About how much to read.
    pub bytes: usize,
    /// How long to wait if there is no such record yet.
    pub wait: Duration,
}

/// What a read has found.
#[derive(Debug)]
pub enum OutputPage {
    /// Any number of records.
    Records {
        /// The offsets that were read. The next read begins at their end.
        offsets: Range<u64>,
        /// The records, numbered by their offsets. The first piece may begin earlier.
        pieces: Vec<Results>,
        /// What those offsets refer to.
        name: HistoryName,
        /// Empty for a native topic, whose records never move.
        numbers: RecordNumbers,
    },
    /// The partition has never reached the offset.
    Beyond {
        /// The offset after its newest record.
        end: u64,
    },
    /// The reader has had records of a history that the ledger has left.
    Diverged {
        /// The records before this offset are the same in both.
        shared: u64,
    },
    /// The offset is one of an earlier topic, or of another ledger's.
    OtherTopic,
    /// The ledger's next record from that offset on is not the one that the reader is due.
    Moved,
    /// Retention has deleted the record.
    Gone {
        /// The oldest offset that is kept.
        start: u64,
    },
}
