//! A limit on the size of files makes compactions fail. It binds the whole process, so this test
//! has a binary of its own.

#[expect(dead_code, reason = "the state store's other tests use the rest")]
#[path = "state_store/fixture.rs"]
mod fixture;

use std::time::{Duration, Instant};

use rustix::process::{Resource, Rlimit, Signal, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};

use crate::fixture::*;

/// Above the file of one checkpoint, and below that of two.
const LIMIT_BYTES: u64 = 400_000;
const CHECKPOINTS: u64 = 30;

/// Rows that overlap every other checkpoint's, replace none of them, and don't compress.
fn changes(epoch: u64) -> Changes {
    let row = || Some((0..1000).map(|_| rand::random()).collect());
    (0..250).map(|number| (key_in_slot(0, 0, number * 1000 + epoch), row())).collect()
}

fn wait_until(what: &str, holds: impl Fn() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !holds() {
        assert!(Instant::now() < deadline, "timed out waiting until {what}");
        std::thread::sleep(Duration::from_millis(10));
    }
}

#[tokio::test]
async fn the_state_store_goes_on_by_itself_after_a_compaction_could_not_write() {
    let _survive = signal(SignalKind::from_raw(Signal::XFSZ.as_raw())).unwrap();
    let folder = tempfile::tempdir().unwrap();
    let log = tempfile::NamedTempFile::new().unwrap();
    tracing_subscriber::fmt().with_writer(log.reopen().unwrap()).init();
    let store = open(folder.path(), &narrow_identity(), AMPLE_BYTES).unwrap();
    let (writer, mut model) = (store.writer(), Model::new());
    let mut take_in = |epoch| {
        let changes = changes(epoch);
        write(&writer, epoch, &changes);
        apply(&mut model, &changes);
    };

    let usual = getrlimit(Resource::Fsize);
    setrlimit(Resource::Fsize, Rlimit { current: Some(LIMIT_BYTES), ..usual }).unwrap();
    (1..CHECKPOINTS).for_each(&mut take_in);
    wait_until("a compaction fails", || {
        std::fs::read_to_string(log.path()).unwrap().contains("compaction error: IO error")
    });
    setrlimit(Resource::Fsize, usual).unwrap();

    take_in(CHECKPOINTS);
    wait_until("the files are compacted", || {
        let files = std::fs::read_dir(folder.path().join("tables")).unwrap().flatten();
        let sorted = files.filter(|file| file.path().extension().is_some_and(|it| it == "sst"));
        (sorted.count() as u64) < CHECKPOINTS / 2
    });
    check(&store, &model, &model.keys().cloned().collect::<Vec<_>>());
}
