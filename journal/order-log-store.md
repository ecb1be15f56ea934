# One raft-log for each lane, behind a thread

**Problem.** The order log needs a store that fsyncs in order, trims from the front, and never blocks Raft. We read raft-log 0.4.6
before relying on it.

| raft-log | what we do about it (`fa0bc12`) |
| --- | --- |
| It blocks its caller when it starts a segment, reads an old record, or has 64 MB queued. | Raft only touches memory. A thread makes every call, and the server holds appends back before the queue grows. |
| With no wait for batching it fsyncs once for each request, however many are queued. | The thread gathers all that waits into one request. |
| It does not fsync on opening, so a killed process's page cache would pass for durable. | We fsync after opening. |
| It drops a tail that is short or all zeros, but refuses to open if only some sectors of the last write are zeros. After a power cut that could be two servers of three. | We cut there, and count it as a torn write. |
| A damaged length that points past the end of the file looks like a torn write. | Our lengths are written twice. |
| It refuses to open after any other damage. | We keep what comes before it, and the copy loses its identity. |
| Its thread ends at the first failed write. | Appends stop well before the disk is full. If a write fails all the same, the lane is opened again under a new Raft id. |
| All copies start a new segment at the same entry, and pay for its fsyncs together. | Each draws its own segment size. This was not measured. |

**One fsync for each lane, or one for all?** We timed an epoch's appends and fsyncs to plain files, from Python, twice each, on a
busy machine's virtual disk.

| p50, in ms | a file for each lane | one file |
| --- | --- | --- |
| 8 lanes of 16 KB | 1.0, 1.1 | 0.6, 0.6 |
| 64 lanes of 2 KB | 6.4, 6.9 | 0.5, 0.5 |

We chose a log for each lane. At 8 lanes it costs half a millisecond. raft-log holds one Raft log, so sharing would have meant an
index and a store of our own, in which one idle lane pins every segment and damage hits all lanes. At 64 lanes on three servers
the choice is wrong, and on a disk that limits operations it is so sooner: add servers, which share the lanes, or revisit this.

**Trimming is not a log entry.** A follower with a full disk would never get it, behind the records that it cannot take. The
trimmed offset travels with the heartbeats. A snapshot is made at exactly that offset: one at the commit, as is usual, would make
a wiped follower skip records that the group still keeps. That is a planted bug.
