//! One stream's two steps in the engine: its sequencer parses and declares an event, and its executor
//! applies that.

use std::cell::RefCell;
use std::sync::OnceLock;

use ledgerline_api::erased::{
    self, Declaring, Ending, EventRows, PackedEvent, Rules, StoredKeys, StreamLogic, StreamRunner,
    table_scope,
};
use ledgerline_api::{Fields, Keys, Rejection, SourceRecord};

use super::decoded::Shape;
use super::rows::{EngineRows, LoadedRows, fits_timer};
use super::stored::append_key;
use super::{Linked, packed};
use crate::run::Flat;
use crate::{Arena, Arguments, Declared, Refusal, Scope, Stream, Value, Verdict, json};

thread_local! {
    /// For declaring, with room for one stored key.
    static WORKSPACE: RefCell<(Arena, Vec<u8>)> = RefCell::default();
}

#[derive(Clone, Copy)]
pub(super) struct SqlLogic {
    pub linked: &'static Linked,
    pub stream: &'static Stream,
    pub flat: &'static Flat<'static>,
    /// It is made for the first event in Avro or Protobuf.
    pub shape: &'static OnceLock<Shape>,
}

#[cold]
fn rejection_of(Refusal { reason, detail }: Refusal) -> Rejection {
    let is_too_large = reason == Rejection::TOO_LARGE;
    let rejection =
        Rejection::new(if is_too_large { Rejection::TOO_LARGE } else { Rejection::MALFORMED });
    detail
        .into_iter()
        .fold(rejection, |rejection, detail| rejection.with_detail(detail.into_owned()))
}

impl SqlLogic {
    #[inline]
    fn parse<'a>(&self, value: &'a [u8], arena: &'a Arena) -> Result<Arguments<'a>, Rejection> {
        match Fields::of(value) {
            None => self.stream.parse(value, arena).map_err(rejection_of),
            Some(fields) => self.parse_decoded(fields, arena),
        }
    }

    fn json_of(&self, fields: Fields) -> Result<Vec<u8>, Rejection> {
        match Rules::current() < Rules::Fourth {
            true => fields.to_json(),
            false => self.shape.get_or_init(|| Shape::of_event(self.stream)).json_of(fields),
        }
    }

    /// An Avro or Protobuf record is read as the JSON that stands for it.
    #[inline(never)]
    fn parse_decoded<'a>(
        &self,
        fields: Fields,
        arena: &'a Arena,
    ) -> Result<Arguments<'a>, Rejection> {
        let parse = |fields: Fields| {
            let json = arena.keep(&self.json_of(fields)?);
            self.stream.parse(json, arena).map_err(rejection_of)
        };
        let accepts = |probe: &[u8]| Fields::of(probe).is_some_and(|probe| parse(probe).is_ok());
        fields.parse_checked(|| parse(fields), accepts)
    }

    /// A key or value that is too long to be stored has no row, and so needs no declaring.
    #[inline]
    fn add_keys(
        &self,
        (declared, tables): (&Declared, &[erased::TableSchema]),
        stored: &mut Vec<u8>,
        keys: &mut Keys,
    ) {
        let linked = self.linked;
        let mut add_rows = |table, key, writes, keys: &mut Keys| {
            let schema = &tables[usize::from(linked.table(table).id.0)];
            if schema.store_key(stored, |out| append_key(key, out)).is_some() {
                StoredKeys(keys).add(stored, true, writes);
            }
        };
        for key in declared.keys() {
            add_rows(key.table, key.key, key.writes, keys);
        }
        for &(scope, writes) in declared.scopes() {
            match scope {
                Scope::Parent(table, parent) => add_rows(table, parent, writes, keys),
                Scope::Table(table) => {
                    StoredKeys(keys).add(&table_scope(linked.table(table).id), true, writes);
                }
                Scope::Index(index) => {
                    StoredKeys(keys).add(&table_scope(linked.indexes[index]), true, writes);
                }
                Scope::Entry(index, values) => {
                    let (entries, prefix) = linked.entries_of(index, values, tables);
                    if let Some(home) = prefix.as_ref().and_then(|prefix| entries.parent_of(prefix))
                    {
                        StoredKeys(keys).add(home, true, writes);
                    }
                }
                Scope::Timer(stream, name) if fits_timer(name) => {
                    keys.timer(linked.timers::<()>(stream), name);
                }
                Scope::Timer(..) | Scope::Output(_) => {}
            }
        }
        // The program has declared every entry that it may move.
        for entries in &linked.indexes {
            StoredKeys(keys).confine(&tables[usize::from(entries.0)]);
        }
    }
}

