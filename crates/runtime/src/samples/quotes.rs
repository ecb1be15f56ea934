//! Finding the strings in JSON, 64 bytes at a time.

use wide::u8x16;

/// The places of the quotes that are not escaped.
pub(super) struct Quotes<'a> {
    json: &'a [u8],
    /// Where the block ends, and a bit for each of its quotes that is still to come.
    end: usize,
    bits: u64,
    /// Whether the block ends in a backslash that escapes the next byte.
    escapes_next: bool,
}

impl<'a> Quotes<'a> {
    const BLOCK_BYTES: usize = 64;

    pub fn new(json: &'a [u8]) -> Quotes<'a> {
        Quotes { json, end: 0, bits: 0, escapes_next: false }
    }

    #[inline(always)]
    pub fn next(&mut self) -> Option<usize> {
        while self.bits == 0 {
            self.next_block()?;
        }
        let place = self.end.wrapping_sub(Self::BLOCK_BYTES) | self.bits.trailing_zeros() as usize;
        self.bits &= self.bits.wrapping_sub(1);
        Some(place)
    }

    #[inline(always)]
    fn next_block(&mut self) -> Option<()> {
        let rest = self.json.get(self.end..).filter(|rest| !rest.is_empty())?;
        let (quotes, mut backslashes) = match (rest.first_chunk(), self.json.last_chunk()) {
            (Some(block), _) => marks_in(block),
            (None, Some(last)) => {
                let ((quotes, backslashes), seen) = (marks_in(last), last.len() - rest.len());
                (quotes >> seen, backslashes >> seen)
            }
            (None, None) => {
                let mut block = [0; Self::BLOCK_BYTES];
                block[..rest.len()].copy_from_slice(rest);
                marks_in(&block)
            }
        };
        let mut escaped = u64::from(std::mem::take(&mut self.escapes_next));
        backslashes &= !escaped;
        while backslashes != 0 {
            let first = backslashes & backslashes.wrapping_neg();
            escaped |= first << 1;
            backslashes &= !(first | first << 1);
            self.escapes_next = first << 1 == 0;
        }
        (self.bits, self.end) = (quotes & !escaped, self.end + Self::BLOCK_BYTES);
        Some(())
    }
}

/// A bit for each quote, and one for each backslash.
#[inline(always)]
fn marks_in(block: &[u8; Quotes::BLOCK_BYTES]) -> (u64, u64) {
    let (mut quotes, mut backslashes) = (0, 0);
    for (index, &bytes) in block.as_chunks::<16>().0.iter().enumerate() {
        let bits_of =
            |byte| u64::from(u8x16::from_array(bytes).simd_eq(u8x16::splat(byte)).to_bitmask());
        quotes |= bits_of(b'"') << (16 * index);
        backslashes |= bits_of(b'\\') << (16 * index);
    }
    (quotes, backslashes)
}

#[test]
fn it_finds_the_quotes_that_reading_byte_by_byte_does() {
    use rand::seq::IndexedRandom;
    let mut random = <rand::rngs::SmallRng as rand::SeedableRng>::seed_from_u64(1);
    for length in (0..200).cycle().take(10_000) {
        let json = Vec::from_iter((0..length).map(|_| *br#""\a"#.choose(&mut random).unwrap()));
        let (mut expected, mut at) = (Vec::new(), 0);
        while let Some(&byte) = json.get(at) {
            expected.extend((byte == b'"').then_some(at));
            at += if byte == b'\\' { 2 } else { 1 };
        }
        let mut quotes = Quotes::new(&json);
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| quotes.next())), expected);
    }
}
