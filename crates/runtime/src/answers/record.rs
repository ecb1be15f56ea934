//! What is remembered of one answered batch, and its bytes on disk and in the checkpoint store.

use std::collections::BTreeMap;

use ledgerline_engine::Epoch;
use xxhash_rust::xxh3::xxh3_64_with_seed;

const WORDS: usize = 5;
const RECORD_BYTES: usize = 8 * (WORDS + 1);
/// It seeds the checksums, so a record of another format is never read.
const VERSION: u64 = 1;
/// Only hours without a checkpoint come to this many. The oldest then give way, as most changes to
/// them show in later ones too.
const MOST_RECORDS: usize = 100_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Record {
    pub epoch: Epoch,
    /// Names the batch, and the operators' decisions under which it ran.
    pub key: u64,
    pub digest: u64,
    /// The executable that ran it, and when, in milliseconds since 1970.
    pub build: u64,
    pub time_ms: u64,
}

impl Record {
    pub fn write(&self, out: &mut Vec<u8>) {
        let start = out.len();
        for word in [self.epoch.0, self.key, self.digest, self.build, self.time_ms] {
            out.extend(word.to_le_bytes());
        }
        out.extend(xxh3_64_with_seed(&out[start..], VERSION).to_le_bytes());
    }

    /// Leaves out those that are torn or damaged, and goes on after them.
    pub fn read_all(bytes: &[u8]) -> impl Iterator<Item = Record> {
        bytes.chunks_exact(RECORD_BYTES).filter_map(|record| {
            let words: &[[u8; 8]; WORDS + 1] = record.as_chunks().0.try_into().ok()?;
            let [epoch, key, digest, build, time_ms, checksum] = words.map(u64::from_le_bytes);
            (checksum == xxh3_64_with_seed(&record[..8 * WORDS], VERSION)).then_some(Record {
                epoch: Epoch(epoch),
                key,
                digest,
                build,
                time_ms,
            })
        })
    }
}

/// The records of all replicas of a shard, by epoch, key and digest.
#[derive(Default)]
pub(super) struct Records(BTreeMap<(Epoch, u64, u64), Record>);

impl Records {
    pub fn add(&mut self, record: Record) {
        let known = self.0.entry((record.epoch, record.key, record.digest)).or_insert(record);
        if record.time_ms < known.time_ms {
            *known = record;
        }
        if self.0.len() > MOST_RECORDS {
            self.0.pop_first();
        }
    }

    pub fn of_batch(&self, epoch: Epoch, key: u64) -> impl Iterator<Item = &Record> + Clone {
        self.0.range((epoch, key, 0)..=(epoch, key, u64::MAX)).map(|(_, it)| it)
    }

    /// The first record of the same batch, if `record` contradicts it.
    ///
    /// Replicas that have disagreed leave several. If they ran one build, either may be the faulty
    /// one, and the replay decides between them. A later build never overrules an earlier one.
    pub fn contradicted_by(&self, record: &Record) -> Option<Record> {
        let Record { epoch, key, digest, .. } = *record;
        let all = self.of_batch(epoch, key);
        let first = *all.clone().min_by_key(|it| it.time_ms)?;
        let agrees = all.filter(|it| it.build == first.build).any(|it| it.digest == digest);
        (!agrees).then_some(first)
    }

    /// Whether there is any record of the same batch.
    pub fn covers(&self, &Record { epoch, key, .. }: &Record) -> bool {
        self.0.range((epoch, key, 0)..=(epoch, key, u64::MAX)).next().is_some()
    }

    /// Epoch 0 if there is no record.
    pub fn newest(&self) -> Epoch {
        self.0.last_key_value().map(|(_, it)| it.epoch).unwrap_or_default()
    }

    pub fn forget_through(&mut self, checkpoint: Epoch) {
        self.0 = self.0.split_off(&(checkpoint.next(), 0, 0));
    }

    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(self.0.len() * RECORD_BYTES);
        self.0.values().for_each(|record| record.write(&mut bytes));
        bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record(digest: u64, build: u64, time_ms: u64) -> Record {
        Record { epoch: Epoch(7), key: 1, digest, build, time_ms }
    }

    #[test]
    fn a_replay_must_agree_with_some_replica_of_the_first_build() {
        let mut records = Records::default();
        [record(30, 2, 9), record(10, 1, 5), record(20, 1, 6)]
            .into_iter()
            .for_each(|it| records.add(it));
        let agrees = |it| records.contradicted_by(&it).is_none();
        assert_eq!(
            [10, 20, 30, 40].map(|it| agrees(record(it, 2, 99))),
            [true, true, false, false]
        );
        assert!(agrees(Record { key: 2, ..record(40, 2, 99) }), "another batch");
    }

    #[test]
    fn a_damaged_record_hides_no_other() {
        let mut bytes = Vec::new();
        (1..=4).for_each(|digest| record(digest, 1, 1).write(&mut bytes));
        bytes[RECORD_BYTES + 17] ^= 1;
        bytes.pop();
        assert_eq!(Vec::from_iter(Record::read_all(&bytes).map(|it| it.digest)), [1, 3]);
    }
}
