//! A strict RFC 8259 scanner.
//!
//! The contract is stricter than JSON libraries in some ways (no repeated fields, plain digits) and
//! looser in others (unpaired surrogates, `1e999`), and the model must not share the application's
//! parser. Every method returns `None` if the text is not what it asks for.

use std::borrow::Cow;

const MAX_DEPTH: u32 = 64;

/// Stands for any escaped character beyond ASCII. No known name or value can contain one.
const BEYOND_ASCII: u8 = 0xFF;

pub(super) struct Scanner<'a> {
    rest: &'a [u8],
    depth: u32,
}

impl<'a> Scanner<'a> {
    /// Scans a text that is exactly one object. `member` must consume each member's value.
    pub fn document(
        text: &'a [u8],
        member: impl FnMut(&mut Self, &[u8]) -> Option<()>,
    ) -> Option<()> {
        std::str::from_utf8(text).ok()?;
        let mut scanner = Scanner { rest: text, depth: 0 };
        scanner.object(member)?;
        scanner.peek().is_none().then_some(())
    }

    pub fn object(&mut self, mut member: impl FnMut(&mut Self, &[u8]) -> Option<()>) -> Option<()> {
        self.sequence(b'{', b'}', |scanner| {
            let name = scanner.string()?;
            scanner.token(b':')?;
            member(scanner, &name)
        })
    }

    /// A string, with its escapes decoded.
    #[inline(always)]
    pub fn string(&mut self) -> Option<Cow<'a, [u8]>> {
        self.token(b'"')?;
        let mut text = Cow::Borrowed(self.unescaped_run());
        loop {
            match self.byte()? {
                b'"' => return Some(text),
                b'\\' => {
                    text.to_mut().push(self.escape()?);
                    text.to_mut().extend_from_slice(self.unescaped_run());
                }
                _ => return None,
            }
        }
    }

    /// A number in plain digits. A fraction or exponent is left behind, where it fails the object.
    #[inline(always)]
    pub fn whole_number(&mut self) -> Option<u64> {
        self.peek()?;
        let (mut number, start) = (0u64, self.rest);
        while let Some((digit @ b'0'..=b'9', rest)) = self.rest.split_first() {
            number = number.checked_mul(10)?.checked_add(u64::from(digit - b'0'))?;
            self.rest = rest;
        }
        let digits = start.len() - self.rest.len();
        (digits == 1 || digits > 1 && start[0] != b'0').then_some(number)
    }

    /// Consumes `null`, if that is what comes next.
    pub fn null(&mut self) -> bool {
        self.peek().is_some() && self.literal(b"null")
    }

    /// Checks a value of any kind, and drops it.
    pub fn skip(&mut self) -> Option<()> {
        match self.peek()? {
            b'{' => self.object(|scanner, _| scanner.skip()),
            b'[' => self.sequence(b'[', b']', Self::skip),
            b'"' => self.string().map(drop),
            _ if self.literal(b"true") || self.literal(b"false") || self.null() => Some(()),
            _ => self.any_number(),
        }
    }

    fn sequence(
        &mut self,
        open: u8,
        close: u8,
        mut item: impl FnMut(&mut Self) -> Option<()>,
    ) -> Option<()> {
        self.token(open)?;
        self.depth += 1;
        if self.depth > MAX_DEPTH {
            return None;
        }
        if self.peek()? != close {
            item(self)?;
            while self.token(b',').is_some() {
                item(self)?;
            }
        }
        self.depth -= 1;
        self.token(close)
    }

    fn any_number(&mut self) -> Option<()> {
        self.literal(b"-");
        self.integer_part()?;
        if self.literal(b".") {
            self.digits()?;
        }
        if self.literal(b"e") || self.literal(b"E") {
            let _signed = self.literal(b"+") || self.literal(b"-");
            self.digits()?;
        }
        Some(())
    }

    #[inline(always)]
    fn integer_part(&mut self) -> Option<&'a [u8]> {
        self.digits().filter(|digits| digits.len() == 1 || digits[0] != b'0')
    }

    #[inline(always)]
    fn digits(&mut self) -> Option<&'a [u8]> {
        Some(self.take_while(|byte| byte.is_ascii_digit())).filter(|digits| !digits.is_empty())
    }

    fn escape(&mut self) -> Option<u8> {
        Some(match self.byte()? {
            same @ (b'"' | b'\\' | b'/') => same,
            b'b' => 0x08,
            b'f' => 0x0C,
            b'n' => b'\n',
            b'r' => b'\r',
            b't' => b'\t',
            b'u' => {
                let mut unit = 0;
                for _ in 0..4 {
                    unit = unit * 16 + char::from(self.byte()?).to_digit(16)?;
                }
                u8::try_from(unit).ok().filter(u8::is_ascii).unwrap_or(BEYOND_ASCII)
            }
            _ => return None,
        })
    }

    #[inline(always)]
    fn unescaped_run(&mut self) -> &'a [u8] {
        self.take_while(|byte| byte >= 0x20 && byte != b'"' && byte != b'\\')
    }

    #[inline(always)]
    fn take_while(&mut self, wanted: impl Fn(u8) -> bool) -> &'a [u8] {
        let end = self.rest.iter().position(|&byte| !wanted(byte)).unwrap_or(self.rest.len());
        let (taken, rest) = self.rest.split_at(end);
        self.rest = rest;
        taken
    }

    fn literal(&mut self, text: &[u8]) -> bool {
        self.rest.strip_prefix(text).map(|rest| self.rest = rest).is_some()
    }

    #[inline(always)]
    fn token(&mut self, token: u8) -> Option<()> {
        (self.peek()? == token).then(|| self.rest = &self.rest[1..])
    }

    /// The next byte that is not white space.
    #[inline(always)]
    fn peek(&mut self) -> Option<u8> {
        self.take_while(|byte| matches!(byte, b' ' | b'\t' | b'\n' | b'\r'));
        self.rest.first().copied()
    }

    #[inline(always)]
    fn byte(&mut self) -> Option<u8> {
        self.rest.split_off_first().copied()
    }
}
