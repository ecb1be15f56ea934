//! No input stops the ledger, and `skip-input` gives up exactly what cannot be read.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use ledgerline_kafka::{BatchWriter, Client, Compression, TopicPartition};
use ledgerline_local::{Service, TestLedger, find};
use ledgerline_trials::odd::Oddity;
use tokio::runtime::Runtime;

use crate::stock::Results;
use crate::{BINARY, eventually};

const CHECKSUM_AT: usize = 17;
const LAST_OFFSET_DELTA_AT: usize = 26;

struct Scene {
    ledger: TestLedger,
    client: Client,
    results: Results,
    runtime: Runtime,
}

fn tables() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../examples/tallyway/vectors/genesis")
}

fn events(ids: &[&str]) -> Vec<String> {
    let event =
        |id| format!(r#"{{"id":"{id}","time":0,"from":1,"to":2,"amount":1,"currency":"USD"}}"#);
    ids.iter().map(event).collect()
}

fn plain(ids: &[&str]) -> Bytes {
    let mut writer = BatchWriter::default();
    events(ids).iter().for_each(|event| writer.push(None, Some(event.as_bytes()), &[]));
    writer.finish(None, Compression::None)
}

impl Scene {
    fn new() -> Scene {
        let (ledger, runtime) =
            (TestLedger::create(BINARY, 1, 2, &tables()), Runtime::new().unwrap());
        let client = runtime.block_on(async { Client::new([ledger.kafka.bootstrap()]) });
        Scene { results: Results::new(&ledger), ledger, client, runtime }
    }

    fn append(&self, index: i32, batch: Bytes) {
        let partition = TopicPartition::new("transfers", index);
        let connection = self.runtime.block_on(self.client.connect_to_leader(&partition)).unwrap();
        self.runtime.block_on(async { connection.produce_one(&partition, batch).await }).unwrap();
    }

    fn delete_before(&self, offset: i64) {
        let partition = TopicPartition::new("transfers", 0);
        self.runtime.block_on(self.client.delete_records(&partition, offset)).unwrap();
    }

    /// The next results are for these offsets and ids. An empty id stands for `malformed`.
    #[track_caller]
    fn expect(&self, expected: &[(u64, &str)]) {
        for &(offset, id) in expected {
            let found = self.results.next();
            let (key, is_malformed) = (found.key.as_deref(), found.result["reason"] == "malformed");
            let seen = (found.result["offset"].as_u64(), key.unwrap_or_default(), is_malformed);
            assert_eq!(seen, (Some(offset), id, id.is_empty()), "{found:?}");
        }
    }

    fn wait_for_hold(&self, offsets: &str) {
        let cure = format!("skip-input --config FILE --partition transfers-0 --offsets {offsets}`");
        eventually("status names the cure", || self.ledger.succeeds(&["status"]).contains(&cure));
    }

    fn skip(&self, offsets: &str) -> Result<String, String> {
        self.ledger.run(&["skip-input", "--partition", "transfers-0", "--offsets", offsets])
    }

    fn restart_with_empty_disks(&self, meanwhile: impl FnOnce()) {
        self.ledger.kill_nodes();
        self.ledger.nodes.iter().for_each(|node| fs::remove_dir_all(node.dir()).unwrap());
        meanwhile();
        self.ledger.start();
    }
}

#[test]
fn odd_batches_stop_nothing_and_verify_judges_them_by_the_same_rule() {
    let scene = Scene::new();
    scene.append(0, plain(&["a"]));
    scene.append(0, Oddity::SpareBits.batch(&events(&["b"])));
    scene.append(0, Oddity::Fault.batch(&events(&["c", "d", "lost", "too"])));
    scene.append(0, Oddity::EqualOffsets.batch(&events(&["e", "f"])));
    scene.append(0, Oddity::TrailingBytes.batch(&events(&["g"])));
    scene.append(0, plain(&["lost"]));
    scene.ledger.start();
    let ids = ["a", "b", "c", "d", "", "", "e", "f", "g", "lost"];
    scene.expect(&(0..).zip(ids).collect::<Vec<_>>());
    let tables = tables();
    scene.ledger.succeeds(&[
        "verify",
        "--from",
        tables.to_str().unwrap(),
        "--final-snapshot",
        "final",
    ]);
}

#[test]
fn a_skip_names_its_exact_offsets_outlasts_restarts_and_covers_no_later_gap() {
    let scene = Scene::new();
    scene.append(0, plain(&["a"]));
    scene.ledger.start();
    scene.expect(&[(0, "a")]);
    scene.restart_with_empty_disks(|| {
        scene.append(0, plain(&["deleted", "unread"]));
        scene.delete_before(3);
    });
    scene.wait_for_hold("1..3");
    scene.append(1, plain(&["elsewhere"]));
    scene.expect(&[(0, "elsewhere")]);
    for (offsets, refusal) in
        [("1..4", "are 1..3"), ("0..3", "no node says"), ("3..4", "can be read")]
    {
        let error = scene.skip(offsets).unwrap_err();
        assert!(error.contains(refusal) && error.contains("nothing is skipped"), "{error}");
    }
    scene.skip("1..3").unwrap();

    // Each replica goes on alone, though both die before the next record comes.
    scene.restart_with_empty_disks(|| {});
    for (node, (offset, id)) in scene.ledger.nodes.iter().zip([(3, "b"), (4, "c")]) {
        find(node).unwrap().kill();
        scene.append(0, plain(&[id]));
        scene.expect(&[(offset, id)]);
        scene.ledger.start();
    }

    scene.restart_with_empty_disks(|| {
        scene.append(0, plain(&["deleted-later"]));
        scene.append(0, plain(&["d"]));
        scene.delete_before(6);
    });
    scene.wait_for_hold("5..6");
    scene.skip("5..6").unwrap();
    scene.expect(&[(6, "d")]);
}

#[test]
fn skipping_a_batch_whose_checksum_stays_wrong_gives_up_no_other_event() {
    let scene = Scene::new();
    let batches = [plain(&["a", "b"]), plain(&["damaged", "too"]), plain(&["c"])];
    batches.iter().for_each(|batch| scene.append(0, batch.clone()));
    let segment =
        scene.ledger.kafka.broker(0).data_dir().join(format!("transfers-0/{:020}.log", 0));
    let file = fs::File::options().write(true).open(segment).unwrap();
    file.write_all_at(b"!", batches[0].len() as u64 + 80).unwrap();
    scene.ledger.start();
    scene.expect(&[(0, "a"), (1, "b")]);
    scene.wait_for_hold("2..4");
    assert!(scene.skip("2..5").unwrap_err().contains("are 2..4"));
    scene.skip("2..4").unwrap();
    scene.expect(&[(4, "c")]);
    eventually("the alert ends", || !scene.ledger.succeeds(&["status"]).contains("is held"));
}

#[test]
fn a_gap_holds_its_partition_through_restarts_and_takeovers_until_a_skip_names_it() {
    let scene = Scene::new();
    let segment =
        scene.ledger.kafka.broker(0).data_dir().join(format!("transfers-0/{:020}.log", 0));
    // Each batch of two records is rewritten in place, as if compaction had removed the second.
    let mut at = 0;
    for id in ["a", "b", "c", "d"] {
        let kept = plain(&[id]);
        let mut pairs = (0..kept.len()).map(|size_bytes| {
            let mut writer = BatchWriter::default();
            writer.push(None, Some(&vec![b' '; size_bytes]), &[]);
            writer.push(None, None, &[]);
            writer.finish(None, Compression::None)
        });
        scene.append(0, pairs.find(|pair| pair.len() == kept.len()).unwrap());
        let mut compacted = kept.to_vec();
        compacted[LAST_OFFSET_DELTA_AT] = 1;
        let checksum = crc_fast::crc32_iscsi(&compacted[CHECKSUM_AT + 4..]);
        compacted[CHECKSUM_AT..][..4].copy_from_slice(&checksum.to_be_bytes());
        let file = fs::File::options().write(true).open(&segment).unwrap();
        file.write_all_at(&compacted[CHECKSUM_AT..], at + CHECKSUM_AT as u64).unwrap();
        at += kept.len() as u64;
    }
    scene.ledger.start();
    scene.expect(&[(0, "a")]);
    scene.wait_for_hold("1..2");
    scene.restart_with_empty_disks(|| {});
    find(&scene.ledger.nodes[0]).unwrap().kill();
    scene.append(1, plain(&["elsewhere"]));
    scene.expect(&[(0, "elsewhere")]);
    scene.ledger.start();
    scene.wait_for_hold("1..2");
    assert!(scene.skip("1..4").unwrap_err().contains("are 1..2"));
    scene.skip("1..2").unwrap();
    scene.expect(&[(2, "b")]);

    scene.wait_for_hold("3..4");
    let skip = ["skip-input", "--partition", "transfers-0", "--offsets", "3..4"];
    let skip_before = |end| scene.ledger.run(&[&skip[..], &["--and-all-before", end]].concat());
    assert!(skip_before("9").unwrap_err().contains("nothing is skipped"));
    skip_before("6").unwrap();
    scene.expect(&[(4, "c"), (6, "d")]);
    scene.wait_for_hold("7..8");
}
