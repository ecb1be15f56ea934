//! The logic of a stream whose events are of a Rust type.

use std::any::TypeId;
use std::borrow::Cow;
use std::sync::Arc;

use super::{
    Declaring, Ending, EventRows, PackedEvent, PreparedEvent, StreamLogic, StreamRunner,
    not_unpacked,
};
use crate::erased::{BYTE_ORDER_MARK, prefetch_after};
use crate::event::Json;
use crate::rules::Rules;
use crate::{Codec, Event, Fields, Rejection, SourceRecord, numbers, panics};

type SharedCodec<E> = Arc<dyn Codec<E>>;
type MakeRunner<E> = fn(SharedCodec<E>) -> Box<dyn StreamRunner>;

pub(super) struct TypedLogic<E> {
    codec: SharedCodec<E>,
    has_default_codec: bool,
    /// Makes a runner that prepares events. Only a type that is `Send` can have one.
    preparer: Option<MakeRunner<E>>,
}

impl<E: Event + Send> TypedLogic<E> {
    pub fn preparing(&self) -> Self {
        let preparer = |codec| Box::new(Preparer::<E> { codec, events: Vec::new() }) as _;
        Self { codec: self.codec.clone(), preparer: Some(preparer), ..*self }
    }
}

impl<E: Event> TypedLogic<E> {
    pub fn new<C: Codec<E>>(codec: C) -> Self {
        let has_default_codec = TypeId::of::<C>() == TypeId::of::<Json>();
        Self { codec: Arc::new(codec), has_default_codec, preparer: None }
    }

    /// The event in a record's value, and the bytes that its codec was given.
    #[inline(never)]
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
            (_, Some(json)) if self.has_default_codec => Cow::Borrowed(json),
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

impl<E: Event> StreamLogic for TypedLogic<E> {
    fn declare(
        &self,
        record: &SourceRecord,
        value: &[u8],
        out: Declaring,
    ) -> Result<(), Rejection> {
        // An event is built field by field, and moving it soon after would stall the processor.
        let (mut plain, mut other);
        let (event, value) =
            match Fields::of(value).is_none() && !value.starts_with(BYTE_ORDER_MARK) {
                true => {
                    numbers::forget_doubles();
                    plain = self.codec.parse(value);
                    numbers::mend(&mut plain, value, || self.codec.parse(value));
                    (plain.as_mut().map_err(|rejection| rejection.clone())?, value)
                }
                false => {
                    other = self.parse(value)?;
                    (&mut other.0, &*other.1)
                }
            };
        record.show_to(event)?;
        out.finish(event.id(), |keys| event.declare(keys), |out| self.codec.pack(event, value, out))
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

    fn check(&self, value: &[u8]) -> Result<(), Rejection> {
        numbers::exactly(value, || self.codec.parse(value).map(drop))
    }

    fn runner(&self) -> Box<dyn StreamRunner> {
        match self.preparer {
            Some(preparer) => preparer(self.codec.clone()),
            None => Box::new(Unpacker(self.codec.clone())),
        }
    }

    fn prepares(&self) -> bool {
        self.preparer.is_some()
    }
}

/// Unpacks each event in its turn.
struct Unpacker<E>(SharedCodec<E>);

impl<E: Event> StreamRunner for Unpacker<E> {
    fn apply(&mut self, packed: PackedEvent, rows: EventRows) -> Result<Ending, Rejection> {
        apply(unpack(&self.0, packed.bytes).as_mut(), packed, rows)
    }
}

/// Keeps the events that it has unpacked ahead until it is cleared, so that freeing them is not serial.
struct Preparer<E> {
    codec: SharedCodec<E>,
    events: Vec<E>,
}

impl<E> Preparer<E> {
    /// About how many lines of the cache an event takes.
    const LINES: usize = if size_of::<E>() < 512 { size_of::<E>().div_ceil(64) } else { 8 };
}

impl<E: Event + Send> StreamRunner for Preparer<E> {
    fn prepare(&mut self, packed: &[u8]) -> Option<PreparedEvent> {
        prefetch_after(&self.events, self.events.len(), Self::LINES);
        self.events.push(unpack(&self.codec, packed)?);
        Some(PreparedEvent(self.events.len() as u32 - 1))
    }

    fn apply(&mut self, packed: PackedEvent, rows: EventRows) -> Result<Ending, Rejection> {
        match packed.prepared {
            Some(PreparedEvent(number)) => {
                prefetch_after(&self.events, number as usize, Self::LINES);
                apply(self.events.get_mut(number as usize), packed, rows)
            }
            None => apply(unpack(&self.codec, packed.bytes).as_mut(), packed, rows),
        }
    }

    fn clear(&mut self) {
        // An event's own code runs as it is dropped.
        _ = panics::contain(|| self.events.clear());
    }
}

#[inline(always)]
fn unpack<E: Event>(codec: &SharedCodec<E>, packed: &[u8]) -> Option<E> {
    numbers::exactly(packed, || codec.unpack(packed))
}

#[inline(never)]
fn apply<E: Event>(
    event: Option<&mut E>,
    packed: PackedEvent,
    mut rows: EventRows,
) -> Result<Ending, Rejection> {
    let event = event.ok_or_else(not_unpacked)?;
    SourceRecord::new(*packed.metadata).show_to(event)?;
    match &event.apply(rows.transaction()) {
        Ok(output) => rows.conclude(output),
        Err(Rejection { reason, detail, keeps_writes }) => {
            Ok(rows.refuse(reason, detail.as_deref(), *keeps_writes))
        }
    }
}
