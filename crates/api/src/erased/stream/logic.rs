//! The steps of a stream that know the type of its events.

use std::any::TypeId;
use std::borrow::Cow;
use std::fmt::Write;
use std::marker::PhantomData;
use std::sync::Arc;

use super::{Declaration, Effects, RUNNABLE, not_unpacked};
use crate::erased::{
    BYTE_ORDER_MARK, Firing, MAX_EVENT_BYTES, MAX_ID_BYTES, Metadata, Outcomes, Rows, TableSchema,
};
use crate::event::Json;
use crate::outcome::{RESERVED_NAMES, RESERVED_WITH_REPEATS};
use crate::rules::Rules;
use crate::{
    Codec, Event, Fields, Keys, Rejection, SourceRecord, Transaction, numbers, outcome, panics,
};

/// The application's tables, and the stream's table of outcomes if it has one.
type Schema<'a> = (&'a [TableSchema], Option<Outcomes>);

/// Hides a stream's event type.
pub(super) trait Logic: Send + Sync {
    fn declare(
        &self,
        schema: Schema,
        event: (&SourceRecord, &[u8], Option<Firing>),
        out: &mut Declaration,
    ) -> Result<(), Rejection>;

    fn pack(&self, record: &SourceRecord, value: &[u8]) -> Result<Vec<u8>, Rejection>;

    fn apply<'r>(
        &self,
        schema: Schema,
        event: (Metadata, &[u8]),
        rows: Rows<'r>,
        out: &mut Effects,
        fault: &mut Option<Rejection>,
    ) -> Result<(), Rejection>;
}

pub(super) struct TypedLogic<E, C> {
    codec: Arc<C>,
    event: PhantomData<fn() -> E>,
}

impl<E: Event, C: Codec<E>> TypedLogic<E, C> {
    pub fn new(codec: Arc<C>) -> Self {
        Self { codec, event: PhantomData }
    }

    /// The event in a record's value, and the bytes that its codec was given.
    #[inline]
    fn parse<'v>(&self, value: &'v [u8]) -> Result<(E, Cow<'v, [u8]>), Rejection> {
        let Some(fields) = Fields::of(value) else { return self.give_to_codec(value) };
        let accepts = |probe: &[u8]| {
            panics::quietly(|| panics::contain(|| self.give_to_codec(probe).is_ok()))
                .unwrap_or(false)
        };
        fields.parse_checked(|| self.give_to_codec(value), accepts)
    }

    #[inline]
    fn give_to_codec<'v>(&self, value: &'v [u8]) -> Result<(E, Cow<'v, [u8]>), Rejection> {
        // A mark must not hide a record that poses as decoded.
        let unmarked = value.strip_prefix(BYTE_ORDER_MARK);
        let unmarked = unmarked.filter(|rest| !Rules::are_first() && Fields::of(rest).is_none());
        let given = match (Fields::of(value), unmarked) {
            (Some(fields), _) if !self.codec.reads_fields() => Cow::Owned(fields.to_json()?),
            (_, Some(json)) if TypeId::of::<C>() == TypeId::of::<Json>() => Cow::Borrowed(json),
            _ => Cow::Borrowed(value),
        };
        match numbers::exactly(&given, || self.codec.parse(&given)) {
            Ok(event) => Ok((event, given)),
            Err(rejection) if unmarked.is_some() && *given == *value => Err(name_mark(rejection)),
            Err(rejection) => Err(rejection),
        }
    }
}

/// An editor does not show the mark, so a codec's own words would not lead to it.
#[cold]
fn name_mark(rejection: Rejection) -> Rejection {
    let said = rejection.detail.as_ref().map(|detail| format!(": {detail}")).unwrap_or_default();
    rejection.with_detail(format!("the event begins with a UTF-8 byte-order mark{said}"))
}

impl<E: Event, C: Codec<E>> Logic for TypedLogic<E, C> {
    fn declare(
        &self,
        (tables, outcomes): Schema,
        (record, value, firing): (&SourceRecord, &[u8], Option<Firing>),
        out: &mut Declaration,
    ) -> Result<(), Rejection> {
        let (mut event, value) = self.parse(value)?;
        record.show_to(&mut event)?;
        if let Some(id) = event.id() {
            out.id.clear();
            write!(out.id, "{id}")
                .map_err(|_| Rejection::encoding_failed("the id can't be shown"))?;
            if out.id.len() > MAX_ID_BYTES {
                return Err(Rejection::too_large("the id", out.id.len() as u64, MAX_ID_BYTES));
            }
            out.has_id = true;
        }
        out.begin_keys((outcomes, firing), RUNNABLE)?;
        Keys::collect(tables, (&event, out.serial), &mut out.keys)?;
        out.pack_keys(firing, false, record.seen());
        let start = out.packed.len();
        self.codec.pack(&event, &value, &mut out.packed);
        let bytes = out.packed.len() - start;
        if bytes > MAX_EVENT_BYTES {
            return Err(Rejection::too_large("the packed event", bytes as u64, MAX_EVENT_BYTES));
        }
        Ok(())
    }

    fn pack(&self, record: &SourceRecord, value: &[u8]) -> Result<Vec<u8>, Rejection> {
        let (mut event, value) = match Rules::are_first() {
            true => (self.codec.parse(value)?, value.into()),
            false => self.parse(value)?,
        };
        let mut packed = Vec::new();
        record.show_to(&mut event)?;
        self.codec.pack(&event, &value, &mut packed);
        Ok(packed)
    }

    fn apply<'r>(
        &self,
        (tables, outcomes): Schema,
        (metadata, event): (Metadata, &[u8]),
        rows: Rows<'r>,
        out: &mut Effects,
        fault: &mut Option<Rejection>,
    ) -> Result<(), Rejection> {
        let mut parsed = out.parsed.take();
        let mut unpacked;
        let event = match &mut parsed {
            Some(parsed) => parsed.downcast_mut::<E>(),
            None => {
                unpacked = numbers::exactly(event, || self.codec.unpack(event));
                unpacked.as_mut()
            }
        };
        let event = event.ok_or_else(not_unpacked)?;
        SourceRecord::new(metadata).show_to(event)?;
        let reserved = if outcomes.is_some() { RESERVED_WITH_REPEATS } else { RESERVED_NAMES };
        let row = |index| rows.0(index);
        let rows: Rows = (&row, rows.1, rows.2);
        let mut transaction = Transaction::new(tables, &mut out.keys, rows, &mut out.writes, fault);
        transaction.now = out.now;
        let applied = event.apply(&mut transaction);
        if TableSchema::any_index(tables) && !applied.as_ref().is_err_and(|it| !it.keeps_writes) {
            transaction.keep_indexes();
        }
        outcome::write_applied(&applied?, reserved, &mut out.outcome)
    }
}
