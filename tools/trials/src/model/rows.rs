//! The rows of `entries` by their numbers. The newest are in memory, and the rest in a temporary file.

use std::collections::VecDeque;
use std::fs::File;
use std::os::unix::fs::FileExt;

use super::{Entry, EventId, Reason};
use crate::Stream;
use crate::prefetch::prefetch;

const PAGE_ROWS: usize = 1 << 16;
const ROW_BYTES: usize = 64;
const NO_ROOM: &str =
    "the model's older entries need 64 bytes each in the folder that TMPDIR names";

pub(super) type Row = (EventId, Entry);

pub(super) struct Rows {
    /// Those after the file's.
    pages: VecDeque<Vec<Row>>,
    most_pages: usize,
    file: Option<File>,
    in_file: usize,
    count: usize,
}

impl Default for Rows {
    /// A quarter of the machine's memory is for rows, which leaves room for their index.
    fn default() -> Rows {
        Rows::within(ledgerline_config::machine_memory_bytes() as usize / 4)
    }
}

impl Rows {
    fn within(memory_bytes: usize) -> Rows {
        let most_pages = (memory_bytes / (PAGE_ROWS * size_of::<Row>())).max(1);
        Rows { pages: VecDeque::new(), most_pages, file: None, in_file: 0, count: 0 }
    }

    /// Returns the new row's number.
    pub fn push(&mut self, row: Row) -> usize {
        if self.count.is_multiple_of(PAGE_ROWS) {
            if self.pages.len() == self.most_pages {
                self.move_oldest_page();
            }
            self.pages.push_back(Vec::with_capacity(PAGE_ROWS));
        }
        self.pages.back_mut().expect("a page was begun").push(row);
        self.count += 1;
        self.count - 1
    }

    /// Asks for a row to be brought into the CPU's cache, if it is in memory.
    #[inline]
    pub fn warm(&self, number: usize) {
        if let Some(place) = number.checked_sub(self.in_file) {
            prefetch(&self.pages[place / PAGE_ROWS][place % PAGE_ROWS], 2);
        }
    }

    pub fn get(&self, number: usize) -> Row {
        match number.checked_sub(self.in_file) {
            Some(place) => self.pages[place / PAGE_ROWS][place % PAGE_ROWS],
            None => self.read(number, 1)[0],
        }
    }

    pub fn set(&mut self, number: usize, row: Row) {
        match number.checked_sub(self.in_file) {
            Some(place) => self.pages[place / PAGE_ROWS][place % PAGE_ROWS] = row,
            None => self.write(number, &[row]),
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = Row> {
        let older =
            (0..self.in_file).step_by(PAGE_ROWS).flat_map(|first| self.read(first, PAGE_ROWS));
        older.chain(self.pages.iter().flatten().copied())
    }

    fn move_oldest_page(&mut self) {
        let page = self.pages.pop_front().expect("memory has room for a page");
        self.write(self.in_file, &page);
        self.in_file += page.len();
    }

    fn write(&mut self, first: usize, rows: &[Row]) {
        let file = self.file.get_or_insert_with(|| tempfile::tempfile().expect(NO_ROOM));
        let bytes = Vec::from_iter(rows.iter().map(|row| encode(row).map(u64::to_le_bytes)));
        file.write_all_at(bytes.as_flattened().as_flattened(), (first * ROW_BYTES) as u64)
            .expect(NO_ROOM);
    }

    fn read(&self, first: usize, count: usize) -> Vec<Row> {
        let (file, mut bytes) =
            (self.file.as_ref().expect("rows were moved"), vec![0; count * ROW_BYTES]);
        file.read_exact_at(&mut bytes, (first * ROW_BYTES) as u64)
            .expect("a temporary file is readable");
        bytes.chunks(ROW_BYTES).map(decode).collect()
    }
}

fn encode(&(EventId([low, high]), entry): &Row) -> [u64; ROW_BYTES / 8] {
    let Entry { kind, rejected, payer, payee, amount, credited, refunded } = entry;
    let codes = kind as u64 | rejected.map_or(0, |reason| reason as u64 + 1) << 8;
    [low, high, codes, payer, payee, amount as u64, credited as u64, refunded as u64]
}

fn decode(bytes: &[u8]) -> Row {
    let [low, high, codes, payer, payee, amount, credited, refunded] =
        std::array::from_fn(|index| u64::from_le_bytes(bytes.as_chunks().0[index]));
    let kind = Stream::ALL[codes as usize & 0xFF];
    let rejected = (codes as usize >> 8).checked_sub(1).map(Reason::numbered);
    let [amount, credited, refunded] = [amount, credited, refunded].map(u64::cast_signed);
    (EventId([low, high]), Entry { kind, rejected, payer, payee, amount, credited, refunded })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rows_beyond_the_memory_are_read_and_changed_in_a_file() {
        let row = |number: usize| {
            let entry = Entry {
                kind: Stream::ALL[number % Stream::ALL.len()],
                rejected: (number % 13).checked_sub(1).map(Reason::numbered),
                payer: number as u64,
                payee: 2,
                amount: 3,
                credited: 4,
                refunded: 5,
            };
            (EventId::aged(number as u64), entry)
        };
        let (mut rows, count) = (Rows::within(0), 2 * PAGE_ROWS + 9);
        (0..count).for_each(|number| assert_eq!(rows.push(row(number)), number));
        assert_eq!(rows.pages.len(), 1);
        assert!(rows.iter().eq((0..count).map(row)));
        for number in [7, PAGE_ROWS + 7, count - 2] {
            rows.set(number, row(count));
            assert_eq!([rows.get(number), rows.get(number + 1)], [row(count), row(number + 1)]);
        }
    }
}
