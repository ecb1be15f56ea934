//! The model test's tables, and the changes that events make to them. Each table is sized for another mode.

use std::ops::Range;
use std::time::Duration;

use ledgerline_api::erased::{LedgerTime, SLOTS};
use ledgerline_api::{Application, Table};
use rand::RngExt;
use rand::rngs::StdRng;

use crate::fixture::{Changes, Nothing, Row, key_in_slot};

/// It expires, and mostly gets new rows. A few of its keys are used again and again.
pub const IDS: u8 = 0;
/// It mostly gets new rows, but for stretches in which old ones are changed.
pub const ENTRIES: u8 = 1;
/// Every checkpoint changes all their rows.
pub const COUNTERS: Range<u8> = 2..8;
/// It fits in memory, and comes after the counters.
pub const ACCOUNTS: u8 = 8;
/// Its rows are too large to be resident.
pub const NOTES: u8 = 9;
pub const TABLES: u8 = 10;

/// In checkpoints, each of which is a millisecond.
const LIFETIME: u64 = 6;
const NEW_IDS: u64 = 2000;
const REUSED_IDS: u64 = 400;
const NEW_ENTRIES: u64 = 1500;

pub fn application() -> Application {
    let names = ["ids", "entries", "a", "b", "c", "d", "e", "f", "accounts", "notes"];
    let [ids, others @ ..] = names.map(|name| Table::<u64, Row>::new(name, &["id"]));
    let builder = Application::builder("sample", 1).stream::<Nothing>("events", 1);
    let builder = builder.table(ids.expires_after(Duration::from_secs(1)));
    others.into_iter().fold(builder, |builder, table| builder.table(table)).build().unwrap()
}

fn key(table: u8, number: u64) -> Vec<u8> {
    key_in_slot(table, (number.wrapping_mul(2_654_435_761) % u64::from(SLOTS)) as u16, number)
}

pub fn reused_ids() -> Vec<Vec<u8>> {
    (0..REUSED_IDS).map(|number| key(IDS, number)).collect()
}

/// The row as an event sees it at this checkpoint.
pub fn live<'a>(key: &[u8], row: Option<&'a Vec<u8>>, epoch: u64) -> Option<&'a Vec<u8>> {
    row.filter(|row| key[0] != IDS || !LedgerTime(epoch).has_expired(row))
}

/// What the events before the checkpoint at `epoch` change.
pub fn draw(random: &mut StdRng, epoch: u64) -> Changes {
    let mut changes = Changes::new();
    let mut write = |random: &mut StdRng, table, number, bytes: usize, deleted_percent| {
        let mut row = vec![0; random.random_range(bytes / 2..bytes * 3 / 2)];
        random.fill(&mut row[..]);
        if table == IDS {
            row.extend_from_slice(&(epoch + LIFETIME).to_le_bytes());
        }
        let is_kept = !random.random_ratio(deleted_percent, 100);
        changes.insert(key(table, number), is_kept.then_some(row));
    };
    (0..NEW_IDS).for_each(|number| write(random, IDS, epoch * NEW_IDS + number, 120, 0));
    for _ in 0..REUSED_IDS / 25 {
        let number = random.random_range(0..REUSED_IDS);
        write(random, IDS, number, 12, 10);
    }
    let new_entries = if epoch % 20 < 18 { NEW_ENTRIES } else { 0 };
    for number in 0..new_entries {
        write(random, ENTRIES, epoch * NEW_ENTRIES + number, 100, 0);
    }
    for _ in 0..if new_entries > 0 { 30 } else { 1500 } {
        let number = random.random_range(0..=epoch * NEW_ENTRIES);
        write(random, ENTRIES, number, 100, 20);
    }
    for table in COUNTERS {
        (0..10).for_each(|number| write(random, table, number, 8, 5));
    }
    for (table, rows, writes, bytes) in [(ACCOUNTS, 5000, 300, 20), (NOTES, 500, 40, 1000)] {
        for _ in 0..writes {
            let number = random.random_range(0..rows);
            write(random, table, number, bytes, 10);
        }
    }
    changes
}
