# The new data path: its rules and interfaces

This entry fixed the design before the code, so that the scheduler, the storage and SQL could be built side by side. [hub](hub.md) has
the scheduler's measurements. What is marked *not built* is still only a design.

## The problem

An event takes 9 to 11 µs of CPU, of which Tallyway's rules take 0.04, and every size of cluster stops near 1,600,000 events/s. Two
limits lie at that rate: the largest conflict group, and the engine's thread, which waits for every step of the owners. Two rounds
of tuning gained nothing. A prototype without a planner ran the same load at 5.1 to 7.7 million events/s and under 1.8 µs. It had no
recovery, replicas, scopes, reads or strings, and this entry says how those fit.

## One epoch

| step | from, to | what happens |
| --- | --- | --- |
| keys | lane, owners | A batch is cut into *chunks* of at most 2,048 events, which are declared in parallel. Keys travel in flat arrays, one for each chunk and range. |
| loan | owners, lane | Each key gets a *cell*: its row, or its place at the hub. |
| work | lane and owners, hub | A chunk runs its events that have all their rows, and passes the others on. Owners send the shared rows that the hub lacks. |
| early return | lane, owners | The rows that the chunk has changed go back at once. |
| outcomes | hub, lane | The lane logs its receipt, and answers. |
| late return | hub, owners | The owner *settles* the epoch: it stores both returns. Epochs settle in order. |

An owner lends epoch *e* once *e* − W has settled. The *window* W is a number of the layout. The hub is a role of shard 0,
so that shard's replicas replicate it.

Chunks, ranges and W follow from the log and the layout. Threads do not: one job may take several chunks or ranges, so a light load
wakes few threads and changes no payload.

## Marks

A *mark* says how an epoch of the window uses a key. A row goes to its event's lane if:

- no event of this epoch or the W − 1 before it may write the row, and then every reader gets a copy; or
- one event may write it, no other event of this epoch uses it, and none of those earlier epochs may write it.

Otherwise it is shared. Earlier readers never matter, as they have their copies. So a busy row that is only read stays off the hub.

| where marks are kept | why not, or why |
| --- | --- |
| Beside each row, as in the prototype | An absent or cold key needs a record just for its mark. Storage would have to know the scheduler, and 82 million rows would take 650 MB more. |
| In one table for each range, whose entries leave with their epoch | Built first. It was to fit the second-level cache, but a range moves between cores. |
| **In flat lists for each range and epoch** | Chosen. It needs no row, so marking overlaps a read from disk. |

**A checkpoint empties the window.** The epoch after it is lent only once it has settled, and then no marks and no rows at the hub
remain. So a replica that has just restored is in the state of one that ran on, and a checkpoint holds nothing of the scheduler. The price is
one round trip every 10 s. Saving the marks instead would put the scheduler into a stored format for ever.

## Scopes, searches and pages

Every event with a scope runs on the hub, but for [private appends](scopes-on-the-hub.md). A parent's scope is a key of its rows' range, and every range learns of a table's. A named row
is *withheld* if the window may write it through a scope, or if its epoch has a scope over it and may write it. The hub asks for such rows as it does for look-ups.

- **The hub's look-ups** in epoch *e* are answered once *e* − 1 has settled. Answering sooner, under an overlay, would give the right rows, but
  the answer's bytes would depend on timing, and replicas would disagree. So an epoch with look-ups has a serial round trip, as with the planner.
- *Not built:* **a scope that is read, and private by the rule above,** could run in its lane, as its owner's rows cannot change meanwhile. The hub could keep what
  it has learnt of a scope while all its writers stay at the hub. A parent's loan could carry its last few rows.
- **On a ledger of one node a look-up is a call,** and no message, unless the row is cold. With several nodes that is *not built*: what the hub asks of
  others must not depend on its own memory.
- **A page** is cut by its owner once the epoch before it has settled.

## Whatever is unusual goes to the hub

Passing a private event to the hub is always right. So only the hub has slices. An owner withholds rows beyond its share of bytes, and
a chunk stops once it has produced its share. Both go by stored sizes, which every replica sees alike. The hub then borrows withheld rows as
it does look-ups.

## The hub's threads

Frames take turns: several are loaded side by side while one is applied, and the thread that ends a turn goes on with the next. Rows pass
between them in their stored form.

When a frame has to wait for its turn, the hub joins its events into groups by their rows, and gives the groups to up to four threads. Outcomes
and cells have fixed places, so that choice is each replica's own.

## Receipts

Today's digest of writes is already a sum over events, whoever ran them. It stays, and `finish` computes it. The prototype hashed only final
writes, at the owners, which would cost a receipt one more hop. A new batch version changes two things:

