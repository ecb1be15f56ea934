//! Finds the brokers that are slow but alive.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use ledgerline_kafka::BrokerId;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

/// What the nodes have agreed about the brokers.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Verdicts {
    /// The brokers that delay the partitions that they hold. One that is in sync nowhere delays none.
    pub slow: BTreeMap<BrokerId, Slowness>,
    /// The brokers that answer far more slowly than their peers even when they need no disk, whether
    /// or not they are in sync.
    pub probes_slow: BTreeSet<BrokerId>,
}

/// How a broker is slow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slowness {
    /// The likely cause.
    pub cause: Cause,
    /// How much longer it takes than its peers.
    pub delay: Duration,
}

/// Why a broker is slow, as far as that can be told from outside.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// Every answer is late.
    Network,
    /// Some answers are prompt, and many are late.
    BusyHost,
    /// Only the answers that wait for the disk are late.
    Disk,
}

/// One node's part in judging the brokers.
#[derive(Default)]
pub struct Brokers {
    verdicts: watch::Sender<Verdicts>,
}

impl Brokers {
    /// The verdicts, now and as they change.
    pub fn verdicts(&self) -> watch::Receiver<Verdicts> {
        self.verdicts.subscribe()
    }
}
