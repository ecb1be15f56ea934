//! A byte string for each cell of a finished epoch, in a form that can be spilled.

use ledgerline_protocol::Spillable;

use crate::Spill;

const PLACE_BYTES: usize = size_of::<u32>();
/// Strings that are to be spilled leave memory in blocks of about this size.
const BLOCK_BYTES: usize = 4 << 20;

pub(super) struct ByCell {
    /// The strings end to end, and then where each begins and where the last one ends.
    bytes: Spillable,
    places_start: usize,
    /// It is 0 if they were handed to the spill store, which counts them itself.
    pub memory_bytes: usize,
}

impl ByCell {
    /// It must be used at once, as [`Spillable::part`].
    pub fn get(&self, cell: usize) -> &[u8] {
        let at = self.places_start + cell * PLACE_BYTES;
        let (places, _) = self.bytes.part(at..at + 2 * PLACE_BYTES).as_chunks();
        let [start, end] = [places[0], places[1]].map(|place| u32::from_le_bytes(place) as usize);
        self.bytes.part(start..end)
    }
}

pub(super) struct ByCellWriter<'a> {
    spill: &'a Spill,
    /// If the whole takes more, it is spilled.
    room_bytes: usize,
    spilled: Vec<Spillable>,
    spilled_bytes: usize,
    strings: Vec<u8>,
    places: Vec<u8>,
}

impl ByCellWriter<'_> {
    pub fn new(cells: usize, room_bytes: usize, spill: &Spill) -> ByCellWriter<'_> {
        let mut places = Vec::with_capacity((cells + 1) * PLACE_BYTES);
        places.extend(0_u32.to_le_bytes());
        let (spilled, strings) = Default::default();
        ByCellWriter { spill, room_bytes, spilled, spilled_bytes: 0, strings, places }
    }

    /// Adds the next cell's string, which is what `append` writes.
    #[inline]
    pub fn push(&mut self, append: impl FnOnce(&mut Vec<u8>)) {
        append(&mut self.strings);
        let end = self.spilled_bytes + self.strings.len();
        self.places.extend(u32::try_from(end).expect("a kept epoch is small").to_le_bytes());
        if self.strings.len() > BLOCK_BYTES && end > self.room_bytes {
            self.spilled.push(self.spill.keep(std::mem::take(&mut self.strings)));
            self.spilled_bytes = end;
        }
    }

    pub fn finish(mut self) -> ByCell {
        let places_start = self.spilled_bytes + self.strings.len();
        let bytes = places_start + self.places.len();
        self.spilled.extend([self.strings.into(), self.places.into()]);
        if bytes > self.room_bytes {
            let bytes = self.spill.keep_joined(&self.spilled);
            return ByCell { bytes, places_start, memory_bytes: 0 };
        }
        ByCell { bytes: crate::join(&self.spilled).into(), places_start, memory_bytes: bytes }
    }
}
