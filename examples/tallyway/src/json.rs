//! A strict reader of JSON (RFC 8259) that makes one pass and never allocates.
//!
//! `serde_json` can't be held to Tallyway's rules: it refuses an unpaired surrogate in a name, and
//! checks neither the UTF-8 nor the depth of a value that it skips.

/// Objects and arrays may nest this deep.
const MAX_DEPTH: usize = 64;

/// One in each byte of a word.
const EACH: u64 = u64::from_le_bytes([1; 8]);

/// Room to decode the escapes of any name or string that Tallyway knows.
pub(crate) type Scratch = [u8; 64];

/// The bytes are not JSON, or nest too deep. The reader has stopped about where that showed.
pub(crate) struct Invalid;

pub(crate) struct Reader<'a> {
    rest: &'a [u8],
}

/// A valid string, still in its escaped form.
#[derive(Clone, Copy)]
pub(crate) struct Text<'a> {
    raw: &'a [u8],
    escaped: bool,
}

impl<'a> Reader<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self { rest: bytes }
    }

    pub fn unread_bytes(&self) -> usize {
        self.rest.len()
    }

    /// Checks that only white space is left.
    pub fn finish(&mut self) -> Result<(), Invalid> {
        self.skip_space();
        if self.rest.is_empty() { Ok(()) } else { Err(Invalid) }
    }

    /// Takes `token` if it is next after white space.
    #[inline(always)]
    pub fn take(&mut self, token: u8) -> bool {
        self.take_adjacent(token) || {
            self.skip_space();
            self.take_adjacent(token)
        }
    }

    /// Takes `null`, `true` or `false` if it is next after white space.
    pub fn take_word(&mut self, word: &[u8]) -> bool {
        self.skip_space();
        self.rest.strip_prefix(word).map(|rest| self.rest = rest).is_some()
    }

    /// Reads an object whose `{` was taken. `member` gets each name, and must read its value.
    #[inline(always)]
    pub fn members<E: From<Invalid>>(
        &mut self,
        mut member: impl FnMut(&mut Self, Text<'a>) -> Result<(), E>,
    ) -> Result<(), E> {
        if self.take(b'}') {
            return Ok(());
        }
        loop {
            let name = self.text()?.ok_or(Invalid)?;
            self.expect(b':')?;
            member(self, name)?;
            if !self.take(b',') {
                return Ok(self.expect(b'}')?);
            }
        }
    }

    /// Reads a string, if the next value is one.
    #[inline(always)]
    pub fn text(&mut self) -> Result<Option<Text<'a>>, Invalid> {
        if !self.take(b'"') {
            return Ok(None);
        }
        let (raw, rest) = self.rest.split_at(plain_length(self.rest));
        match rest {
            [b'"', rest @ ..] => {
                self.rest = rest;
                Ok(Some(Text { raw, escaped: false }))
            }
            _ => self.unusual_text().map(Some),
        }
    }

    /// Reads a number, if the next value is one that is written as at most 19 plain digits.
    #[inline(always)]
    pub fn plain_number(&mut self) -> Option<u64> {
        self.skip_space();
        let mut rest = self.rest;
        let mut number = 0_u64;
        while let Some((digits, after)) = rest.split_first_chunk()
            && let Some(digits) = eight_digits(*digits)
        {
            number = number.wrapping_mul(100_000_000).wrapping_add(digits);
            rest = after;
        }
        while let [digit @ b'0'..=b'9', after @ ..] = rest {
            number = number.wrapping_mul(10).wrapping_add(u64::from(digit & 0xf));
            rest = after;
        }
        let (digits, _) = self.rest.split_at(self.rest.len() - rest.len());
        let is_plain = matches!(digits, [b'0'] | [b'1'..=b'9', ..])
            && digits.len() <= 19
            && !matches!(rest, [b'.' | b'e' | b'E', ..]);
        self.rest = rest;
        is_plain.then_some(number)
    }

    /// Checks and passes over any value. `depth` is that of the object or array which holds it.
    pub fn skip_value(&mut self, depth: usize) -> Result<(), Invalid> {
        if self.text()?.is_some() {
            return Ok(());
        }
        match self.rest.first() {
            Some(b'{' | b'[') if depth == MAX_DEPTH => Err(Invalid),
            Some(b'{') => {
                self.expect(b'{')?;
                self.members(|reader, _| reader.skip_value(depth + 1))
            }
            Some(b'[') => self.skip_array(depth + 1),
            Some(b'-' | b'0'..=b'9') => self.skip_number(),
            _ if self.take_word(b"null") || self.take_word(b"true") || self.take_word(b"false") => {
                Ok(())
            }
            _ => Err(Invalid),
        }
    }

    fn skip_array(&mut self, depth: usize) -> Result<(), Invalid> {
        self.expect(b'[')?;
        if self.take(b']') {
            return Ok(());
        }
        loop {
            self.skip_value(depth)?;
            if !self.take(b',') {
                return self.expect(b']');
            }
        }
    }

    fn skip_number(&mut self) -> Result<(), Invalid> {
        self.take_adjacent(b'-');
        if !self.take_adjacent(b'0') {
            self.skip_digits()?;
        }
        if self.take_adjacent(b'.') {
            self.skip_digits()?;
        }
        if self.take_adjacent(b'e') || self.take_adjacent(b'E') {
            let _signed = self.take_adjacent(b'+') || self.take_adjacent(b'-');
            self.skip_digits()?;
        }
        Ok(())
    }

    fn skip_digits(&mut self) -> Result<(), Invalid> {
        let digits = self.rest.iter().take_while(|byte| byte.is_ascii_digit()).count();
        self.rest = &self.rest[digits..];
        if digits > 0 { Ok(()) } else { Err(Invalid) }
    }

    /// Reads the rest of any string, including one with escapes or characters beyond ASCII.
    fn unusual_text(&mut self) -> Result<Text<'a>, Invalid> {
        let start = self.rest;
        let mut escaped = false;
        loop {
            self.rest = match &self.rest[plain_length(self.rest)..] {
                [b'"', rest @ ..] => {
                    let raw = &start[..start.len() - rest.len() - 1];
                    // Outside strings JSON is ASCII, so this is the only check of UTF-8 needed.
                    str::from_utf8(raw).map_err(|_| Invalid)?;
                    self.rest = rest;
                    return Ok(Text { raw, escaped });
                }
                [b'\\', rest @ ..] => {
                    escaped = true;
                    unescape(rest).ok_or(Invalid)?.1
                }
                [0x20..=0xff, rest @ ..] => rest,
                _ => return Err(Invalid),
            };
        }
    }

    #[inline(always)]
    fn expect(&mut self, token: u8) -> Result<(), Invalid> {
        if self.take(token) { Ok(()) } else { Err(Invalid) }
    }

    #[inline(always)]
    fn take_adjacent(&mut self, token: u8) -> bool {
        match self.rest {
            [first, rest @ ..] if *first == token => {
                self.rest = rest;
                true
            }
            _ => false,
        }
    }

    #[inline(always)]
    fn skip_space(&mut self) {
        while let [b' ' | b'\t' | b'\n' | b'\r', rest @ ..] = self.rest {
            self.rest = rest;
        }
    }
}

