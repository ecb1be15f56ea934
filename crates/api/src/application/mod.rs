//! An application: a name, a version, tables and streams, checked once when it is built.

mod builder;
mod sql;
mod trial;

use std::sync::Arc;

use xxhash_rust::xxh3::xxh3_64;

pub use self::builder::{ApplicationBuilder, BuildError, UncaughtOverflow};
pub use self::sql::{SqlCompiler, SqlLineage, SqlSource};
use crate::erased::{
    Declaration, Effects, EventPayload, Generator, IndexSchema, LookUps, Metadata, Outcome,
    OutputSchema, StreamId, StreamSchema, TableId, TableSchema,
};
use crate::{SourceRecord, Table};

/// Everything that the engine needs to run a ledger.
#[derive(Clone)]
pub struct Application {
    name: String,
    version: u32,
    tables: Vec<TableSchema>,
    streams: Vec<StreamSchema>,
    outputs: Vec<OutputSchema>,
    has_timers: bool,
    sql: Option<(Arc<SqlSource>, SqlCompiler)>,
    earlier: Option<Arc<Application>>,
    /// This version as release 0.2.0 ran it, if that kept partial entries in one of its indexes.
    with_partial_entries: Option<Arc<Application>>,
    has_partial_entries: bool,
}

impl Application {
    /// The application's name.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// The application's version.
    pub fn version(&self) -> u32 {
        self.version
    }

    /// This version and those that it [upgrades](ApplicationBuilder::upgrades), newest first.
    pub fn versions(self: &Arc<Self>) -> impl Iterator<Item = &Arc<Application>> {
        std::iter::successors(Some(self), |version| version.earlier.as_ref())
    }

    /// The version that this one [upgrades](ApplicationBuilder::upgrades).
    pub fn earlier(&self) -> Option<&Application> {
        self.earlier.as_deref()
    }

    /// A hash of the name, the version, the streams, the outputs, the indexes, and the tables with their columns,
    /// lifetimes, placements and orders. It also covers any [SQL](Self::sql).
    pub fn fingerprint(&self) -> u64 {
        let tables = Vec::from_iter(self.tables.iter().map(|it| {
            (it.name(), it.key_columns().len(), it.columns(), it.lifetime(), &it.placement)
        }));
        let streams = Vec::from_iter(self.streams.iter().map(|it| (&it.name, it.partitions)));
        let definition = postcard::to_stdvec(&(&self.name, self.version, tables, streams));
        let mut definition = definition.expect("names and numbers can be serialized");
        for table in &self.tables {
            definition
                .extend(table.parent_columns().iter().flat_map(|&it| [table.id().0, it as u8]));
        }
        for output in &self.outputs {
            definition.extend(postcard::to_stdvec(output).expect("it is a name and a number"));
        }
        for index in self.tables.iter().filter_map(TableSchema::index) {
            definition.extend(postcard::to_stdvec(&index.definition).expect("it is numbers"));
        }
        definition.extend(self.sql().iter().flat_map(|source| source.text.bytes()));
        xxh3_64(&definition)
    }

    /// A hash of how each column is stored, which the [fingerprint](Self::fingerprint) leaves out.
    pub fn stored_forms(&self) -> u64 {
        let details = Vec::from_iter(self.tables.iter().map(TableSchema::form_details));
        if self.has_partial_entries || details.iter().all(Vec::is_empty) {
            return self.partial_forms();
        }
        xxh3_64(&postcard::to_stdvec(&(self.partial_forms(), details)).expect("they are bytes"))
    }

    /// That hash as release 0.2.0 computed it, without the lengths of some arrays.
    pub fn partial_forms(&self) -> u64 {
        let forms = Vec::from_iter(self.tables.iter().map(TableSchema::partial_forms));
        xxh3_64(&postcard::to_stdvec(&forms).expect("names and numbers can be serialized"))
    }

    /// Whether it stores its rows and entries as a ledger does that has recorded this hash.
    pub fn has_forms(&self, recorded: u64) -> bool {
        recorded == self.stored_forms()
            || self.with_partial_entries.is_none() && recorded == self.partial_forms()
    }