- **Reads were to be left out,** as they follow from the rows. That [gave a wrong answer](results.md#receipts), so they stay.
- **Outcomes are summed as frames,** each seeded by its position, and not chained as JSON. So chunks hash in parallel, and a result need not be rendered until it is fetched.

An older batch gets its old digest. If that differs, and the batch has a read that either scheduler could have deferred, only `Digest::names` is
compared. Which reads the hub defers follows from the log, the layout and `Limits`.

## Running a batch while it commits

*Not built.* Only a committed epoch settles. So undoing a batch that lost to a rival means dropping the marks, frames and hub cells of its epoch and the
later ones, and no stored row. A payload's name gains a digest of the batches that it assumes. Declaring early comes first, since it needs none of this.

## The interfaces

Rows cross all three in the stored form of today, so no answer and no file changes by them.

### Frames, in `api`

```rust
/// One stream's logic. Rust's event types and SQL's procedures both implement it.
pub trait StreamLogic: Send + Sync {
    /// Parses one record, and appends its id, its keys with their access, and its packed form.
    fn declare(&self, record: &SourceRecord, value: &[u8], out: &mut Declared) -> Result<(), Rejection>;
    /// Room for parsed events, which stays on its thread.
    fn runner(&self) -> Box<dyn StreamRunner>;
}

pub trait StreamRunner {
    fn prepare(&mut self, packed: &[u8]) -> Result<PreparedEvent, Rejection>;
    /// `rows` gives the event's declared keys by their place, and its scopes by key.
    fn apply(&mut self, event: PreparedEvent, rows: &mut EventRows, outcome: &mut Vec<u8>) -> Result<(), Rejection>;
    fn clear(&mut self);
}

impl Frame {
    /// Unpacks the events, and decodes each row into its numbered slot. This is not serial.
    pub fn prepare(&mut self, events: &PackedEvents, slots_of_keys: &[Slot], cells: &Cells, times: EpochTimes);
    /// Fills a slot from an earlier frame.
    pub fn carry(&mut self, slot: Slot, row: DecodedRow);
    /// Runs events in order, until all have run, `room_bytes` are used, or one misses a look-up.
    pub fn apply(&mut self, look_ups: &dyn LookUps, room_bytes: usize, guard: &dyn Guard) -> Progress;
    /// Encodes and hashes what has run, and appends the outcomes and each slot's last write. This is not serial.
    pub fn finish(&mut self, outcomes: &mut Outcomes, returned: &mut Cells) -> Digest;
}
```

An abort or a miss truncates the frame's writes. Timers, `once_per_id` and the upkeep of indexes wrap `StreamRunner::apply`, once for both
languages. A cell carries its deadline, and the frame treats an expired row as absent.

### Ranges, between the engine and the storage

```rust
/// The rows of some slots. One job at a time owns it, and it does no I/O.
pub trait RangeRows: Send {
    /// Finds one table's keys, in bursts with prefetching. Cold ones are added to `fetch`.
    fn find(&mut self, table: TableId, keys: &KeyColumn, found: &mut Vec<RowHandle>, fetch: &mut Fetch);
    fn fill(&mut self, fetched: Fetched);
    /// Appends the rows as they are stored now.
    fn read(&self, table: TableId, rows: &[RowHandle], out: &mut Cells);
    /// Stores an epoch's final writes, among which are deletions.
    fn write(&mut self, epoch: Epoch, table: TableId, rows: &[RowHandle], cells: &Cells);
    /// Ends the handles of this epoch and all before it.
    fn release(&mut self, epoch: Epoch);
    /// Appends a span's rows, or says what must be fetched first.
    fn scan(&self, span: &Span, out: &mut KeyedCells) -> Result<(), Fetch>;
    /// All writes since the last call. The window is empty when it is called.
    fn save(&mut self, epoch: Epoch) -> SavedChanges;
}
```

A handle stays valid until its epoch is released, even if its table grows, so storing needs no second look-up. An absent key has one too.
Whether a table is resident, inserted or cached never shows in what these return.

### Saved changes, between the storage and the checkpoints

```rust
pub struct SavedChanges { pub slots: Range<u16>, pub tables: Vec<TableChanges> }

pub struct TableChanges {
    pub table: TableId,
    /// The wrapping sum of a hash of each write: its epoch, key, row and deadline. Replicas compare this.
    pub write_sum: u64,
    /// Blocks of keys, rows and deadlines, in no order. A block has one slot, and a later one overrides an earlier.
    pub blocks: Box<dyn Iterator<Item = Bytes> + Send>,
}
```

The sum is over writes, and not over the rows that remain, because a blind write to a cold row does not know what it replaced. It does not
depend on the blocks' order, so replicas with different memory agree, and only the one that uploads builds a file. A block has one slot so that a resize can split a file without parsing it.

## The order of building

1. `Frame`, under the old executor, with identical receipts on the simulator's seeds.
2. `RangeRows` over today's generations, and then the new tables behind it.
3. Marks, chunks and the hub, as a state machine beside the planner. The simulators run both.
4. Scopes, slices and the guard on the hub. Then both are timed, and one is deleted.
