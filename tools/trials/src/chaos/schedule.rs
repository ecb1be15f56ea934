//! The faults, and the order of them that a seed stands for.
//!
//! Faults are dealt like a shuffled deck, so a trial of as many rounds as there are faults has all.

use std::fmt;
use std::time::Duration;

use clap::ValueEnum;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use super::{Operation, Shape};

/// Something that goes wrong, and stays so until its round ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Fault {
    /// A node is killed.
    KillNode,
    /// A node is frozen.
    PauseNode,
    /// A node is killed, and loses its disk.
    WipeNode,
    /// A node is killed, and some of its files are garbled or cut short.
    CorruptDisk,
    /// A node is killed, and gets back the disk that it had earlier.
    OldDisk,
    /// A node can write no more to any file.
    FullDisk,
    /// A second process starts under a node's name, and some peers reach that one.
    Twin,
    /// All of a node's connections are slow.
    SlowNode,
    /// A node reaches nothing, and no peer reaches it.
    IsolateNode,
    /// A node hears its peers, and they do not hear it.
    MuteNode,
    /// A node is heard by its peers, and does not hear them.
    DeafenNode,
    /// A node reaches everything but Kafka.
    CutKafka,
    /// A node reaches everything but the log servers.
    CutLog,
    /// A node reaches everything but the object store.
    CutStore,
    /// The nodes fall into two sides that do not reach each other.
    Split,
    /// Each link between two nodes is cut or not, one way, by chance.
    CutLinks,
    /// Every replica of a shard is killed.
    KillShard,
    /// Every replica of a shard is killed, and loses its disk.
    WipeShard,
    /// Every node is killed.
    KillNodes,
    /// Every node is killed, and loses its disk.
    WipeNodes,
    /// A log server is killed.
    KillLog,
    /// A log server is frozen.
    PauseLog,
    /// A log server is killed, and loses its disk.
    WipeLog,
    /// A log server is killed, and gets back the disk that it had earlier.
    OldLogDisk,
    /// A log server is killed, and some of its files are garbled or cut short.
    CorruptLogDisk,
    /// A log server can write no more to any file.
    FullLogDisk,
    /// All of a log server's connections are slow.
    SlowLog,
    /// A log server reaches nothing, and nothing reaches it.
    IsolateLog,
    /// A log server cannot call the others, though they can call it.
    MuteLog,
    /// The other log servers cannot call one, though it can call them.
    DeafenLog,
    /// Two of the three log servers are killed at once.
    KillLogMajority,
    /// Every log server is killed at once, and one of them loses its disk.
    KillLogsAndWipeOne,
    /// A zone's nodes and log servers are killed at once.
    KillZone,
    /// A zone's nodes and log servers reach only each other.
    IsolateZone,
    /// The object store is killed or frozen.
    StoreOutage,
    /// A broker is killed.
    KillBroker,
    /// A broker is frozen.
    PauseBroker,
    /// A broker is killed, and loses its disk.
    WipeBroker,
    /// Every process is killed at once.
    KillEverything,
    /// Nodes, log servers and brokers are killed at once, and topics that are not synced lose their tails.
    PowerLoss,
    /// The same befalls Kafka alone, and the nodes live to see it.
    KafkaPowerLoss,
    /// Somebody else writes to results partitions, and never pauses.
    ForeignWriter,
    /// Every node gets dozens of the largest reads at once.
    HugeReads,
    /// All that a broker sends and receives is delayed, replication included.
    SlowBrokerNetwork,
    /// A broker is frozen half of the time, for moments.
    SlowBrokerHost,
    /// A broker's fsyncs are slow.
    SlowBrokerDisk,
}

impl Fault {
    /// Whether the ledger promises to survive it. A lone broker's disk has no second copy.
    pub fn suits(self, shape: &Shape) -> bool {
        if self.strikes_a_zone() {
            return shape.zones.is_some();
        }
        use Fault::*;
        match self {
            WipeBroker | SlowBrokerNetwork | SlowBrokerHost | SlowBrokerDisk => shape.brokers >= 3,
            CutKafka | KillBroker | PauseBroker | KafkaPowerLoss | ForeignWriter => {
                shape.brokers > 0
            }
            _ => true,
        }
    }

    /// Whether it needs a [slowable](Shape::slowable) cluster. Such a fault comes first in its round,
    /// while every broker is well. It is no failure, so the ledger must still mask another fault.
    pub fn slows_a_broker(self) -> bool {
        matches!(self, Fault::SlowBrokerNetwork | Fault::SlowBrokerHost | Fault::SlowBrokerDisk)
    }

    /// Whether it needs a cluster with [zones](Shape::zones).
    pub fn strikes_a_zone(self) -> bool {
        matches!(self, Fault::KillZone | Fault::IsolateZone)
    }