    /// This version for a ledger whose indexes have yet to be rebuilt, if release 0.2.0 left rows out of
    /// any. It is needed to replay that ledger's events.
    pub fn with_partial_entries(&self) -> Option<&Arc<Application>> {
        self.with_partial_entries.as_ref()
    }

    /// Whether it is [such a version](Self::with_partial_entries).
    pub fn has_partial_entries(&self) -> bool {
        self.has_partial_entries
    }

    /// The indexes that must be rebuilt before this version takes over from such a one.
    pub fn indexes_to_rebuild(&self) -> Vec<TableId> {
        let was_partial =
            |table: &&TableSchema| table.index().is_some_and(IndexSchema::had_partial_entries);
        self.tables.iter().filter(was_partial).map(TableSchema::id).collect()
    }

    /// Overrules [`Table::unchecked`].
    pub(crate) fn read_back_everything(&mut self) {
        self.tables.iter_mut().for_each(|table| table.reads_back = true);
    }

    fn keeping_partial_entries(&self) -> Application {
        let mut partial = Application { has_partial_entries: true, ..self.clone() };
        partial.tables.iter_mut().for_each(IndexSchema::keep_partial_entries);
        partial
    }

    /// The tables whose rows [expire](Table::expires_after).
    pub fn expiring_tables(&self) -> impl Iterator<Item = TableId> {
        self.tables.iter().filter(|table| table.lifetime().is_some()).map(TableSchema::id)
    }

    /// Whether any stream has [timers](ApplicationBuilder::timers).
    #[inline]
    pub fn has_timers(&self) -> bool {
        self.has_timers
    }

    /// The tables that hold them.
    pub fn timer_tables(&self) -> impl Iterator<Item = TableId> {
        self.tables.iter().filter(|table| table.timers.is_some()).map(TableSchema::id)
    }

    /// The stream that a timer's event belongs to, if this is a timer's stored key.
    pub fn stream_of_timer(&self, key: &[u8]) -> Option<StreamId> {
        Some(self.tables.get(usize::from(*key.first()?))?.timers.as_ref()?.stream)
    }

    /// The tables that are no index. Only those are loaded, exported and shown.
    pub fn primary_tables(&self) -> impl Iterator<Item = &TableSchema> + Clone {
        self.tables.iter().filter(|table| table.index().is_none())
    }

    /// The table whose rows `index` finds, if that is an index.
    pub fn table_of_index(&self, index: &TableSchema) -> Option<&TableSchema> {
        self.tables.get(usize::from(index.index()?.table().0))
    }

    /// The scopes that hold the entries under a stored key's parent, and their rows. `None` unless the key
    /// is an index's.
    pub fn scopes_of_entries(&self, key: &[u8]) -> Option<[Vec<u8>; 2]> {
        let index = self.tables.get(usize::from(*key.first()?))?;
        let (table, parent) = (self.table_of_index(index)?, index.parent_of(key)?);
        Some([parent.into(), index.scope_of_rows(table, parent)])
    }

    /// The tables and the indexes, by [`TableId`].
    #[inline]
    pub fn tables(&self) -> &[TableSchema] {
        &self.tables
    }

    /// The streams, indexed by [`StreamId`].
    #[inline]
    pub fn streams(&self) -> &[StreamSchema] {
        &self.streams
    }

    /// The outputs, in the order in which they were added.
    pub fn outputs(&self) -> &[OutputSchema] {
        &self.outputs
    }

    /// The table with this name.
    pub fn table_named(&self, name: &str) -> Option<&TableSchema> {
        self.primary_tables().find(|table| table.name() == name)
    }

    /// The table of a stored key, if the application [places](Table::placed_by) its rows.
    #[inline]
    pub fn placed_table_of(&self, key: &[u8]) -> Option<&TableSchema> {
        self.tables.get(usize::from(*key.first()?)).filter(|table| table.is_placed())
    }

