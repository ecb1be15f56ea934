//! The bytes that two shards make of a few batches. A new release's first nodes run on the old one's
//! payloads, and are held to its receipts.

use std::collections::BTreeMap;

use ledgerline_engine::{Input, MeshCommand};
use ledgerline_protocol::boundary::Boundary;
use ledgerline_protocol::{Layout, Message, NodeId, Pedigree, ShardId};
use ledgerline_upgrades::Pins;
use serde_json::json;

use crate::Bench;

const EPOCHS: u32 = 3;

#[test]
fn batches_payloads_and_receipts_keep_their_bytes() {
    Pins::check("epochs", |pins| {
        let nodes = [0, 1].map(|shard| NodeId { shard: ShardId(shard), replica: 0 });
        let mut benches = nodes.map(|node| {
            let bench = Bench::new(2, &[], |setup| {
                (setup.layout, setup.node) = (Layout::new(&setup.application, 2, 1, 2), node);
            });
            Bench { format: pins.format, ..bench }
        });
        let mut payloads = BTreeMap::new();
        for epoch in 0..EPOCHS {
            for (lane, bench) in (0..).zip(&mut benches) {
                // Some rows are private, and some are shared between lanes and epochs.
                let own = 10 * (2 * epoch + u32::from(lane) + 1);
                let events = (0..4).flat_map(|row| {
                    [json!({"writes": own + row}), json!({"writes": row, "reads": own + row + 4})]
                });
                bench.order(lane, Boundary::None, &Vec::from_iter(events));
            }
            while let Some(from) = benches.iter().position(|bench| !bench.mesh.is_empty()) {
                if let MeshCommand::Send(to, message) = benches[from].mesh.remove(0) {
                    if let Message::Payload(payload) = &message {
                        payloads.insert(payload.name, payload.body.read(<[u8]>::to_vec));
                    }
                    let input = Input::Peer(nodes[from], Pedigree::default(), message);
                    benches[usize::from(to.shard.0)].give(input);
                }
            }
        }
        for bench in &benches {
            assert_eq!(bench.done.len(), EPOCHS as usize);
            for (lane, offset, record) in &bench.records {
                pins.add(&(lane, offset), record);
            }
        }
        payloads.iter().for_each(|(name, body)| pins.add(name, body));
    });
}
