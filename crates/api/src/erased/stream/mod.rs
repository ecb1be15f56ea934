//! A stream's two steps, from bytes to bytes: an event is declared in its lane, and applied in a frame.
//!
//! Both steps fill buffers that the caller reuses, so neither allocates once those have grown.

mod apply;
mod declare;
mod logic;
mod rows;
mod typed;

use std::any::Any;
use std::sync::Arc;

pub use self::apply::Effects;
pub(crate) use self::apply::{Runners, Work};
pub use self::declare::{Declaration, Declaring};
pub use self::logic::{Ending, PackedEvent, PreparedEvent, StreamLogic, StreamRunner};
pub use self::rows::EventRows;
use self::typed::TypedLogic;
use super::ids::IdPlace;
use super::likeness::ReadMembers;
use super::timers::Parser;
use super::{IdType, Outcomes, OutputSchema};
use crate::{Codec, Event, Rejection, event, overflow};

/// One of an application's streams.
#[derive(Clone)]
pub struct StreamSchema {
    /// Also the name of its Kafka topic.
    pub name: String,
    /// How many partitions that topic has.
    pub partitions: u32,
    /// Whether its codec [reads only text](Codec::reads_only_text).
    pub reads_only_text: bool,
    /// Whether an overflow in its handler rejects the event.
    pub(crate) catches_overflow: bool,
    pub(crate) can_have_ids: bool,
    pub(crate) id_type: IdType,
    id_place: IdPlace,
    pub(crate) outcomes: Option<Outcomes>,
    /// Whether its application [says so](crate::ApplicationBuilder::repeats_are_harmless).
    pub repeats_are_harmless: bool,
    /// Those of its application.
    pub(crate) outputs: Vec<OutputSchema>,
    /// Whether its application has any.
    pub(crate) has_indexes: bool,
    pub(crate) read_members: ReadMembers,
    /// Whether serde reads its events, which travel as they are. Only then can it be seen what they ignore.
    pub(crate) can_be_probed: bool,
    parses_ahead: bool,
    logic: Arc<dyn StreamLogic>,
}

impl StreamSchema {
    /// A stream of JSON events, which may have ids, in any language. `members` are the top-level members
    /// that its events read, if those are known. `id_type` is that of the member `id`.
    pub fn with_logic(
        name: &str,
        partitions: u32,
        (members, id_type): (&[&str], IdType),
        logic: Arc<dyn StreamLogic>,
    ) -> Self {
        Self {
            name: name.to_owned(),
            partitions,
            reads_only_text: true,
            catches_overflow: true,
            can_have_ids: true,
            id_type,
            id_place: IdPlace::Member(id_type),
            outcomes: None,
            repeats_are_harmless: false,
            outputs: Vec::new(),
            has_indexes: false,
            read_members: ReadMembers::named(members),
            can_be_probed: false,
            parses_ahead: logic.prepares(),
            logic,
        }
    }

    pub(crate) fn new<E: Event>(name: &str, partitions: u32, codec: impl Codec<E>) -> Self {
        Self {
            reads_only_text: codec.reads_only_text(),
            catches_overflow: overflow::is_caught::<E>(),
            can_have_ids: event::can_have_id(E::id),
            id_place: IdPlace::Unknown,
            ..Self::with_logic(
                name,
                partitions,
                (&[], IdType::of(E::id)),
                Arc::new(TypedLogic::new(codec)),
            )
        }
    }

    /// Its table of outcomes, if it runs each id [once](crate::ApplicationBuilder::once_per_id).
    pub fn outcomes(&self) -> Option<Outcomes> {
        self.outcomes
    }

    /// Whether it runs each id once, or [says](crate::ApplicationBuilder::repeats_are_harmless) that a
    /// second copy of an event does no harm.
    pub fn tolerates_repeats(&self) -> bool {
        self.outcomes.is_some() || self.repeats_are_harmless
    }

    /// What metrics call one of its rejections. No label may hold anything from a row or an event.
    pub fn label_of<'r>(&self, reason: &'r str) -> &'r str {
        if self.logic.is_constant(reason) { reason } else { "other" }
    }

    /// Whether its events may be [parsed ahead](crate::ApplicationBuilder::parse_ahead).
    #[inline]
    pub fn parses_ahead(&self) -> bool {
        self.parses_ahead
    }

    /// Allows that, and says so, if its events are of this type.
    pub(crate) fn parse_ahead<E: Event + Send>(&mut self) -> bool {
        let logic: &dyn Any = &*self.logic;
        let Some(typed) = logic.downcast_ref::<TypedLogic<E>>() else { return false };
        (self.logic, self.parses_ahead) = (Arc::new(typed.preparing()), true);
        true
    }

    pub(crate) fn parser(&self) -> Parser {
        let logic = self.logic.clone();
        Arc::new(move |value| logic.check(value))
    }
}

#[cold]
pub(crate) fn not_unpacked() -> Rejection {
    Rejection::encoding_failed("the event can't be unpacked")
}
