//! Times the ways in which a range's writes could become a file: `encodings EVENTS`.
#![allow(dead_code, missing_docs, clippy::all)]

use std::time::Instant;

use ledgerline_protocol::saved::{put_row, rows_in, take_lengths, take_row};
use rand::{RngExt, SeedableRng};

#[path = "../src/columns.rs"]
mod columns;
mod row_file {
    pub use ledgerline_protocol::saved::{rows_in, take_lengths};
}

/// An eighth of the slots, and so of 40 million wallets.
const SLOTS: usize = 512;
const WALLETS: f64 = 5e6;

fn mix(number: u64) -> u64 {
    xxhash_rust::xxh3::xxh3_64(&number.to_le_bytes())
}

fn varint(out: &mut Vec<u8>, number: u64) {
    let mut number = number << 1;
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

fn account(number: u64) -> Vec<u8> {
    [&[7], &(mix(number) >> 11).to_le_bytes()[..7]].concat()
}

fn logs(events: usize) -> [Vec<u8>; 3] {
    let mut random = rand::rngs::SmallRng::seed_from_u64(1);
    let mut logs: [Vec<u8>; 3] = Default::default();
    let mut put = |table: usize, key: &[u8], value: &[u8]| {
        let slot = (xxhash_rust::xxh3::xxh3_64(key) % SLOTS as u64) as u16;
        put_row(
            &mut logs[table],
            &[&[table as u8], &slot.to_be_bytes()[..], key].concat(),
            Some(value),
        );
    };
    for _ in 0..events {
        let mut wallet = || (random.random::<f64>().powf(2.5) * WALLETS) as u64;
        let (payer, payee) = (wallet(), wallet());
        let amount = (random.random::<f64>() * 11.0).exp() as u64;
        let merchant = (1 << 40) + (random.random::<f64>() * (WALLETS / 20.0).ln()).exp() as u64;
        let payee = if random.random_bool(0.35) { payee } else { merchant };
        for number in [payer, payee] {
            let mut value = b"USDEURGBPJPYCHFCADAUDSEK"[number as usize % 8 * 3..][..3].to_vec();
            varint(&mut value, 115_292_150_460 - random.random_range(0..100_000));
            put(0, &account(number), &value);
        }
        let mut value = Vec::new();
        [86_469_112_845, 20_828, amount].map(|number| varint(&mut value, number));
        put(1, &account(payer), &value);
        let mut value =
            [&[u8::from(payee == merchant), 0], &account(payer)[..], &account(payee)].concat();
        [amount, amount, 0].map(|number| varint(&mut value, number));
        put(2, &[&[17, 0], &random.random::<u128>().to_le_bytes()[..]].concat(), &value);
    }
    logs
}

fn bucket(log: &[u8], buckets: &mut [Vec<u8>]) {
    buckets.iter_mut().for_each(Vec::clear);
    let mut rest = log;
    loop {
        let before = rest;
        let Some((key, _)) = take_row(&mut rest) else { break };
        buckets[usize::from(u16::from_be_bytes([key[1], key[2]]))]
            .extend_from_slice(&before[..before.len() - rest.len()]);
    }
}

fn dedupe(
    rows: &mut Vec<u8>,
    (table, places, out): &mut (Vec<u32>, Vec<(u32, u32, u32)>, Vec<u8>),
) {
    places.clear();
    table.clear();
    table.resize((rows.len() / 10).next_power_of_two(), u32::MAX);
    let (mask, mut rest) = (table.len() - 1, &rows[..]);
    loop {
        let start = rows.len() - rest.len();
        let Some((key, _)) = take_row(&mut rest) else { break };
        let hash = xxhash_rust::xxh3::xxh3_64(key);
        let (mut at, place) = (
            hash as usize & mask,
            (start as u32, (rows.len() - rest.len()) as u32, (hash >> 32) as u32),
        );
        loop {
            match places.get_mut(table[at] as usize) {
                None => break (table[at], _) = (places.len() as u32, places.push(place)),
                Some(old) if old.2 == place.2 && rows[old.0 as usize + 2..].starts_with(key) => {
                    break *old = place;
                }
                Some(_) => at = (at + 1) & mask,
            }
        }
    }
    out.clear();
    places.iter().for_each(|it| out.extend_from_slice(&rows[it.0 as usize..it.1 as usize]));
    rows.clone_from(out);
}

fn differences(rows: &[u8], out: &mut Vec<u8>) {
    let padded = [rows, &[0; 16]].concat();
    out.resize(rows.len() * 2 + 64, 0);
    let (mut rest, mut written, mut last) = (rows, 0, [0u64; 64]);
    while !rest.is_empty() {
        let start = rows.len() - rest.len();
        take_row(&mut rest);
        let bytes = rows.len() - rest.len() - start;
        for (index, last) in last[..bytes.div_ceil(8)].iter_mut().enumerate() {
            let word = u64::from_le_bytes(*padded[start + index * 8..].first_chunk().unwrap());
            let changed = (word ^ std::mem::replace(last, word))
                & u64::MAX >> (8 * (index * 8 + 8).saturating_sub(bytes));
            let room: &mut [u8; 16] = out[written..].first_chunk_mut().unwrap();
            let (mut count, mut mask) = (1, 0);
            for (bit, byte) in changed.to_le_bytes().into_iter().enumerate() {
                room[count & 15] = byte;
                count += usize::from(byte != 0);
                mask |= u8::from(byte != 0) << bit;
            }
            room[0] = mask;
            written += count;
        }
    }
    out.truncate(written);
}

fn main() {
    let events: usize = std::env::args().nth(1).unwrap().parse().unwrap();
    let logs = logs(events);
    let row = |name: &str, mut work: Box<dyn FnMut(usize) -> usize + '_>| {
        let figures = [0, 1, 2].map(|table| {
            let runs = [0; 3].map(|_| {
                let start = Instant::now();
                let bytes = work(table);
                (start.elapsed().as_nanos() as usize / events, bytes / events)
            });
            runs.into_iter().min().unwrap()
        });
        let all = figures.iter().fold((0, 0), |all, it| (all.0 + it.0, all.1 + it.1));
        println!("{name:28} (ns, bytes) an event: {all:?} {figures:?}");
    };
    let size = |buckets: &[Vec<u8>]| buckets.iter().map(Vec::len).sum::<usize>();
    let mut bucketed = [0; 3].map(|_| vec![Vec::new(); SLOTS]);
    row(
        "bucket",
        Box::new(|table| {
            bucket(&logs[table], &mut bucketed[table]);
            size(&bucketed[table])
        }),
    );
    let (mut hashed, mut sorted, mut scratch) =
        (bucketed.clone(), bucketed.clone(), Default::default());
    row(
        "drop repeats by hash",
        Box::new(|table| {
            for (to, from) in hashed[table].iter_mut().zip(&bucketed[table]) {
                to.clone_from(from);
                dedupe(to, &mut scratch);
            }
            size(&hashed[table])
        }),
    );
    let mut sorter = ledgerline_checkpoints::SlotSorter::default();
    row(
        "sort",
        Box::new(|table| {
            for (to, from) in sorted[table].iter_mut().zip(&bucketed[table]) {
                to.clone_from(from);
                sorter.sort_keeping_last(to);
            }
            size(&sorted[table])
        }),
    );
    for (order, tables) in [("as written", &bucketed), ("hashed", &hashed), ("sorted", &sorted)] {
        let blocks = tables.each_ref().map(|slots| {
            let mut blocks = vec![Vec::new()];
            for (key, value) in slots.iter().flat_map(|slot| rows_in(slot)) {
                if blocks.last().unwrap().len() > 128 << 10 {
                    blocks.push(Vec::new());
                }
                put_row(blocks.last_mut().unwrap(), key, value);
            }
            blocks
        });
        let codec = |name: &str, pack: &mut dyn FnMut(&[u8]) -> usize| {
            row(
                &format!("{order}: {name}"),
                Box::new(|table| blocks[table].iter().map(|it| pack(it)).sum()),
            );
        };
        let (mut out, mut packer) = (vec![0; 1 << 20], columns::Packer::default());
        codec("lz4", &mut |rows| lz4_flex::block::compress_into(rows, &mut out).unwrap());
        let mut zstd = zstd::bulk::Compressor::new(1).unwrap();
        codec("zstd 1", &mut |rows| zstd.compress_to_buffer(rows, &mut out[..]).unwrap());
        codec("columns", &mut |rows| packer.pack(rows).len());
        codec("differences", &mut |rows| {
            differences(rows, &mut out);
            out.len()
        });
    }
    let _ = take_lengths;
}
