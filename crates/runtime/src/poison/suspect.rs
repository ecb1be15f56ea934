//! Describing a call of the application: briefly for people, and in full for a trial.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::fmt;

use ledgerline_api::Application;
use ledgerline_api::erased::{
    CalendarTime, Declaration, Effects, EventPayload, Metadata, StreamId,
};
use ledgerline_checkpoints::{Case, Finding};
use ledgerline_engine::{Call, CallId, CallKind};
use ledgerline_protocol::{Epoch, OutputKind, Partition};
use serde::{Deserialize, Serialize};

/// The ledger, configuration and build under which a call was made. A suspicion holds for no
/// others.
pub(super) type Scope = (u64, u32, u64);

const FIELDS: usize = 6;
const SHOWN_BYTES: usize = 80;
pub(super) const WORDS: usize = FIELDS + SHOWN_BYTES / 8;

/// A call's name, its event's origin and the event's first bytes, as words that can be shared
/// without a lock.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Glimpse(pub [u64; WORDS]);

impl Glimpse {
    /// The word that has the round of a call that applies an event.
    pub const ROUND: usize = 2;

    pub fn of(call: &Call) -> Glimpse {
        let mut words = [0; WORDS];
        Glimpse::write(call, |index, word| words[index] = word);
        Glimpse(words)
    }

    /// Gives `set` the words of a call's glimpse, except those past the end of a short event. They go
    /// straight from the event, since a copy that is read back at once would stall the processor.
    #[inline(always)]
    pub fn write(call: &Call, mut set: impl FnMut(usize, u64)) {
        let Call { id, partition, offset, payload, .. } = *call;
        let (declares, batch_or_round) = match id.kind {
            CallKind::Declare { batch } => (1, batch),
            CallKind::Apply => (0, call.attempt.map_or(0, |attempt| attempt.round.into())),
        };
        let source = u64::from(partition.stream.0) << 32 | u64::from(partition.code());
        let shape = (payload.len() as u64) << 1 | declares;
        let fields =
            [id.epoch.0, id.position, batch_or_round, shape, source, offset.cast_unsigned()];
        for (index, word) in fields.into_iter().enumerate() {
            set(index, word);
        }
        let (words, rest) = payload[..payload.len().min(SHOWN_BYTES)].as_chunks();
        for (index, word) in (FIELDS..WORDS).zip(words) {
            set(index, u64::from_le_bytes(*word));
        }
        if !rest.is_empty() {
            let word = match payload.last_chunk() {
                Some(last) => u64::from_le_bytes(*last) >> (64 - 8 * rest.len()),
                None => rest.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte)),
            };
            set(FIELDS + words.len(), word);
        }
    }

    /// From words among which those that were not [written](Self::write) are left from earlier calls.
    pub fn from_words(mut words: [u64; WORDS]) -> Glimpse {
        let shown_bytes = (words[3] >> 1).min(SHOWN_BYTES as u64) as usize;
        words[FIELDS + shown_bytes.div_ceil(8)..].fill(0);
        Glimpse(words)
    }

    pub fn call(self) -> CallId {
        let [epoch, position, batch, shape, ..] = self.0;
        let kind = if shape & 1 == 1 { CallKind::Declare { batch } } else { CallKind::Apply };
        CallId { epoch: Epoch(epoch), position, kind }
    }

    /// The round of its [attempt](ledgerline_engine::Attempt), if the event is being applied.
    pub fn round(self) -> u64 {
        self.0[Glimpse::ROUND]
    }

    pub fn origin(self) -> (Partition, i64) {
        let [_, _, _, _, source, offset, ..] = self.0;
        let partition = Partition::from_code(StreamId((source >> 32) as u16), source as u32);
        (partition, offset.cast_signed())
    }

    /// The event's length, and its first bytes.
    fn payload(self) -> (usize, Vec<u8>) {
        let [_, _, _, shape, _, _, start @ ..] = self.0;
        let bytes = (shape >> 1) as usize;
        (bytes, start.into_iter().flat_map(u64::to_le_bytes).take(bytes).collect())
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Cause {
    Hang,
    Crash,
    /// Processes have ended during it, perhaps by chance.
    Death,
    /// This node has only held it.
    Held,
}

/// A call that may be poison. Making and showing one allocates nothing, so a crash can do both.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Suspect<'a> {
    pub(super) cause: Cause,
    pub(super) stream: Cow<'a, str>,
    pub(super) glimpse: Glimpse,
    pub(super) scope: Scope,
    /// How many cases its replica knew of.
    pub(super) cases: usize,
}