    /// Lets one of the tables start from a `TABLE.recipe` file, which `generator` turns into rows.
    #[must_use]
    pub fn generating<K, R>(mut self, table: Table<K, R>, generator: Generator) -> Self {
        let schema = self.tables.iter_mut().find(|schema| schema.name() == table.name());
        schema.expect("only the application's own tables are generated").generator =
            Some(generator);
        self
    }

    /// The stream with this name.
    pub fn stream_named(&self, name: &str) -> Option<StreamId> {
        let index = self.streams.iter().position(|stream| stream.name == name)?;
        u16::try_from(index).ok().map(StreamId)
    }

    /// Parses an event of one of [`streams`](Self::streams), and replaces `out` with its keys.
    ///
    /// No event makes this fail: a bad one, or a panic, leaves a [`Declaration::rejection`].
    pub fn declare(&self, stream: StreamId, event: EventPayload<'_>, out: &mut Declaration) {
        self.declare_record(stream, (Metadata::NONE, event), out);
    }

    /// As [`declare`](Self::declare), for a record with metadata. Returns whether the event looked
    /// at any of that.
    #[inline]
    pub fn declare_record(
        &self,
        stream: StreamId,
        (metadata, event): (Metadata<'_>, EventPayload<'_>),
        out: &mut Declaration,
    ) -> bool {
        let record = SourceRecord::new(metadata);
        let (stream, rules) = (&self.streams[usize::from(stream.0)], out.rules);
        rules.govern(|| stream.declare(&self.tables, (&record, event), out));
        record.seen().is_some()
    }

    /// Runs a [`Declaration::packed`] event, and replaces `out` with what it did.
    ///
    /// `row(i)` is the row of the `i`th of the event's `keys` declared keys, or `None` if absent.
    /// No event makes this fail: whatever goes wrong becomes a rejection without writes.
    pub fn apply<'r>(
        &self,
        stream: StreamId,
        packed: &[u8],
        keys: usize,
        row: &dyn Fn(usize) -> Option<&'r [u8]>,
        out: &mut Effects,
    ) {
        self.apply_in_scopes(stream, (packed, keys), row, None, out);
    }

    /// As [`apply`](Self::apply), with the rows in the event's scopes. Without those, its scopes are empty.
    pub fn apply_in_scopes<'r>(
        &self,
        stream: StreamId,
        event: (&[u8], usize),
        row: &dyn Fn(usize) -> Option<&'r [u8]>,
        look_ups: Option<&dyn LookUps>,
        out: &mut Effects,
    ) {
        out.apply(
            (&self.tables, stream, &self.streams[usize::from(stream.0)]),
            event,
            row,
            look_ups,
        );
    }

    /// As [`apply`](Self::apply), for an event that the engine rejects without calling the
    /// application. The only row that it reads or writes is that of its id's outcome.
    pub fn reject<'r>(
        &self,
        stream: StreamId,
        packed: &[u8],
        rejection: Outcome,
        row: &dyn Fn(usize) -> Option<&'r [u8]>,
        out: &mut Effects,
    ) {
        out.reject(&self.streams[usize::from(stream.0)], packed, rejection, row);
    }

    /// Whether a declared key stands for a whole table or parent.
    #[inline]
    pub fn is_scope(&self, key: &[u8]) -> bool {
        let table = key.first().and_then(|&id| self.tables.get(usize::from(id)));
        table.is_some_and(|table| table.is_scope(key))
    }

    /// The bytes that a stored key shares with all others under its parent, if its table is ordered.
    #[inline]
    pub fn parent_of<'k>(&self, key: &'k [u8]) -> Option<&'k [u8]> {
        self.tables.get(usize::from(*key.first()?))?.parent_of(key)
    }

    /// Whether a stored key is that of an id's outcome.
    pub fn is_outcome(&self, key: &[u8]) -> bool {
        key.first()
            .and_then(|&id| self.tables.get(usize::from(id)))
            .is_some_and(|it| it.is_system && it.timers.is_none() && it.index().is_none())
    }
}
