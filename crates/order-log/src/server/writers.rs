//! Recognises a record that its client has sent before, as Kafka does for an idempotent producer.
//!
//! A client sends a record again whenever its answer is late or lost, which is when the log can least
//! afford a second copy. So a leader remembers each client's latest unbroken run of records. One that
//! comes again is not appended, and gets the first one's answer. A record after a gap begins a new run,
//! so that a client which starts over from the missing one has all of them appended in order.

use std::collections::{HashMap, VecDeque};

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;

use crate::wire::{Digest, Response, Sequence};

/// More than a client has in flight.
const RUN_RECORDS: usize = 1024;
/// With more clients than this, all are forgotten. That costs at most a second copy of some records.
const MOST_WRITERS: usize = 64;

type Commit = Shared<BoxFuture<'static, Result<(), String>>>;

#[derive(Default)]
pub(super) struct Writers(Mutex<HashMap<u64, Run>>);

#[derive(Default)]
struct Run {
    first_number: u64,
    records: VecDeque<(Digest, Commit)>,
}

impl Writers {
    /// Runs `commit`, unless the same record is committed or on its way to that.
    pub async fn commit_once(
        &self,
        (sequence, digest): (Sequence, Digest),
        commit: impl Future<Output = Result<(), String>> + Send + 'static,
    ) -> Result<Response, String> {
        let (commit, response) = {
            let mut runs = self.0.lock();
            if runs.len() > MOST_WRITERS {
                runs.clear();
            }
            let run = runs.entry(sequence.writer).or_default();
            match run.find(sequence.number, digest) {
                Some(first) => (first, Response::Repeated),
                None => (run.add(sequence.number, digest, commit.boxed().shared()), Response::Done),
            }
        };
        commit.await.map(|()| response)
    }
}

impl Run {
    fn find(&self, number: u64, digest: Digest) -> Option<Commit> {
        let place = usize::try_from(number.checked_sub(self.first_number)?).ok()?;
        let (known, commit) = self.records.get(place)?;
        (*known == digest && !matches!(commit.peek(), Some(Err(_)))).then(|| commit.clone())
    }

    fn add(&mut self, number: u64, digest: Digest, commit: Commit) -> Commit {
        if number.checked_sub(self.first_number) != Some(self.records.len() as u64) {
            *self = Run { first_number: number, records: VecDeque::new() };
        }
        if self.records.len() == RUN_RECORDS {
            self.records.pop_front();
            self.first_number += 1;
        }
        self.records.push_back((digest, commit.clone()));
        commit
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use futures::executor::block_on;

    use super::*;

    /// Offers records, each as its number, its digest and whether Raft takes it. Gives those appended.
    fn appended(offers: &[(u64, Digest, bool)]) -> Vec<u64> {
        let (writers, log) = (Writers::default(), Arc::<Mutex<Vec<u64>>>::default());
        for &(number, digest, is_taken) in offers {
            let log = log.clone();
            let commit =
                async move { is_taken.then(|| log.lock().push(number)).ok_or_else(String::new) };
            _ = block_on(writers.commit_once((Sequence { writer: 7, number }, digest), commit));
        }
        log.lock().clone()
    }

    #[test]
    fn a_record_is_appended_again_only_to_mend_the_order_or_if_it_is_another() {
        let taken = |number: u64| (number, Digest::from(number), true);
        assert_eq!(appended(&[0, 1, 2, 0, 1, 2, 3].map(taken)), [0, 1, 2, 3]);
        assert_eq!(appended(&[0, 2, 3, 1, 2, 3].map(taken)), [0, 2, 3, 1, 2, 3]);
        assert_eq!(appended(&[(0, 0, false), taken(1), taken(0), taken(1)]), [1, 0, 1]);
        assert_eq!(appended(&[taken(0), (0, 99, true)]), [0, 0]);
    }
}