impl<'a> Suspect<'a> {
    pub(super) fn new(
        cause: Cause,
        glimpse: Glimpse,
        application: &'a Application,
        (scope, cases): (Scope, usize),
    ) -> Suspect<'a> {
        let stream = application.streams().get(usize::from(glimpse.origin().0.stream.0));
        let stream = stream.map_or("", |stream| &stream.name).into();
        Suspect { cause, stream, glimpse, scope, cases }
    }

    pub(super) fn call(&self) -> CallId {
        self.glimpse.call()
    }

    pub(super) fn into_owned(self) -> Suspect<'static> {
        Suspect { stream: self.stream.into_owned().into(), ..self }
    }

    /// Whether it has been rejected, or found healthy since it was suspected.
    pub(super) fn is_judged(&self, cases: &[Case]) -> bool {
        let mut own = cases.iter().enumerate().filter(|(_, case)| case.call == self.call());
        own.any(|(number, case)| match case.finding {
            Some(Finding::Poison) => true,
            Some(Finding::Healthy) => number >= self.cases,
            Some(Finding::Withdrawn) | None => false,
        })
    }

    /// The description for `status`. The log gets none of the payload, which is a client's data.
    pub fn with_payload(&self) -> String {
        let (bytes, start) = self.glimpse.payload();
        let start = start.escape_ascii().to_string().replace("\\\"", "\"");
        format!("{self}. The event has {bytes} bytes, and begins: {start}")
    }
}

impl fmt::Display for Suspect<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (call, stream, (partition, offset)) =
            (self.call(), &self.stream, self.glimpse.origin());
        f.write_str(match self.cause {
            Cause::Hang => "the application has run for seconds without returning from",
            Cause::Crash => "the application overflowed its stack or aborted in",
            Cause::Death => "the process has ended more than once while",
            Cause::Held => "a verdict is awaited before",
        })?;
        f.write_str(match call.kind {
            CallKind::Declare { .. } => " parsing or declaring",
            CallKind::Apply => " applying",
        })?;
        match partition.output {
            OutputKind::Posted | OutputKind::Emitted => {
                write!(f, " event {call} ({stream}, posted). ")?
            }
            OutputKind::Results => write!(
                f,
                " event {call} ({stream}, partition {}, offset {offset}). ",
                partition.index
            )?,
        }
        if matches!(self.cause, Cause::Death) {
            f.write_str("The event is held back for a while, and then runs again. ")?;
            f.write_str("If it is the cause, fix")?;
        } else {
            f.write_str("Fix")?;
        }
        write!(f, " the application, or with every node started, run `poison reject {call}`")
    }
}

/// All that one call depends on, so that it can be made again anywhere.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Exhibit {
    /// The version of the application that it was to be made on.
    pub version: u32,
    kind: CallKind,
    stream: StreamId,
    calendar: CalendarTime,
    event: Vec<u8>,
    metadata: Vec<u8>,
    rows: Vec<Option<Vec<u8>>>,
    /// The round of its [attempt](ledgerline_engine::Attempt).
    #[serde(default)]
    pub round: u32,
    #[serde(default)]
    rows_at_hand: Vec<(Vec<u8>, Vec<u8>)>,
}

impl Exhibit {
    pub(super) fn of(call: &Call, version: u32) -> Exhibit {
        let rows = (0..call.keys).map(|key| (call.row)(key).map(Vec::from)).collect();
        let (kind, stream) = (call.id.kind, call.partition.stream);
        let mut metadata = Vec::new();
        call.metadata.pack(&mut metadata);
        Exhibit {
            version,
            kind,
            stream,
            calendar: call.calendar,
            event: call.event.into(),
            metadata,
            rows,
            round: call.attempt.map_or(0, |attempt| attempt.round),
            rows_at_hand: call.attempt.into_iter().flat_map(|it| (it.rows_at_hand)()).collect(),
        }
    }

    /// Makes the call. It may never return, or end the process.
    pub fn run(&self, application: &Application) {
        let Exhibit { stream, event, rows, .. } = self;
        match self.kind {
            CallKind::Declare { .. } => {
                let (metadata, _) = Metadata::unpack(&self.metadata).unwrap_or_default();
                application.declare_record(
                    *stream,
                    (metadata, EventPayload::Value(event)),
                    &mut Declaration::default(),
                );
            }
            CallKind::Apply => {
                let row = |key: usize| rows[key].as_deref();
                let mut effects = Effects::default();
                effects.now = self.calendar;
                let at_hand = BTreeMap::from_iter(self.rows_at_hand.iter().cloned());
                let event = (&event[..], rows.len());
                application.apply_in_scopes(*stream, event, &row, Some(&at_hand), &mut effects);
            }
        }
    }
}
