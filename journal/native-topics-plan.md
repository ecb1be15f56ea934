# How native topics join the lanes

**The problem.** Through an outside Kafka no run on separate machines held a p99 of 150 ms, and posted events on the same machines held 102. So a ledger without `[kafka]` is to serve
its own topics. Three parts need nothing of the engine, and exist: [the protocol](kafka-server.md), [the producers' table](producer-sequences.md) and [the store of records](topic-segments.md).
This entry specifies the rest. It comes from reading the engine. **None of it has been run.** `crates/kafka-server/tests/memory_ledger` shows the three parts joined without an engine.

The goal is one implementation of the trait `Ledger`, in `crates/kafka-server/src/ledger.rs`. Its comments are the contract.

| method | comes from |
| --- | --- |
| `produce` | a new intake: [the path of a batch](#the-path-of-a-batch) |
| `epoch` | the replica's newest done epoch |
| `new_producer` | a request that lane 0 orders: [producer ids](#producer-ids) |
| `extent`, `grown`, `read`, `first_since` | a `TopicLog` for each partition of this shard's lanes, behind one lock each, outside the engine's thread |
| `end` | an empty read that the partition's lane orders, answered with the lane's count once that epoch is final. Calls that wait for one lane share one read |
| `read_group`, `write_group`, `groups` | reads and transactions on [a system table](#groups) |
| `cluster` | the configuration, and the mesh's view of who is alive: [metadata](#metadata-and-failover) |

## The path of a batch

1. **The gateway** sends the batch, with a ticket, to every replica of `layout.lane_of(partition)`, as it does a posted request. It keeps one queue for each producer and partition, until each batch has a final verdict.
2. **Each replica queues it,** in arrival order for each gateway. A full queue drops it and says that the lane is busy, and the gateway sends it again later. Nothing is ever refused to the client for overload.
3. **The leading replica cuts** whole produced batches into the lane's batch, in queue order. It counts `stamp.count` against `batch_events`, and the size against `batch_bytes`. One that exceeds either goes alone. It judges nothing.
4. **Every replica judges** each produced batch as its lane reads it back, by `Sequences::admit`, with the batch's epoch and its lane's bounded time. Only `Taken` batches are declared. It then drops its queued copy, by the ticket.
5. **The verdict leaves** when it is final, from every replica that has the ticket, and the gateway takes the first.
6. **The records are shown** at that same moment, and their results after the receipt.

We had meant the leading replica to number records at the cut. It would then need a table ahead of the log, and a way back whenever a sibling's batch wins. Judging as the log is read needs neither, and costs only the bytes of a repeat.

### In the engine's seams

The trait `Intake` and the split of the log into `Order`, `Sources` and `Sink` were written at the same time as this. We read their draft, and the three parts fit it unchanged.

| seam | what goes there |
| --- | --- |
| `Intake::cut`, `give_up_under_way` | Step 3. A batch stays queued until it is ordered, and is only marked as under way. It obeys `Turn::takes_sources`, since its results wait for room too. |
| `Intake::handle_ordered` | Step 4. It is the only place that may change the lane's state, so the intake owns the tables. It returns nothing today, and its verdicts must reach the batch's `first_results` and the declare job. |
| `Intake::advance`, `is_neglected` | Step 5, and a sibling's taking over. |
| `Sources` | None, as in the embedded ledger. |
| `Sink::publish`, `completed` | Appending to the `TopicLog`s, and adopting catalogs. Source records need one more command to the sink, as they are final before their results. |
| output partitions | `PartitionId` stands in for `(output, index)`, and should become it, with a source as one more output. Its two numbers are in stored formats. |

### The section

It takes the next free tag in `protocol/src/batch/sections.rs`, so the batch's version stays. Its events follow those of the runs, in the section's order.

```text
section = count | entry*
entry   = partition | ticket | Stamp::encode | newest timestamp (8 bytes) | length | the producer's batch, as it was sent
```

The batch stays compressed in the mesh, the log and the segments. `protocol` cannot import `kafka`, which needs tokio. So either move `kafka/src/batch` into a crate above `engine`, or give `Setup` a decoder, as it has a spill.
The first is simpler, and that folder has no I/O. The declare job reads records with `Batch::read`, straight into what `Record::read` gives today. The listener has already read every one, so a failure there is `Stop::Corrupt`.
A batch expands to at most 16 MiB and 200,000 records, which `Settings::batch` can lower. Put the expanded size into the entry too, if the cutter is to bound an epoch's memory by it; `Produced::check` has it in its budget.
`check_runs` must cover the section. The receipt's digest must cover each verdict, so that a build with other rules or limits is caught. For the same reason `SequenceLimits` belongs in `protocol/src/limits.rs`.

### When a verdict is final

A lane other than 0 can log batches beyond a configuration's end, and [dealing](changing-lanes.md) drops those. So a verdict of epoch *e* is final once both hold:

- this replica has read the batch back from the log, and it counts;
- it knows, for every epoch before *e*, that it did not end a configuration: it has each of their plans, or it holds lane 0. That is `is_certain` in `engine/src/groups.rs`.

It does not wait for the epoch to run, or for its receipt. A batch beyond the end waits for the next configuration's replicas. If the lanes are the same they judge it again, alike; if not, it never happened, and the gateway's resend is new.
So the gateway must outlive a state sync, as `Input::Post { is_new: false }` allows today. After a start, no verdict leaves before the witnesses have been checked.
**All verdicts wait,** since a `Repeat` can name the offset of a batch that is not final yet.

### The gateway's resends

- After a silence it asks, and resends a queue from its oldest batch, in order.
- A `Gap` goes to the client only if no earlier batch of that queue was unresolved when this copy was sent, or if an earlier one has gone to the client as a `Gap` or `Crowded`. Otherwise the mesh lost the earlier one, so it resends.
- A copy can be logged after its refusal went out, and be taken then. For an idempotent client that is harmless, as it retries. To rule it out, a replica remembers the tickets that it has judged for a minute, and queues no second copy.
- A replica drops a queued copy after a minute of lane time. That is far under the 15 minutes after which its producer can be forgotten, and sequence 0 taken again.
- It never gives up by itself. It answers `Unavailable` only when the node stops.

## Numbering

A source partition's offsets are `Sequences::next_offset`. `SourceState.results` stays equal to it, so an event and its result share an offset, and `offset` in a result is that too. `position` gets the history as its leader epoch, and no trail.
`PartitionId.topic` must never be reused. Derive it from the stream's id and the kind of output. `<stream>.posted` keeps one partition for each lane that has ever existed.

Each final `Taken` batch becomes a `TopicBatch` of its source, copied out of the log's record so that it does not pin that. Each `Results` becomes one `TopicBatch` of its output, by `BatchWriter::finish_at`, uncompressed.
Two things must then be the same on every replica. Results must be cut alike: today's cut at `results_bytes` is, but `digest_results` allows otherwise, so check it. And the timestamp must come from the log: lane 0's calendar time,
or until that exists, the leading replica's clock in this section. Consumers find results by that time. `leading_replica` shows that a header may hold such a thing.

## Producer ids

Lane 0 orders a request for an id as it does a proposal. The id is `ProducerId { birth: that epoch, serial: (history % 512) << 16 | its place among the batch's requests }`, so a batch holds at most 65,536 requests. It is answered when that epoch is final.
The history keeps ids apart when epochs are used again. Another lane may still have an *earlier* epoch open, but not once this one is done, so answer at `done`, as proposals are.

## Checkpoints

- Tables live beside `LaneState`, in the lane, since that is cloned for every batch. When the plan of epoch *e* comes: if it is a checkpoint, take `as_of(e)`; either way call `settle(e)`. Call `expire` at every batch, or at none.
- A part gains one file: for each partition, `Sequences::encode` and the `Catalog::encode` of each of its topics. The tables are in the part's digest. The catalogs are not, since another Zstandard may give other bytes. Compare their offsets.
- The checkpointer takes `TopicLog::unsaved(e)` once *e* is released, calls `Shelf::save`, and only then writes the part. Once the checkpoint is complete, every replica `adopt`s the catalogs of the part that won, and then `shrink_to`s its budget.
  It must not save the next checkpoint before that. A node whose unsaved records outgrow the budget sends `Input::Backlog`.
- **Dealing** needs no copy. The manifest names the parts of its epoch, and a new lane reads those of the old lanes that had its partitions. Keep those files until the next checkpoint is complete.
- A partition's table is about 50 bytes for each producer, so 16,384 producers on all 64 partitions are 50 MB a checkpoint. If that shows, write only the tables that changed.

## Retention

About hourly, the node that collects garbage for shard 0 calls `find_cut`. `needed` is the oldest kept checkpoint, or the oldest whose posted results a remembered key may want. It proposes the cut through lane 0, whose checkpoint state keeps it.
At the next checkpoint each sequencer `trim`s before it saves. `delete_before` follows once every kept or pinned checkpoint has that cut. It also removes the segments of parts that lost.
`results_around` and the results files can go once a publisher to an outside Kafka reads the shelf too. `Patrol` and the spares do not know segments yet.

## Restore, and an accepted loss

A restart or a state sync reads tables and catalogs from the checkpoint, and replays. `TopicLog::append` ignores what it has. A node that is replaying says that it is not up.

After an accepted loss, or a start from a backup, offsets are used again. The first checkpoint afterwards raises `history`, and records each partition's end in `earlier_ends`. Consumers are then fenced, and told where their history ended.
A producer whose acknowledged batch was lost meets a gap, and after 30 s gets `OUT_OF_ORDER_SEQUENCE_NUMBER`. Groups' offsets went back with the tables. Segments of the lost epochs are in no catalog, and go with retention.

Kafka is a witness of old log disks today, and here it is gone. An acknowledgement leaves before its epoch is done, so `last-read` must cover it, as it covers posted answers. That file trails by 10 ms, and by a second after a power cut.

## Moving from an outside Kafka

It is a reconfiguration, like the replacement of a topic.

1. Stop the producers, or take away their right to write. Wait until every source is read to its end, and every result is published. The command checks both, and refuses otherwise.
2. It reads the offsets of the groups that the operator names, and proposes a configuration without `[kafka]`.
3. That configuration's checkpoint gives each partition `Sequences::inherited(results, epoch)`, and empty catalogs that start at `results`. Kafka's producer ids are small, so their birth is 0, and they can resume.
4. Point the clients at the nodes, and restart them, since the cluster's id and the leader epochs are others.

Numbering goes on from the *count of results,* and not from Kafka's offsets, which have gaps for transaction markers. So `offset` in results can step back once. Where the two differ, start the partition at the larger, and say so.
Groups' offsets on `.results` carry over only where no foreign record shifted them. Older records stay in Kafka.

## Metadata and failover

- A partition's replicas are those of its lane's sequencer. Rotate their order by the partition's number, so that both carry clients. That is only advice: produce works at any node, and fetch at any replica.
- `is_up` is true while the mesh has heard from that node within a few hundred ms, and it says that it is ready. It turns false *before* a planned stop, and the node serves on for a few seconds.
- A node that is cut off from the ledger must close its listener's connections. Otherwise its clients wait for their own timeouts, and its metadata names only itself. Cancel `serve`'s token, and serve again later.
- `Node.number` must stay with an address across resizes, as clients cache ids.
- A node that has lost a partition in a resize answers `None` to `extent`, and so sends consumers to the metadata. To make that free, keep its `TopicLog` for a minute.

## Groups

One system table, with rows that expire after seven days without a write.

| key | row |
| --- | --- |
| group | `Membership`, and the topics for which it has offsets |
| group, topic | each partition's `Committed` |

Both are placed by the group. `write_group` is one transaction of a system stream: it compares the generation, and writes. It gives no result record. It goes through the posted intake with a key of its own, so a late copy cannot undo a later commit.
Have it rewrite all of the group's rows once a day, so that none expires alone. `read_group` is two ordered reads. `groups` needs a scan by prefix, or until then a row that lists the names. Bound the groups at about 10,000, as a reader's token can make them.
A row must fit `transaction_bytes`: a member takes up to 420 bytes, and a note up to 4 KiB for each partition. Exports and `verify` must leave the table out.

## The steps, in order

Each ends in something that runs. Those up to 5 give `serve --kafka-listen` on the embedded ledger.

| | step | files |
| --- | --- | --- |
| 1 | Batches can be read in the engine. | `kafka/src/batch`, to a new crate; `ARCHITECTURE.md` |
| 2 | The section, its messages, and judging. | `protocol/src/batch/sections.rs`, `message`, `limits.rs`; `engine/src/io.rs`, `sequencer/{lane,batches,declare,answer}.rs`, and a new `sequencer/intake/produced.rs` |
| 3 | Finality, the gateway's queues, ids and `end`. The simulator gets producers, and planted bugs: a verdict at the Raft commit, a forgotten sequence, an offset shown early. | `engine/src/groups.rs`, `replica/`; `tools/simulator` |
| 4 | Tables and catalogs in parts; restore; dealing. Raise the ledger's format. | `engine/src/{part,saving,setup}.rs`; `protocol/src/{checkpoint,dealing}.rs`; `checkpoints/src/{part,garbage,lib}.rs`; `runtime/src/checkpoint` |
| 5 | `impl Ledger`, a sink that appends to `TopicLog`s, and the listener on a runtime of its own, with its share of memory. Topics' partition counts need a home in the identity. | new `runtime/src/topics/`; `runtime/src/{log/mod,memory}.rs`; `server/src`; `config`; `ledgerline`'s `serve` |
| 6 | The groups' table. | `api/src/erased`; `engine/src/posted`; `tables`; `runtime/src/topics/` |
| 7 | Clusters: `kafka` under `[[nodes]]`, liveness, `local up --brokers 0`. Refuse an open port beyond loopback, as for HTTP. | `config`; `runtime/src/{log/cluster.rs,node}`; `tools/local`; `scripts/machines.sh` |
| 8 | Tokens limited to streams, on both ports. `Grant` moves to `config`. | `config/src/security.rs`; `server/src/http/access.rs` |
| 9 | Retention, histories, the patrol of segments, metrics, `status` and `doctor`. | `runtime/src/checkpoint/compaction.rs`; `checkpoints/src/{losses,patrol}.rs`; `runtime/src/{metrics,status}` |
| 10 | `bench`, `verify`, `chaos` and the cluster simulator; the move from Kafka; the docs. `bench`'s client can produce and fetch already; its checks of brokers and topics need a way round. | `tools/{trials,cluster-simulator}`; `runtime/src/reconfiguration.rs`; `docs/` |
