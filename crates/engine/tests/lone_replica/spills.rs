//! What a batch comes to beyond its share of the memory is handed to the shell, to be spilled.

use std::ops::Range;
use std::sync::Mutex;

use ledgerline_api::Output as Emitted;
use ledgerline_engine::{Spill, SpillStore};
use ledgerline_protocol::{Message, Name, OutputKind, Payload, Results, Step};

use super::*;

const SHARE_BYTES: usize = 512 << 10;
const LETTERS: Emitted<String> = Emitted::new("letters");

/// Remembers what a node would have written to files. Like that, it passes over small pieces.
#[derive(Default)]
struct Files(Mutex<Vec<Bytes>>);

impl SpillStore for Files {
    fn keep(self: Arc<Self>, bytes: Bytes) -> Bytes {
        self.0.lock().unwrap().extend((bytes.len() >= 128 << 10).then(|| bytes.clone()));
        bytes
    }

    fn note_reading(&self, _: usize) {}
}

impl Files {
    fn bytes(&self) -> usize {
        self.0.lock().unwrap().iter().map(Bytes::len).sum()
    }

    /// The size of these results, and of those that are in no file.
    fn all_and_in_memory<'a>(&self, all: impl Iterator<Item = &'a Results>) -> (usize, usize) {
        let files: Vec<Range<_>> =
            self.0.lock().unwrap().iter().map(|file| file.as_ptr_range()).collect();
        all.fold((0, 0), |(bytes, in_memory), results| {
            let is_spilled =
                files.iter().any(|file| file.contains(&results.records.open().as_ptr()));
            (bytes + results.bytes(), in_memory + if is_spilled { 0 } else { results.bytes() })
        })
    }
}

fn bench_with(files: &Arc<Files>, lanes: u16, adjust: impl FnOnce(&mut Setup)) -> Bench {
    Bench::new(lanes, &[], |setup| {
        (setup.spill, setup.settings.batch_work_bytes) =
            (Spill::shared(files.clone()), SHARE_BYTES);
        adjust(setup);
    })
}

#[derive(Deserialize)]
struct Mailing {
    letters: u32,
}

impl Event for Mailing {
    type Output = ();

    fn declare(&self, _: &mut Keys) {}

    fn apply(&self, transaction: &mut Transaction) -> Result<(), Rejection> {
        let text = "x".repeat(1000);
        (0..self.letters).for_each(|to| transaction.emit(LETTERS, to, &text));
        Ok(())
    }
}

fn run_mailings(setup: &mut Setup, shards: u16) {
    let application = Application::builder("post", 1).table(MARKS).output(LETTERS, 64);
    let application = application.stream::<Mailing>("mailings", shards.into()).build().unwrap();
    setup.layout = Layout::new(&application, shards, 1, shards);
    setup.application = Arc::new(application);
}

#[test]
fn the_many_small_results_of_the_largest_batch_are_spilled_and_so_are_its_events() {
    for event in [json!({"reads": 1}), json!("malformed")] {
        let files = Arc::default();
        let mut bench = bench_with(&files, 2, |_| {});
        bench.order(0, Boundary::None, &vec![event; 200_000]);
        assert!(files.bytes() > 4 * SHARE_BYTES, "its events wait for the other lane in memory");
        assert!(bench.published.is_empty());
        bench.order(1, Boundary::None, &[]);
        let (bytes, in_memory) = files.all_and_in_memory(bench.published.iter());
        assert!(bytes > 10 << 20 && in_memory <= SHARE_BYTES, "{in_memory} of {bytes} bytes");
        let results = bench.published.iter().flat_map(Results::iter);
        let offset = |(_, json)| serde_json::from_slice::<Value>(json).unwrap()["offset"].as_u64();
        assert!(results.map(offset).eq((0..200_000).map(Some)));
    }
}

#[test]
fn the_records_of_an_output_with_many_partitions_are_spilled() {
    let files = Arc::default();
    let mut bench = bench_with(&files, 1, |setup| run_mailings(setup, 1));
    bench.order(0, Boundary::None, &vec![json!({"letters": 1000}); 50]);
    let emitted = bench.published.iter().filter(|all| all.partition.output == OutputKind::Emitted);
    assert_eq!(emitted.clone().flat_map(Results::iter).count(), 50_000);
    let (bytes, in_memory) = files.all_and_in_memory(emitted);
    assert!(in_memory <= SHARE_BYTES, "{in_memory} of {bytes} bytes");
}

#[test]
fn large_parts_of_another_shards_batch_are_spilled_once_as_they_arrive() {
    for step in [Step::Emit, Step::Work] {
        let files = Arc::default();
        let mut bench = bench_with(&files, 2, |setup| run_mailings(setup, 2));
        let name = Name { epoch: Epoch(1), slice: 0, step, from: 1, to: 0 };
        let payload = Message::Payload(Payload::new(name, vec![1; 8 << 20]));
        let peer = NodeId { shard: ShardId(1), replica: 0 };
        (0..2).for_each(|_| bench.give(Input::Peer(peer, Default::default(), payload.clone())));
        assert_eq!(files.bytes(), 8 << 20, "{step:?}");
    }
}

/// After an outage of the checkpoint store, the order log holds any number of checkpoints' events.
#[test]
fn a_replay_waits_once_the_results_of_its_unsaved_checkpoints_fill_their_memory() {
    let mut bench = Bench::new(1, &[], |setup| setup.settings.unsaved_bytes = 1 << 20);
    for _ in 0..20 {
        bench.order(0, Boundary::Checkpoint, &vec![json!("malformed"); 2000]);
    }
    let reached = bench.done.len();
    assert!((2..8).contains(&reached), "the results of {reached} checkpoints are in memory");
    bench.give(Input::CheckpointSetAside(Epoch(reached as u64)));
    assert!(bench.done.len() > reached);
    for epoch in (1..=20).map(Epoch) {
        bench.give(Input::CheckpointComplete(epoch));
        bench.give(Input::CheckpointStored(epoch));
    }
    assert_eq!(bench.done.len(), 20);
}
