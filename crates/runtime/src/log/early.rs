//! The commands that a replica gives before it has reached Kafka, which may take any time.

use std::collections::BTreeMap;

use ledgerline_engine::LogCommand;
use ledgerline_protocol::{Epoch, Partition, Results};

/// A bounded queue. The engine bounds the results that no checkpoint holds yet.
#[derive(Default)]
pub(super) struct Early {
    /// How many results each partition had before those in `commands`, if any were dropped.
    pub skipped: BTreeMap<Partition, u64>,
    pub commands: Vec<LogCommand>,
    /// The newest checkpoint from which results can be recalled.
    pub completed: Option<Epoch>,
    /// So much of what checkpoints hold is kept too, to be published without the checkpoint store.
    room_bytes: u64,
}

impl Early {
    pub fn new(room_bytes: u64) -> Early {
        Early { room_bytes, ..Early::default() }
    }

    /// Queues a command, and returns any results that were dropped for it.
    pub fn push(&mut self, command: LogCommand) -> Vec<Results> {
        match &command {
            // While a sibling can reach Kafka, the replica keeps issuing these commands. Keep only
            // the newest for each partition.
            LogCommand::Follow { partition, .. } | LogCommand::Pause(partition) => {
                let follows = matches!(command, LogCommand::Follow { .. });
                self.commands.retain(|earlier| match earlier {
                    LogCommand::Follow { partition: same, .. } => same != partition || !follows,
                    LogCommand::Pause(same) => same != partition,
                    _ => true,
                });
            }
            LogCommand::PublishedElsewhere(_) => return Vec::new(),
            _ => {}
        }
        // A replica that lags makes results that a checkpoint holds already.
        let is_saved = self.saved_bytes(&command) > 0;
        self.commands.push(command);
        if is_saved { self.make_room() } else { Vec::new() }
    }

    /// Returns any results that were dropped.
    pub fn note_completed(&mut self, checkpoint: Epoch) -> Vec<Results> {
        self.completed = self.completed.max(Some(checkpoint));
        self.make_room()
    }

    /// The size of a command's results that the publisher could recall.
    fn saved_bytes(&self, command: &LogCommand) -> u64 {
        let LogCommand::Publish { results, .. } = command else { return 0 };
        let saved = results.iter().filter(|piece| Some(piece.epoch) <= self.completed);
        saved.map(|piece| (piece.bytes() + size_of::<Results>()) as u64).sum()
    }

    fn make_room(&mut self) -> Vec<Results> {
        let saved_bytes: u64 = self.commands.iter().map(|command| self.saved_bytes(command)).sum();
        if saved_bytes <= self.room_bytes {
            return Vec::new();
        }
        let mut dropped = Vec::new();
        self.commands.retain_mut(|command| {
            let LogCommand::Publish { results, .. } = command else { return true };
            dropped.extend(results.extract_if(.., |piece| Some(piece.epoch) <= self.completed));
            !results.is_empty()
        });
        self.skipped.extend(dropped.iter().map(|piece| (piece.partition, piece.end())));
        dropped
    }
}

#[cfg(test)]
mod tests {
    use ledgerline_api::erased::StreamId;
    use ledgerline_protocol::{LaneId, OutputId};

    use super::*;

    #[test]
    fn results_of_every_kind_are_left_to_their_checkpoint_once_they_are_many() {
        let partitions = [
            Partition::of_source(StreamId(0), 0),
            Partition::posted(StreamId(0), LaneId(0)),
            OutputId::named(0).partition(0),
        ];
        let publish = |epoch| {
            let piece = |partition| {
                Results::new(partition, Epoch(epoch), epoch - 1, [(None, &[7; 1000][..])])
            };
            LogCommand::Publish { results: partitions.map(piece).into(), leading: false }
        };
        let skipped_to = |count| BTreeMap::from(partitions.map(|partition| (partition, count)));
        let mut early = Early::new(10_000);
        (1..=6).for_each(|epoch| drop(early.push(publish(epoch))));
        early.note_completed(Epoch(2));
        assert_eq!((early.commands.len(), early.skipped.len()), (6, 0));
        early.note_completed(Epoch(5));
        assert_eq!((early.commands.len(), &early.skipped), (1, &skipped_to(5)));

        // The sibling's checkpoint is ahead of this replica.
        early.note_completed(Epoch(100));
        (7..=9).for_each(|epoch| drop(early.push(publish(epoch))));
        assert_eq!((early.commands.len(), &early.skipped), (0, &skipped_to(9)));
    }
}