    /// Whether results must go on flowing while it lasts.
    pub(super) fn is_masked(self, shape: &Shape) -> bool {
        use Fault::*;
        match self {
            KillNode | PauseNode | WipeNode | CorruptDisk | OldDisk | FullDisk | Twin
            | SlowNode | IsolateNode | MuteNode | DeafenNode | CutKafka | CutLog | CutStore => {
                shape.replicas >= 2
            }
            KillBroker | PauseBroker | WipeBroker => shape.brokers >= 3,
            KillLog | PauseLog | WipeLog | OldLogDisk | CorruptLogDisk | FullLogDisk | SlowLog
            | IsolateLog | MuteLog | DeafenLog | StoreOutage | ForeignWriter | HugeReads => true,
            SlowBrokerNetwork | SlowBrokerHost | SlowBrokerDisk => true,
            KillZone | IsolateZone => true,
            KillLogMajority | KillLogsAndWipeOne => false,
            Split | CutLinks | KillShard | WipeShard | KillNodes | WipeNodes | KillEverything
            | PowerLoss | KafkaPowerLoss => false,
        }
    }

    /// Two such faults together could destroy data beyond what Kafka promises to survive.
    fn strikes_kafka(self) -> bool {
        use Fault::*;
        matches!(self, KillBroker | PauseBroker | WipeBroker | KillEverything) || self.cuts_power()
    }

    /// Likewise for the order log.
    fn strikes_log(self) -> bool {
        use Fault::*;
        matches!(
            self,
            KillLog
                | PauseLog
                | WipeLog
                | OldLogDisk
                | CorruptLogDisk
                | FullLogDisk
                | SlowLog
                | IsolateLog
                | MuteLog
                | DeafenLog
                | KillLogMajority
                | KillLogsAndWipeOne
        ) || self.strikes_a_zone()
    }

    /// Whether it works on the links between nodes and log servers.
    pub(super) fn needs_relays(self) -> bool {
        use Fault::*;
        matches!(self, Twin | SlowNode | IsolateNode | MuteNode | DeafenNode | Split | CutLinks)
            || matches!(self, CutLog | SlowLog | IsolateLog | MuteLog | DeafenLog | IsolateZone)
    }

    pub(super) fn cuts_power(self) -> bool {
        matches!(self, Fault::PowerLoss | Fault::KafkaPowerLoss)
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.to_possible_value().expect("no fault is hidden").get_name())
    }
}

/// One or two faults, and then the repair of everything.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Round {
    /// The faults, in order.
    pub faults: Vec<Fault>,
    /// Chooses their victims.
    pub seed: u64,
    /// How long each fault lasts before the next step.
    pub hold: Duration,
    /// The next round begins this long after the repair. If `None`, once every node has recovered.
    pub respite: Option<Duration>,
}

/// One step of a trial.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    /// A round of faults.
    Round(Round),
    /// An operation, with the seed of its choices.
    Operation(Operation, u64),
}

impl Step {
    pub(super) fn faults(&self) -> &[Fault] {
        match self {
            Step::Round(round) => &round.faults,
            Step::Operation(..) => &[],
        }
    }
}

/// Puts each operation at a random place among the rounds, which keep their order.
pub fn interleave(seed: u64, rounds: Vec<Round>, operations: &[Operation]) -> Vec<Step> {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(!seed);
    let mut steps: Vec<_> = rounds.into_iter().map(Step::Round).collect();
    for &operation in operations {
        let place = random.random_range(0..=steps.len());
        steps.insert(place, Step::Operation(operation, random.random()));
    }
    steps
}

/// The rounds that a seed stands for, drawn from `faults`, of which there must be some if there
/// are any rounds.
pub fn schedule(seed: u64, faults: &[Fault], rounds: usize) -> Vec<Round> {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
    let seconds = |is_it: fn(Fault) -> bool| -> Vec<_> {
        faults.iter().copied().filter(|fault| !fault.slows_a_broker() && is_it(*fault)).collect()
    };
    let extras = seconds(|fault| !fault.strikes_kafka() && !fault.strikes_log());
    let (of_kafka, of_any_kind) = (seconds(Fault::strikes_kafka), seconds(|_| true));
    let mut deck = Vec::new();
    let deal = |_| {
        if deck.is_empty() {
            deck = faults.to_vec();
            deck.shuffle(&mut random);
        }
        let first = deck.pop();
        let extra = if first.is_some_and(Fault::slows_a_broker) {
            let of_kafka = of_kafka.choose(&mut random).filter(|_| random.random_bool(0.6));
            of_kafka.or(of_any_kind.choose(&mut random)).copied()
        } else {
            extras.choose(&mut random).copied().filter(|_| random.random_bool(0.3))
        };
        // Most faults are short. Some outlast the checkpoints and messages that peers keep.
        let longest_ms = if random.random_bool(0.2) { 12_000 } else { 3_000 };
        let respite = Duration::from_millis(random.random_range(0..1_500));
        Round {
            faults: first.into_iter().chain(extra).collect(),
            seed: random.random(),
            hold: Duration::from_millis(random.random_range(200..longest_ms)),
            respite: random.random_bool(0.3).then_some(respite),
        }
    };
    (0..rounds).map(deal).collect()
}
