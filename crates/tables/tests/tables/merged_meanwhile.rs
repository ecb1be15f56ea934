//! A reader of a checkpoint outlasts the files that it began with.

use std::ops::ControlFlow;
use std::sync::{Mutex, Once};

use ledgerline_checkpoints::{Delta, Retention, SortedPart, block_on};
use ledgerline_protocol::{Epoch, LaneState, NodeId};

use super::*;

#[test]
fn a_stream_has_each_row_once_though_new_bases_replace_its_files() {
    let (application, notes) = (notebook(), many_notes(40_000));
    let from = folder_with(&[("notes.csv", notes.as_bytes())]);
    for is_midway in [false, true] {
        let (_folder, store) = start(&application, from.path()).unwrap();
        let layout = block_on(store.newest_manifest()).unwrap().layout;
        for shard in layout.all_shards() {
            let part = SortedPart {
                epoch: Epoch(1),
                previous: Epoch(0),
                ends_configuration: false,
                lanes: layout.lanes_of(shard).map(LaneState::empty).collect(),
                results: Vec::new(),
                keys: Vec::new(),
                topics: None,
                build: None,
                delta: Arc::new(Delta::new([])),
                on_disk: None,
            };
            block_on(store.upload_part(shard, &part)).unwrap();
        }
        let replaced = Once::new();
        let replace = || {
            let newest = block_on(store.newest_manifest()).unwrap();
            for shard in layout.all_shards() {
                store.ask_for_bases();
                let node = NodeId { shard, replica: 0 };
                store.merge_layers(node, &newest, |_, _| ControlFlow::Continue(())).unwrap();
                let only_one = Retention { checkpoints: 1, ..Retention::default() };
                assert!(block_on(store.collect_garbage(shard, only_one)).unwrap().files > 0);
            }
        };
        let stream = block_on(tables::CsvStream::open(store.clone())).unwrap();
        if !is_midway {
            replaced.call_once(replace);
        }
        let streamed = Mutex::new(HEADER.to_owned());
        let visit = |lines: &[u8]| {
            replaced.call_once(replace);
            streamed.lock().unwrap().push_str(str::from_utf8(lines)?);
            Ok(())
        };
        stream.scan(&application.tables()[0], 1, visit).unwrap();
        let streamed = streamed.into_inner().unwrap();
        let [found, expected] = [&streamed, &notes].map(|text| {
            let mut lines = Vec::from_iter(text.lines());
            lines.sort_unstable();
            lines
        });
        assert!(found == expected);
    }
}
