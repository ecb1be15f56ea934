//! An event's values, whether it came as JSON or through a schema registry.

use ledgerline_api::{Fields, Token};

use crate::json::{Invalid, Reader};

/// After a method has found another value than it asks for, the event is malformed, and nothing more
/// is read. Only `take_null` may follow `begin_object`.
pub(crate) trait Input {
    fn begin_object(&mut self) -> bool;

    fn take_null(&mut self) -> bool;

    /// Reads the object that has begun. `member` gets each name, and must read its value.
    fn each_member<E: From<Invalid>>(
        &mut self,
        member: impl FnMut(&mut Self, &[u8]) -> Result<(), E>,
    ) -> Result<(), E>;

    /// What `check` makes of a string.
    fn string<T>(&mut self, check: impl FnOnce(&[u8]) -> Option<T>) -> Result<Option<T>, Invalid>;

    fn number(&mut self) -> Option<u64>;

    #[inline(always)]
    fn time_ms(&mut self) -> Option<u64> {
        self.number()
    }

    /// Passes over any value. `depth` is that of the object which holds it.
    fn ignore(&mut self, depth: usize) -> Result<(), Invalid>;

    /// Checks that nothing follows the event.
    fn end(&mut self) -> Result<(), Invalid> {
        Ok(())
    }
}

impl Input for Reader<'_> {
    #[inline(always)]
    fn begin_object(&mut self) -> bool {
        self.take(b'{')
    }

    fn take_null(&mut self) -> bool {
        self.take_word(b"null")
    }

    #[inline(always)]
    fn each_member<E: From<Invalid>>(
        &mut self,
        mut member: impl FnMut(&mut Self, &[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut scratch = [0; _];
        self.members(|reader, name| member(reader, name.decode(&mut scratch)))
    }

    #[inline(always)]
    fn string<T>(&mut self, check: impl FnOnce(&[u8]) -> Option<T>) -> Result<Option<T>, Invalid> {
        Ok(self.text()?.and_then(|text| check(text.decode(&mut [0; _]))))
    }

    #[inline(always)]
    fn number(&mut self) -> Option<u64> {
        self.plain_number()
    }

    fn ignore(&mut self, depth: usize) -> Result<(), Invalid> {
        self.skip_value(depth)
    }

    fn end(&mut self) -> Result<(), Invalid> {
        self.finish()
    }
}

impl Input for Fields<'_> {
    #[inline(always)]
    fn begin_object(&mut self) -> bool {
        matches!(self.token(), Some(Token::Object))
    }

    /// A field that is null is left out.
    fn take_null(&mut self) -> bool {
        false
    }

    #[inline(always)]
    fn each_member<E: From<Invalid>>(
        &mut self,
        mut member: impl FnMut(&mut Self, &[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        while let Some(name) = self.take_text() {
            member(self, name)?;
        }
        if self.take_end() { Ok(()) } else { Err(Invalid.into()) }
    }

    #[inline(always)]
    fn string<T>(&mut self, check: impl FnOnce(&[u8]) -> Option<T>) -> Result<Option<T>, Invalid> {
        Ok(self.take_text().and_then(check))
    }

    #[inline(always)]
    fn number(&mut self) -> Option<u64> {
        if let Token::Integer(number) = self.token()? { number.try_into().ok() } else { None }
    }

    #[inline(always)]
    fn time_ms(&mut self) -> Option<u64> {
        match self.token()? {
            Token::Integer(number) => number.try_into().ok(),
            Token::Time(_, time) => time.unix_millis().try_into().ok(),
            _ => None,
        }
    }

    fn ignore(&mut self, _: usize) -> Result<(), Invalid> {
        self.skip().ok_or(Invalid)
    }
}
