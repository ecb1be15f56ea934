//! One replica whose archive is out, with its log and store in memory.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use ledgerline_engine::{
    Checkpoint, Epoch, Input, LaneId, Layout, LogCommand, Output, Read, Replica, Settings, Setup,
    Ticket,
};

const UNSAVED_BYTES: u64 = 4 << 20;

struct Bench {
    replica: Replica,
    now: Duration,
    unread: Vec<(i64, Bytes)>,
    appended: i64,
    is_reading: bool,
    answered: usize,
    /// The checkpoints that wait for the archive.
    saved: Vec<Epoch>,
}

impl Bench {
    /// Gives the replica an input, and lets 20 ms pass.
    fn give(&mut self, input: Input) {
        self.now += Duration::from_millis(20);
        let mut inputs = VecDeque::from([input]);
        while let Some(input) = inputs.pop_front() {
            self.replica.handle(input, self.now);
            while let Some(output) = self.replica.poll(self.now) {
                inputs.extend(self.carry_out(output));
            }
            if !self.unread.is_empty() && std::mem::take(&mut self.is_reading) {
                inputs.push_back(log_end(std::mem::take(&mut self.unread)));
            }
        }
    }

    fn carry_out(&mut self, output: Output) -> Option<Input> {
        match output {
            Output::Job(job) => return Some(Input::Finished(job.run())),
            Output::Fetch(fetch) => {
                let mut fetched = fetch.answer();
                fetch.keys().for_each(|_| fetched.push(None));
                return Some(Input::Fetched(fetched));
            }
            Output::Log(LogCommand::ReadLog { .. }) => self.is_reading = true,
            Output::Log(LogCommand::Append { batch, .. }) => {
                self.unread.push((self.appended, batch));
                self.appended += 1;
            }
            Output::Replies(replies) => self.answered += replies.len(),
            Output::Save(part) => self.saved.push(part.epoch),
            Output::Stop(stop) => panic!("{stop}"),
            _ => {}
        }
        None
    }
}

fn log_end(records: Vec<(i64, Bytes)>) -> Input {
    Input::Log { lane: LaneId(0), records, at_end: true }
}

#[test]
fn reads_cannot_fill_memory_while_the_archive_is_out_and_are_answered_once_it_is_back() {
    const READS: usize = 300;
    let application = Arc::new(tallyway::application());
    let layout = Layout::new(&application, 1, 1, 1);
    let (node, genesis) = (layout.all_nodes().next().unwrap(), Checkpoint::genesis(&layout, []));
    let settings =
        Settings { unsaved_bytes: UNSAVED_BYTES, batch_keys: 2000, ..Default::default() };
    let setup =
        Setup { application: application.clone(), ledger: 1, era: 0, layout, node, settings };
    let (now, unread, appended, is_reading, answered, saved) = Default::default();
    let replica = Replica::new(setup, &genesis, now);
    let mut bench = Bench { replica, now, unread, appended, is_reading, answered, saved };
    bench.give(log_end(Vec::new()));

    let wallets = application.table_named("wallets").unwrap();
    for number in 0..READS as u64 {
        let key = |id: u64| wallets.key_from_text(&(1 + 1000 * number + id).to_string()).unwrap();
        let keys = (0..1000).map(key).collect();
        bench.give(Input::Read(Read { ticket: Ticket { node, number }, keys }));
    }
    let unsaved_bytes = bench.replica.report().unsaved_bytes;
    assert!((UNSAVED_BYTES..UNSAVED_BYTES * 3 / 2).contains(&unsaved_bytes), "{unsaved_bytes}");

    for _ in 0..10 * READS {
        let complete = bench.saved.last().copied().unwrap();
        bench.give(Input::CheckpointComplete(complete));
        bench.give(Input::CheckpointStored(complete));
    }
    assert_eq!(bench.answered, READS);
}
