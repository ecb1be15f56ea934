//! Answers that are rare but legal: throttles, passing errors, and responses with no more room.
//!
//! They come during the storm of every third seed, from dice of their own.

use ledgerline_kafka::ErrorCode::{self, *};
use ledgerline_simulator::shared::Dice;

const PASSING: [ErrorCode; 8] = [
    BrokerNotAvailable,
    KafkaStorageError,
    LeaderNotAvailable,
    NotLeaderOrFollower,
    OffsetNotAvailable,
    ReplicaNotAvailable,
    RequestTimedOut,
    UnknownLeaderEpoch,
];

pub struct Quirks {
    dice: Option<Dice>,
    pub is_stormy: bool,
}

impl Quirks {
    pub fn new(seed: u64) -> Quirks {
        Quirks { dice: seed.is_multiple_of(3).then(|| Dice::new(!seed)), is_stormy: false }
    }

    fn one_in(&mut self, count: u64) -> Option<&mut Dice> {
        let dice = self.dice.as_mut().filter(|_| self.is_stormy)?;
        dice.one_in(count).then_some(dice)
    }

    /// For how many milliseconds a request uses up a quota.
    pub fn throttle_ms(&mut self) -> i32 {
        self.one_in(30).map_or(0, |dice| dice.pick(&[1, 20, 300, 1_500]))
    }

    /// Why a partition is refused for a moment.
    pub fn refusal(&mut self) -> Option<ErrorCode> {
        self.one_in(60).map(|dice| dice.pick(&PASSING))
    }

    /// Whether a leader says -1 for an offset.
    pub fn lacks_offset(&mut self) -> bool {
        self.one_in(60).is_some()
    }

    /// Whether the first partition with records fills a fetch's response.
    pub fn is_crowded(&mut self) -> bool {
        self.one_in(2).is_some()
    }
}
