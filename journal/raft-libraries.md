# The Raft libraries stay pinned, and we work around two of their bugs

**Problem.** We pin openraft 0.10.2 and raft-log 0.4.6, with chunked-wal 0.2.3. Their repositories have later fixes. Two of those apply to us, and both begin
as figure 8 of the Raft paper does: a copy has an uncommitted tail of term 3, and the leader of term 4 replaces it with entries of term 2.

| bug | what we saw, in `store/replaced_tail_tests.rs` |
| --- | --- |
| raft-log evicts cached entries by log id, and cannot read its open segment from disk. If the tail had ended a segment, its replacements are evicted at once. | The copy fails to open with `Chunk not found`, so the server exits at every start. A running server fails in the same way when it reads back a record more than 8 MiB old. |
| openraft installs a snapshot over a shorter tail of a later term without truncating it. raft-log keeps that tail's id as its end. | The next append is refused. On opening, the copy counts as damaged, is set aside and loses its identity. |

**Options.**

| option | verdict |
| --- | --- |
| Upgrade. | The registry's newest versions are the pinned ones. raft-log's fix is tagged 0.4.7, and openraft's is in no release. |
| Depend on the repositories. | openraft's main branch changes the entry and snapshot types, which are our format on disk. |
| End the segment after each truncation. | It takes reopening the log, which reads all of it, in the middle of a failover. Folders that are already struck would stay shut. |
| **Give raft-log's cache room for one segment.** | Eviction is oldest first, so it never reaches the open segment. The cache held the open segment anyway, so a lane keeps 12 MiB on average where it kept about 9, and 16 at most as before. |
| **Truncate after a purge that leaves the end behind.** | One function serves both the running store and its opening, so a crash between the snapshot and the purge is covered, as is a folder that an earlier release left. |

**Wrong guesses.** A cache of `segment_bytes` looked sufficient. But raft-log also evicts beyond 100,000 entries, and a segment that was left open can be larger than
the next start's. Truncating in `Store::purge` alone misses a server that stops between the snapshot and the purge, and that window is an fsync long.

## Every later fix

We read the fixes up to openraft `60979c5d9`, raft-log 0.4.10 and chunked-wal 0.2.5. Apart from the first two, the verdicts come from reading.

| fix | verdict |
| --- | --- |
| raft-log `6e84d2f`: evict by segment | **Worked around.** |
| openraft `da57e448e`: truncate a shorter tail of a later term | **Worked around.** openraft's own list of ids and its membership go by index, and come out right. A debug build would trip an assertion there. |
| openraft `6185951eb`: reconcile the log with the snapshot at startup | Votes, truncations and snapshots share one ordered log, so a snapshot is never durable before them. Opening purges up to the snapshot. |
| openraft `891475533`, `65a496296`: the vote and the log read at startup may not be durable | Opening fsyncs the log before anything reads it. An id that [outlives its process](order-log-proofs.md) takes its vote from its note, and waking waits until that is on disk. |
| openraft `896affedf`, `20f0c3c39`: entries that do not follow `prev_log_id` | `RaftMessage::is_well_formed` refuses them, and our reader returns a run from the start or nothing. |
| openraft `729b48758`: a late build replaces a newer snapshot | `Store::save_snapshot` keeps the later one, under one lock. |
| openraft `184a90254`: a conflicting snapshot truncates the committed membership | Only a debug assertion fails. The snapshot covers what is truncated. |
| openraft `e99529bfe`: a former leader campaigns at its restart | It takes a committed vote, and a store gives every vote back as uncommitted. So a former leader starts as a follower, and our keeper asks for pre-votes. |
| openraft `8ca365747`, `bae03a47e`: replication spins without progress | It takes a transport that ends its answers early or delivers part of a request. Ours reports an error. |
| openraft `33e945524`: a success does not end a back-off | It costs a returning follower one back-off, which we cap at 100 ms. |
| openraft `cce681fdb`: work that became ready waits for the next event | A delay of one tick at most, under 200 ms, and only on a lane with no other traffic. |
| openraft `9241ffe1f`: `initialize` misses a write error | We never call it. A failed write closes the store, which retires the copy. |
| openraft `82dcc0736`, `3b19c6367`, `8be153a1f`, `254be919a`, `22f7100d0`: overflows | Indexes and terms are checked to be under 2^62, and our limits and waits are small. |
| openraft `bc199c59b`: an empty membership is its own quorum | We do not call `is_quorum`. Our own checks of a membership must each refuse an empty one. |
| openraft `5d63eed15`: `yield_now` may not yield | Our runtime has several threads, and heartbeats have their own. |
| openraft `1744623e3`, `ec9949269`, `6947f28a2`, `07d145148`, `49d487a45` | Statistics, formats, timestamps, chunked snapshots and a simulator that we do not use. |
| raft-log `e90d793`, `786e59e`: evicting a whole segment in one append stalls it | A full cache now evicts about one entry for each that it takes. |
| raft-log `9d5f681`: require codeq 0.6.3 | We lock that version. |
| chunked-wal `f3d66f4`: a record that fails to encode leaves bytes behind | Only `Command::Evicted` fails to encode, and it is never appended. |

When fixed versions are published, delete the cache's sizing in `files::open_wal` and the truncation in `files::purge`. The tests stay.
