//! A value that is about to be written, as the writers take it apart.

use std::borrow::Cow;

use ledgerline_api::erased::{Rules, decimal_of_float, parse_decimal};
use ledgerline_api::{Fields, Timestamp, Token};

use crate::Misfit;

pub(crate) type Fit<T = ()> = Result<T, Misfit<'static>>;

#[derive(Clone, Copy)]
pub(crate) enum Value<'a> {
    /// The first value in these tokens.
    Whole(Fields<'a>),
    /// One that is no list or object.
    Bare(Token<'a>),
    /// Text that the record has as its key too, so that its schema may lack it.
    Spare(&'a [u8]),
    Members(&'a Members<'a>),
}

/// An object's names and values.
#[derive(Clone)]
pub(crate) struct Members<'a>(pub Vec<(&'a [u8], Value<'a>)>);

impl<'a> Members<'a> {
    pub fn add(&mut self, object: Value<'a>) -> Fit {
        self.0.extend(object.entries()?);
        Ok(())
    }

    #[inline]
    pub fn get(&self, name: &str) -> Option<Value<'a>> {
        let name = name.as_bytes();
        let is_it = |own: &[u8]| own.first() == name.first() && own == name;
        self.0.iter().find(|(own, _)| is_it(own)).map(|member| member.1)
    }
}

#[inline]
pub(crate) fn fit<T>(value: Option<T>) -> Fit<T> {
    value.ok_or(Misfit::WRONG_TYPE)
}

impl<'a> Value<'a> {
    #[inline(always)]
    pub fn token(self) -> Token<'a> {
        match self {
            Value::Whole(mut fields) => fields.token().unwrap_or(Token::End),
            Value::Bare(token) => token,
            Value::Spare(text) => Token::Text(text),
            Value::Members(_) => Token::Object,
        }
    }

    pub fn is_spare(self) -> bool {
        matches!(self, Value::Spare(_))
    }

    #[inline(always)]
    pub fn is_null(self) -> bool {
        matches!(self.token(), Token::Null)
    }

    pub fn boolean(self) -> Fit<bool> {
        if let Token::Bool(value) = self.token() { Ok(value) } else { fit(None) }
    }

    #[inline(always)]
    pub fn integer<T: TryFrom<i128>>(self) -> Fit<T> {
        fit(if let Token::Integer(value) = self.token() { value.try_into().ok() } else { None })
    }

    pub fn float(self) -> Fit<f64> {
        match self.token() {
            Token::Float(value) => Ok(value),
            Token::Bytes(digits) => Value::Bare(Token::Text(digits)).parsed(),
            _ => self.integer().map(|value: i128| value as f64),
        }
    }

    #[inline(always)]
    pub fn text(self) -> Fit<&'a [u8]> {
        if let Token::Text(text) = self.token() { Ok(text) } else { fit(None) }
    }

    pub fn parsed<T: std::str::FromStr>(self) -> Fit<T> {
        fit(str::from_utf8(self.text()?).ok().and_then(|text| text.parse().ok()))
    }

    /// Text, or a list of numbers as serde writes bytes.
    pub fn bytes(self) -> Fit<Cow<'a, [u8]>> {
        self.text().map(Cow::from).or_else(|_| self.items()?.map(Value::integer::<u8>).collect())
    }

    /// Bytes as an Avro schema spells a default: text with one code point for each.
    pub fn code_points(self) -> Fit<Vec<u8>> {
        let text = fit(str::from_utf8(self.text()?).ok())?;
        text.chars().map(|point| fit(u8::try_from(point).ok())).collect()
    }

    /// RFC 3339 text, or milliseconds.
    pub fn time(self, rules: Rules) -> Fit<Timestamp> {
        let Ok(millis) = self.integer() else { return self.parsed() };
        let time = Timestamp::from_unix_millis(millis);
        fit((time.unix_millis() == millis || rules == Rules::First).then_some(time))
    }

    /// Whether this time has digits beyond the microsecond, which a [`Timestamp`] drops.
    pub fn has_nanoseconds(self, rules: Rules) -> bool {
        let fraction = self.text().unwrap_or_default().iter().skip_while(|&&byte| byte != b'.');
        let mut finer = fraction.skip(1).take_while(|byte| byte.is_ascii_digit()).skip(6);
        rules != Rules::First && finer.any(|&digit| digit != b'0')
    }

    /// A decimal's digits, if this many places hold it exactly.
    pub fn units(self, places: u8, rules: Rules) -> Fit<i128> {
        fit(match self.token() {
            Token::Integer(whole) => parse_decimal(itoa::Buffer::new().format(whole), places),
            Token::Float(value) => decimal_of_float(value, places, rules),
            Token::Bytes(digits) => return Value::Bare(Token::Text(digits)).units(places, rules),
            _ => str::from_utf8(self.text()?).ok().and_then(|text| parse_decimal(text, places)),
        })
    }

    /// The place of this symbol among an enum's, whose case may differ.
    pub fn place_among<'n>(self, mut all: impl Iterator<Item = &'n String> + Clone) -> Fit<usize> {
        let text = self.text()?;
        let exact = all.clone().position(|it| it.as_bytes() == text);
        fit(exact.or_else(|| all.position(|it| it.as_bytes().eq_ignore_ascii_case(text))))
    }

    pub fn items(self) -> Fit<impl Iterator<Item = Value<'a>> + Clone> {
        let mut fields = self.after(Token::List)?;
        Ok(std::iter::from_fn(move || take_value(&mut fields)))
    }

    pub fn entries(self) -> Fit<impl Iterator<Item = (&'a [u8], Value<'a>)> + Clone> {
        let mut fields = self.after(Token::Object)?;
        Ok(std::iter::from_fn(move || Some((fields.take_text()?, take_value(&mut fields)?))))
    }

    #[inline]
    pub fn members(self) -> Fit<Cow<'a, Members<'a>>> {
        if let Value::Members(members) = self {
            return Ok(Cow::Borrowed(members));
        }
        let mut members = Members(Vec::with_capacity(16));
        members.add(self).map(|()| Cow::Owned(members))
    }

    fn after(self, opening: Token) -> Fit<Fields<'a>> {
        let Value::Whole(mut fields) = self else { return fit(None) };
        fit((fields.token() == Some(opening)).then_some(fields))
    }
}

#[inline]
fn take_value<'a>(fields: &mut Fields<'a>) -> Option<Value<'a>> {
    let start = *fields;
    fields.skip().map(|()| Value::Whole(start))
}