impl StreamLogic for SqlLogic {
    fn declare(&self, _: &SourceRecord, value: &[u8], out: Declaring) -> Result<(), Rejection> {
        WORKSPACE.with_borrow_mut(|(arena, stored)| {
            arena.lend(|arena| {
                let event =
                    Arguments { is_scheduled: out.is_scheduled(), ..self.parse(value, arena)? };
                let mut declared = Declared::default();
                self.stream.declare(&self.linked.program, event, arena, &mut declared);
                let id = self
                    .stream
                    .id
                    .map(|input| &event.values[input])
                    .filter(|id| !Value::is_null(id));
                let tables = out.tables();
                out.finish(
                    id,
                    |keys| self.add_keys((&declared, tables), stored, keys),
                    |out| packed::pack(event.values, out),
                )
            })
        })
    }

    fn pack(&self, _: &SourceRecord, value: &[u8]) -> Result<Vec<u8>, Rejection> {
        let mut bytes = Vec::new();
        packed::pack(self.parse(value, &Arena::default())?.values, &mut bytes);
        Ok(bytes)
    }

    fn check(&self, value: &[u8]) -> Result<(), Rejection> {
        self.parse(value, &Arena::default()).map(drop)
    }

    fn sameness(&self, value: &[u8]) -> Option<Vec<u8>> {
        WORKSPACE.with_borrow_mut(|(arena, _)| {
            arena.reset();
            let mut bytes = b"sql:".to_vec();
            let json = match Fields::of(value) {
                Some(fields) => arena.keep(&self.json_of(fields).ok()?),
                None => value,
            };
            // The retry of an applied event may meet stricter checks.
            let arguments = json::read_unchecked(json, &self.stream.inputs, arena)?;
            packed::pack_by_value(&self.stream.inputs, arguments, arena, &mut bytes);
            Some(bytes)
        })
    }

    fn is_constant(&self, reason: &str) -> bool {
        self.stream.reason_parameter.is_none() || self.linked.constant_reasons.contains(reason)
    }

    fn runner(&self) -> Box<dyn StreamRunner> {
        Box::new(SqlRunner { logic: *self, arena: Arena::default(), stored_key: Vec::new() })
    }
}

struct SqlRunner {
    logic: SqlLogic,
    arena: Arena,
    stored_key: Vec<u8>,
}

impl StreamRunner for SqlRunner {
    fn apply(&mut self, event: PackedEvent, rows: EventRows) -> Result<Ending, Rejection> {
        self.arena.lend(|arena| self.logic.apply(event, rows, (arena, &mut self.stored_key)))
    }
}

impl SqlLogic {
    #[inline(always)]
    fn apply(
        &self,
        event: PackedEvent,
        mut rows: EventRows,
        (arena, stored_key): (&Arena, &mut Vec<u8>),
    ) -> Result<Ending, Rejection> {
        let SqlLogic { linked, stream, flat, .. } = *self;
        let values = packed::unpack(&mut arena.padded(event.bytes), arena).ok_or_else(|| {
            Rejection::new(Rejection::ENCODING_FAILED).with_detail("the event can't be unpacked")
        })?;
        let event = Arguments { values, is_scheduled: rows.transaction().is_scheduled() };
        let (loaded, page) = (LoadedRows::new(rows.keys(), arena), Default::default());
        let mut view = EngineRows { linked, arena, engine: &mut rows, stored_key, loaded, page };
        let verdict = stream.apply_by((&linked.program, Some(flat)), event, arena, &mut view);
        drop(view);
        match verdict {
            Ok(Verdict::Applied(outputs)) => {
                rows.conclude_with(|out| stream.write_outputs(outputs, out))
            }
            Ok(Verdict::Rejected(reason)) => Ok(rows.refuse(reason, None, true)),
            Err(Refusal { reason, detail }) => Ok(rows.refuse(reason, detail.as_deref(), false)),
        }
    }
}