impl<'a> Text<'a> {
    /// The string with its escapes decoded. Everything that Tallyway knows is short, ASCII and not
    /// empty, so an escaped string that is too long or not ASCII comes back empty.
    #[inline(always)]
    pub fn decode(self, scratch: &'a mut Scratch) -> &'a [u8] {
        if self.escaped { decode_ascii(self.raw, scratch).unwrap_or_default() } else { self.raw }
    }
}

#[cold]
fn decode_ascii<'s>(mut raw: &[u8], scratch: &'s mut Scratch) -> Option<&'s [u8]> {
    let mut length = 0;
    while let [first, rest @ ..] = raw {
        let (unit, rest) =
            if *first == b'\\' { unescape(rest)? } else { (u32::from(*first), rest) };
        *scratch.get_mut(length)? = u8::try_from(unit).ok().filter(u8::is_ascii)?;
        length += 1;
        raw = rest;
    }
    Some(&scratch[..length])
}

/// Reads what follows a backslash as one UTF-16 code unit. Surrogates need not be paired.
fn unescape(bytes: &[u8]) -> Option<(u32, &[u8])> {
    let (letter, rest) = bytes.split_first()?;
    let unit = match letter {
        b'"' | b'\\' | b'/' => *letter,
        b'b' => 0x08,
        b'f' => 0x0c,
        b'n' => b'\n',
        b'r' => b'\r',
        b't' => b'\t',
        b'u' => {
            let (digits, rest) = rest.split_first_chunk::<4>()?;
            let add_digit =
                |unit: u32, digit: &u8| Some(unit * 16 + char::from(*digit).to_digit(16)?);
            return Some((digits.iter().try_fold(0, add_digit)?, rest));
        }
        _ => return None,
    };
    Some((u32::from(unit), rest))
}

/// The number that these bytes spell, if all are digits.
#[inline(always)]
fn eight_digits(bytes: [u8; 8]) -> Option<u64> {
    let digits = u64::from_le_bytes(bytes) ^ (EACH * u64::from(b'0'));
    if (digits | digits.wrapping_add(EACH * 0x76)) & (EACH * 0x80) != 0 {
        return None;
    }
    // Each step joins neighbours, into pairs, fours and the whole.
    let pairs = digits.wrapping_mul(10 << 8 | 1) >> 8 & 0x00ff_00ff_00ff_00ff;
    let fours = pairs.wrapping_mul(100 << 16 | 1) >> 16 & 0x0000_ffff_0000_ffff;
    Some(fours.wrapping_mul(10_000 << 32 | 1) >> 32)
}

/// Counts leading bytes that are printable ASCII other than a quote or a backslash.
#[inline(always)]
fn plain_length(bytes: &[u8]) -> usize {
    let (words, tail) = bytes.as_chunks::<8>();
    for (index, word) in words.iter().enumerate() {
        // Each term sets a byte's top bit if the byte is special. Borrows can set others too, but
        // only above the first special byte.
        let word = u64::from_le_bytes(*word);
        let quote = (word ^ (EACH * u64::from(b'"'))).wrapping_sub(EACH);
        let backslash = (word ^ (EACH * u64::from(b'\\'))).wrapping_sub(EACH);
        let control = word.wrapping_sub(EACH * 0x20);
        let special = (word | quote | backslash | control) & (EACH * 0x80);
        if special != 0 {
            return index * 8 + special.trailing_zeros() as usize / 8;
        }
    }
    let is_plain = |byte: &&u8| matches!(byte, 0x20..0x80) && !matches!(byte, b'"' | b'\\');
    words.len() * 8 + tail.iter().take_while(is_plain).count()
}
