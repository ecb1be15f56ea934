//! The bytes of a segment: a label that says whose it is, then frames, one after another.
//!
//! A frame is a header and one batch. Each header also says how much of the file had been synced
//! when it was written. That tells a torn write from damage: a bad frame may be dropped only if no
//! later header calls it synced. A *sync marker* is a header without a batch, written after every sync and
//! overwritten by the next frame, so that the newest batch has such a witness too.

use bytes::{Buf, BufMut, Bytes};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// The last byte is the format's version.
const LABEL_MAGIC: [u8; 8] = *b"LLORDER1";
const BATCH_MAGIC: [u8; 4] = *b"LLba";
const SYNC_MARKER_MAGIC: [u8; 4] = *b"LLse";
pub(super) const LABEL_BYTES: usize = 16;
pub(super) const HEADER_BYTES: usize = 32;

/// Ties checksums to one ledger and one segment, so that a file from elsewhere is never replayed.
#[derive(Clone, Copy)]
pub(super) struct Salt(u64);

impl Salt {
    pub fn new(ledger: u64, first_offset: u64) -> Self {
        Self(xxh3_64_with_seed(&ledger.to_le_bytes(), first_offset))
    }

    /// The bytes that the segment starts with.
    pub fn label(self) -> Vec<u8> {
        [LABEL_MAGIC, self.0.to_le_bytes()].concat()
    }

    fn checksum(self, fields: &[u8], position: u64) -> u64 {
        xxh3_64_with_seed(fields, self.0 ^ position)
    }
}

struct Header {
    is_sync_marker: bool,
    batch_bytes: u32,
    batch_checksum: u64,
    synced_bytes: u64,
}

impl Header {
    fn encode(&self, salt: Salt, position: u64) -> [u8; HEADER_BYTES] {
        let mut bytes = [0; HEADER_BYTES];
        let (fields, checksum) = bytes.split_at_mut(HEADER_BYTES - 8);
        let mut rest = &mut fields[..];
        rest.put_slice(if self.is_sync_marker { &SYNC_MARKER_MAGIC } else { &BATCH_MAGIC });
        rest.put_u32_le(self.batch_bytes);
        rest.put_u64_le(self.batch_checksum);
        rest.put_u64_le(self.synced_bytes);
        checksum.copy_from_slice(&salt.checksum(fields, position).to_le_bytes());
        bytes
    }

    /// `rest` is the segment from `position` on.
    fn decode(rest: &[u8], salt: Salt, position: u64) -> Option<Self> {
        let bytes = rest.get(..HEADER_BYTES)?;
        let (fields, mut checksum) = bytes.split_at(HEADER_BYTES - 8);
        let (magic, mut rest) = fields.split_at(4);
        let known = magic == BATCH_MAGIC || magic == SYNC_MARKER_MAGIC;
        (known && checksum.get_u64_le() == salt.checksum(fields, position)).then(|| Self {
            is_sync_marker: magic == SYNC_MARKER_MAGIC,
            batch_bytes: rest.get_u32_le(),
            batch_checksum: rest.get_u64_le(),
            synced_bytes: rest.get_u64_le(),
        })
    }
}

/// The header for `batch`, to be written at `position` of a file synced up to `synced_bytes`.
pub(super) fn header(
    batch: &[u8],
    salt: Salt,
    position: u64,
    synced_bytes: u64,
) -> [u8; HEADER_BYTES] {
    let batch_bytes = u32::try_from(batch.len()).expect("batches are far smaller than 4 GiB");
    Header { is_sync_marker: false, batch_bytes, batch_checksum: xxh3_64(batch), synced_bytes }
        .encode(salt, position)
}

/// The sync marker to write at the end of a file whose `synced_bytes` are all synced.
pub(super) fn sync_marker(salt: Salt, synced_bytes: u64) -> [u8; HEADER_BYTES] {
    Header { is_sync_marker: true, batch_bytes: 0, batch_checksum: 0, synced_bytes }
        .encode(salt, synced_bytes)
}

/// What a segment holds.
pub(super) struct Contents {
    /// The batches before the first frame that is missing or bad.
    pub batches: Vec<Bytes>,
    /// Where those batches end.
    pub intact_bytes: u64,
    /// How much of the file some header calls synced. More than `intact_bytes` means damage.
    pub synced_bytes: u64,
}

/// Splits a whole segment into its batches. `None` if it has the wrong label.
pub(super) fn parse(segment: &Bytes, salt: Salt) -> Option<Contents> {
    if !segment.starts_with(&salt.label()) {
        return None;
    }
    let (mut batches, mut rest) = (Vec::new(), segment.slice(LABEL_BYTES..));
    let (mut position, mut synced_bytes) = (LABEL_BYTES as u64, LABEL_BYTES as u64);
    while let Some((batch, synced)) = take(&mut rest, salt, &mut position) {
        batches.push(batch);
        synced_bytes = synced;
    }
    let later =
        (0..rest.len()).filter_map(|at| Header::decode(&rest[at..], salt, position + at as u64));
    let synced_bytes = later.map(|header| header.synced_bytes).fold(synced_bytes, u64::max);
    Some(Contents { batches, intact_bytes: position, synced_bytes })
}

/// Takes a whole frame off the `rest` of a segment, which begins at `position`. It returns the batch,
/// and how much of the file its header calls synced.
pub(super) fn take(rest: &mut Bytes, salt: Salt, position: &mut u64) -> Option<(Bytes, u64)> {
    let header = Header::decode(rest, salt, *position).filter(|it| !it.is_sync_marker)?;
    let end = HEADER_BYTES + header.batch_bytes as usize;
    if rest.get(HEADER_BYTES..end).map(xxh3_64) != Some(header.batch_checksum) {
        return None;
    }
    *position += end as u64;
    Some((rest.split_to(end).slice(HEADER_BYTES..), header.synced_bytes))
}
