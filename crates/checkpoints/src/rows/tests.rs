//! A bit that flips anywhere between a merge's input and its output keeps it from counting.

use std::ops::ControlFlow;

use ledgerline_api::erased::{SLOTS, TableId};
use ledgerline_config::CheckpointsConfig;
use ledgerline_protocol::Epoch;

use super::Rows;
use crate::layer::{LayerName, LayerWriter};
use crate::{CheckpointStore, CheckpointStoreError, Piece, Result};

const ROWS: u16 = 100;

/// Merges two layers with the same keys, and has `flip` damage the reader after the first row.
fn merge(flip: fn(&mut Rows)) -> Result<()> {
    let folder = tempfile::tempdir().unwrap();
    let url = folder.path().display().to_string();
    let store = CheckpointStore::open(&CheckpointsConfig { url, ..Default::default() }).unwrap();
    let writer = |attempt| {
        let name = LayerName { from: None, to: Epoch(1), slots: 0..SLOTS, table: Some(0), attempt };
        LayerWriter::new(&store.objects, name)
    };
    let layers = [1, 2].map(|version| {
        let mut writer = writer(version);
        for number in 0..ROWS {
            let key = [&[0, 0, 0][..], &number.to_be_bytes()].concat();
            writer.push(&key, Some(&version.to_le_bytes())).unwrap();
        }
        writer.finish().unwrap()
    });
    let piece = Piece::new(TableId(0), None, 0..SLOTS, true, layers.iter().map(Vec::as_slice));
    let mut flip = Some(flip);
    let after_block = |rows: &mut Rows, _: &mut LayerWriter| {
        flip.take().into_iter().for_each(|flip| flip(rows));
        Ok(ControlFlow::Continue(()))
    };
    store.rewrite(&piece, writer(3), after_block).map(drop)
}

#[test]
fn a_merge_in_which_a_bit_flips_does_not_count() {
    merge(|_| {}).unwrap();
    let flips: [fn(&mut Rows); 5] = [
        |rows| *rows.cursors[1].raw.last_mut().unwrap() ^= 1,
        // No row of the older layer is written, but a key of it could now pass for another.
        |rows| rows.cursors[0].raw[5] ^= 1,
        // The row of the older layer wins.
        |rows| rows.order[50] -= u64::from(ROWS),
        |rows| rows.batch[150].value_end = None,
        |rows| rows.given += 1,
    ];
    for (number, flip) in flips.into_iter().enumerate() {
        assert!(matches!(merge(flip), Err(CheckpointStoreError::FaultyMemory)), "flip {number}");
    }
}
