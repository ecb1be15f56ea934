//! The kinds of fault. `world/faults.rs` brings them about.

/// Something that goes wrong now and then during a run's storm.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// A process dies, and starts again later on its own disk, an old one or an empty one.
    Crash,
    /// So do all replicas of a shard.
    CrashShard,
    /// So do all nodes.
    CrashAll,
    /// Every node and broker loses power, and with it what was not synced.
    Blackout,
    /// A process stands still.
    Pause,
    /// A second process runs under a node's name.
    Twin,
    /// Some machines cannot reach the others, in one direction or both.
    Split,
    /// One machine cannot reach Kafka.
    KafkaCut,
    /// A lane of the order log takes no appends.
    LaneStall,
    /// A record that does not belong there is written to the order log.
    StrayRecord,
    /// A source partition loses its tail and reuses the offsets.
    SourceLoss,
    /// Results partitions get new leaders, perhaps after a broker has come back empty.
    NewLeaders,
    /// The brokers lose power, and results partitions their tails.
    ResultsLoss,
    /// The object store is down, for one machine or all.
    StoreOutage,
    /// Somebody else writes to a results partition, for a while or for ever.
    ForeignWriter,
    /// Somebody writes there under the ledger's producer id, and may raise its epoch.
    Impostor,
    /// The older records of the results partitions are deleted.
    ResultsDeleted,
}

impl Fault {
    /// Only some runs have these, as two of them call for an operator.
    pub(crate) const OF_OTHER_WRITERS: [Fault; 3] =
        [Fault::ForeignWriter, Fault::Impostor, Fault::ResultsDeleted];
    pub(crate) const ALL: [Fault; 14] = [
        Fault::Crash,
        Fault::CrashShard,
        Fault::CrashAll,
        Fault::Blackout,
        Fault::Pause,
        Fault::Twin,
        Fault::Split,
        Fault::KafkaCut,
        Fault::LaneStall,
        Fault::StrayRecord,
        Fault::SourceLoss,
        Fault::NewLeaders,
        Fault::ResultsLoss,
        Fault::StoreOutage,
    ];
}
