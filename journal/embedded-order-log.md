# The embedded order log: telling a torn write from damage

**Problem.** After a power cut the end of the log may be half written, and must be dropped. If a disk
damages an acknowledged batch, dropping it would silently undo results. Both look like a bad checksum.
This choice was reasoned, not measured.

| option | why not, or why |
| --- | --- |
| RocksDB's write-ahead log, as the design first said | The tables are a disposable copy that changes only by ingesting checkpoints. The log would make them precious, and every event would be written twice. |
| Stop at the first bad frame | Damage in the middle loses everything after it, without a word. |
| Refuse if any good frame follows a bad one | One fsync covers several frames, and a power cut may keep a later one and not an earlier. A healthy ledger would be refused. |
| **Each header says how much of the file was synced when it was written** | A bad frame is damage exactly if a later header calls it synced. |

The last batch has no later header, so a 32-byte *seal* is written after each fsync and overwritten by
the next frame. It is not synced itself. If a power cut takes the seal *and* the disk then damages that
last group, it passes for a torn write; so does a file that somebody truncates.

**Wrong guess.** The first format had no segment label, only checksums salted with the ledger's id.
Another ledger's segment then failed at its first frame with no witness, and would have been truncated
as a torn write. A segment now gets its name only after its label is synced.

**A failed fsync** may leave pages marked clean that never reached the disk, and a second fsync then
succeeds. So the file is cut back to its synced length, and the process stops; only "no space" is tried
again, by writing the batches anew. At a start, whatever no header calls synced is rewritten and synced
before it is replayed.

**Checked.** Tests flip every byte, tear appends at random, kill the process under load, and limit its
file size. By hand, at 5a4e5a2 and 12f2cd7: a 400 MiB tmpfs was filled under load and results resumed when
it had room; with `strace -e inject=fdatasync:error=EIO` the event got 504, the process exited, and a
restart did not have the event. No test cuts real power.

## Revisited: a Raft group of one

The log servers have a store of their own, so this log is a second one, of 610 lines. We tried a log server inside the embedded process, reached
through the cluster's client over the loopback interface (31d3ac5). Both ran in turn from one binary, on one AMD EPYC VM with 32 cores: 700,000
posted events/s for 30 s, with 40 million wallets. Every run was verified.

| pair | log | p50 in ms | p99 in ms | µs of CPU an event | stolen, in core-seconds |
| --- | --- | --- | --- | --- | --- |
| 1 | its own | 46 | 133 | 9.52 | 3.6 |
| 1 | a group of one | 78 | 148 | 10.31 | 9.8 |
| 2 | its own | 43 | 70 | 8.85 | 1.5 |
| 2 | a group of one | 49 | 129 | 9.39 | 0.5 |
| 3 | its own | 43 | 73 | 8.75 | 0.6 |
| 3 | a group of one | 44 | 95 | 9.17 | 2.9 |

**We keep the embedded log** (2aa9684). The group of one was slower in each pair, and took 5 to 8% more CPU, though the ranges overlap. We did not
profile it. It compresses each batch, and sends it through a socket twice. Reading the code gave two more reasons:

- A log server takes a zeroed sector in its last segment for a torn write, and relies on its peers to have what it drops. A group of one has no
  peers, so it would silently lose acknowledged batches that the seals above protect.
- It would open a second port, on which anybody on the machine could append to the log without a token.
