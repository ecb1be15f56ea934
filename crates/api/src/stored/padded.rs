//! A stored value that can be read a word at a time, to its very end.

/// So many bytes follow a [`Padded`] value.
pub const PADDING_BYTES: usize = size_of::<u64>();

/// A stored value and then [`PADDING_BYTES`] of any bytes, on which nothing depends. Reading or comparing
/// takes bytes off its front.
#[derive(Clone, Copy)]
pub struct Padded<'a>(&'a [u8]);

impl<'a> Padded<'a> {
    /// `None` if there are fewer bytes than the padding takes.
    #[inline(always)]
    pub fn new(bytes: &'a [u8]) -> Option<Padded<'a>> {
        (bytes.len() >= PADDING_BYTES).then_some(Padded(bytes))
    }

    /// Likewise, but it panics.
    #[inline(always)]
    pub fn of(bytes: &'a [u8]) -> Padded<'a> {
        Padded::new(bytes).expect("it has been padded")
    }

    /// The value and its padding.
    #[inline(always)]
    #[allow(unsafe_code)]
    pub fn all(self) -> &'a [u8] {
        // SAFETY: the field is private to this file, and only `new` fills it, after checking this.
        unsafe { std::hint::assert_unchecked(self.0.len() >= PADDING_BYTES) };
        self.0
    }

    /// The value alone.
    #[inline(always)]
    pub fn value(self) -> &'a [u8] {
        &self.0[..self.all().len() - PADDING_BYTES]
    }

    /// Reads from its front.
    #[inline(always)]
    pub fn read<T: serde::Deserialize<'a>>(&mut self) -> Option<T> {
        T::deserialize(self).ok()
    }

    /// Whether only the padding is left.
    #[inline(always)]
    pub fn is_used_up(self) -> bool {
        self.0.len() == PADDING_BYTES
    }

    /// The next four bytes, of which some may be padding.
    #[inline(always)]
    pub(super) fn word(self) -> u32 {
        self.all().first_chunk().map_or(0, |bytes| u32::from_le_bytes(*bytes))
    }

    /// The next so many bytes of the value, and the rest.
    #[inline(always)]
    pub(super) fn split(self, bytes: usize) -> Option<(&'a [u8], Padded<'a>)> {
        let (front, rest) = self.all().split_at_checked(bytes)?;
        Some((front, Padded::new(rest)?))
    }
}
