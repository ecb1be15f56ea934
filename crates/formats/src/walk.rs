//! What the writers keep track of while they walk one value: what is lost of it, and what it has cost.

use ledgerline_api::Token;

use crate::value::{Fit, Members, Value};
use crate::{Misfit, Rules};

/// A record may be so much larger than its JSON.
pub(crate) const MOST_GROWTH_BYTES: usize = 128 << 10;
/// Defaults within defaults, and the branches of unions, can take steps without end and write nothing.
const STEPS_PER_BYTE: usize = 8;
const SHOWN_NAME_BYTES: usize = 256;

pub(crate) struct Walk<'a> {
    /// The names of the members that may be lost.
    leaves_out: &'a [String],
    pub losses: Losses,
    pub rules: Rules,
    /// Whether the value is a field's default, and so is spelled as Avro specifies.
    pub is_in_default: bool,
    most_bytes: usize,
    steps: usize,
}

#[derive(Clone, Default)]
pub(crate) struct Losses {
    /// The name of the first member that was left out or rounded.
    pub first: Option<String>,
    /// Whether a value has been rounded in the field that is being written.
    has_rounded: bool,
}

impl<'a> Walk<'a> {
    pub fn new(leaves_out: &'a [String], most_bytes: usize, rules: Rules) -> Walk<'a> {
        Walk {
            leaves_out,
            losses: Losses::default(),
            rules,
            is_in_default: false,
            most_bytes,
            steps: 0,
        }
    }

    /// Once it has failed, it always does.
    #[inline]
    pub fn step(&mut self, out: &[u8]) -> Fit {
        self.steps += 1;
        if out.len().max(self.steps / STEPS_PER_BYTE) > self.most_bytes {
            self.most_bytes = 0;
            return Err(Misfit::TOO_LARGE);
        }
        Ok(())
    }

    #[cold]
    pub fn lose(&mut self, name: &[u8]) {
        if self.losses.first.is_none() && self.leaves_out.iter().all(|it| it.as_bytes() != name) {
            let shown = &name[..name.len().min(SHOWN_NAME_BYTES)];
            self.losses.first = Some(String::from_utf8_lossy(shown).into());
        }
    }

    pub fn round_if(&mut self, is_inexact: bool) {
        self.losses.has_rounded |= is_inexact;
    }

    pub fn double(&mut self, value: Value) -> Fit<f64> {
        let double = value.float()?;
        if let Token::Bytes(digits) = value.token() {
            self.round_if(format!("{double:.0}").as_bytes() != digits);
        }
        self.round_if(value.integer().is_ok_and(|whole: i128| whole != double as i128));
        Ok(double)
    }

    /// JSON has the fewest digits that name a number, so those of an `f32` need not be its exact value.
    pub fn single(&mut self, value: Value) -> Fit<f32> {
        let double = self.double(value)?;
        let single = double as f32;
        let is_named = || double.fract() != 0.0 && single.to_string().parse() == Ok(double);
        self.round_if(f64::from(single) != double && !is_named());
        Ok(single)
    }

    #[inline]
    pub fn end_field(&mut self, name: &str) {
        if std::mem::take(&mut self.losses.has_rounded) {
            self.lose(name.as_bytes());
        }
    }

    /// The fields with these names have taken so many of an object's members. Null is as good as absent.
    #[inline]
    pub fn end_object<'n>(
        &mut self,
        (members, taken): (&Members, usize),
        fields: impl Iterator<Item = &'n str> + Clone,
    ) {
        for &(name, value) in members.0.iter().take_while(|_| taken < members.0.len()) {
            let is_open = self.losses.first.is_none() && !value.is_null();
            if is_open && !value.is_spare() && fields.clone().all(|it| it.as_bytes() != name) {
                self.lose(name);
            }
        }
    }
}
