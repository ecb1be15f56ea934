# Results are stored compact, and nothing is compressed twice

## The problem

A profile of an embedded ledger at 500,000 events/s over native topics showed these costs between the client's socket and the scheduler.

| what | cost an event |
| --- | --- |
| The sampler skims and hashes every member of the JSON. | 350 ns |
| A result is kept as 176 bytes of key and JSON until its checkpoint, hashed seven times, and compressed. | 340 ns to compress |
| Zstandard runs over the producers' LZ4, in the order log and again in segments. | 165 ns each time |

At 5,000,000 events/s, ten seconds of such results are 8.8 GB of memory.

## Results

| option | memory | disk | why not, or why |
| --- | --- | --- | --- |
| Render once, straight into the Kafka batch. | 185 bytes | 185, or about 35 for 340 ns | Every replica renders, though one is read. Fresh memory costs more than rendering does. |
| Store the outcome, and take the id from the event. | 8 | 8 | A fetch would decompress the source and call the application, whose next version may parse it otherwise. |
| **Store the id and the outcome's JSON, without repeats.** | 24 | 24 | Chosen. The application has no part in rendering. |

A UUID takes 16 bytes. Any other id, and the outcome's members, share their start with those of the result before. That leaves so little that
a general compressor is not run, unless a sample finds repeats, as in outcomes with many members.

Results for an outside Kafka, in a schema, or with copied headers are rendered at once, as before. So are those of older batches, since a part
that an older release uploaded must compare equal to the replay's.

## Receipts

From version 9 of the batch, a receipt sums a hash of each outcome's frame and of each id, seeded by the position.

The design also left reads out, since they follow from the rows, which are hashed. **That was wrong,** and `simulate 15 --builds` showed it within a
minute. A reply waits only for its own lane's receipt, and the row that it shows may be hashed in another's. So a build with other logic let out a
row that no receipt ever confirmed. Reads are summed like outcomes, and a later scheduler must defer the same ones, or compare only names.

## Compressing once

Before it compresses a batch or a block, a writer tries 4 KiB of it without entropy coding. If that does not save a fifth, the bytes are stored
as they are. This needs no knowledge of what they hold, and costs about 1% of compressing. It has a price: Zstandard took LZ4's 97 bytes an event to 68, by
coding the letters of ids and numbers. A producer that wants those bytes back can use Zstandard itself. Uncompressed random text, such as Base64, is
left alone too.

## The sampler

Skimming one event in 64 would be free, but misses a rare variant, which is what samples are for. It still reads every event. It finds quotes 64 bytes
at a time, hashes a name once, and looks a value up in one probe. In a loop over Tallyway's events that took it from 148 ns to 77, on a busy machine.

That was not enough: with the poison guard it was still 240 ns in a profile of the real process. So it now keeps a tree of the spellings that it has met,
and an event that fits one has only its strings looked up. The loop then took 63 to 65 ns, beside 239 to 249 for the first skimmer, on a still busier machine.

## Writing past the page cache

One thread appended 400 MB in files of 32 MiB, with a sync after each write, on a virtual machine with ext4. Other work kept the machine busy.

| write | through the cache | with `O_DIRECT` |
| --- | --- | --- |
| 2 MiB | 190 and 267 MB/s, at 2.6 and 1.8 ns of CPU a byte | 561 and 556 MB/s, at 0.25 ns |
| 256 KiB | 96 MB/s twice, at 1.8 and 2.1 ns | 225 and 36 MB/s, at 0.7 and 0.9 ns |

The embedded log needs 470 MB/s for 5,000,000 events/s, so the cache alone would have held it near half of that. Writes of 256 KiB or more now
send their whole blocks directly, and their two ends through the cache, which changes no format. Segments and files of results do the same. The price is that a
backup's follower, and a consumer that is more than a checkpoint behind, read from the disk.

## A record reaches the disk once

| option | why not, or why |
| --- | --- |
| Serve topics from the order log, and keep that for the whole retention. | Backups, retention and restores would each need a second way. |
| Clone ranges of the log into segments. | ext4 cannot. |
| **Hard-link the log's finished files as segments.** | Chosen. Such a file is named by its checksum like any segment, so whatever copies, checks or deletes segments needs no change. |

Batches are matched by checksum and length, and not by their address, which could be reused. A block borrows from one file, which its link names, so
finding all that a checkpoint needs still reads no block. A file is linked only if the checkpoint uses three quarters of it, and a batch is borrowed
only from 8 KiB on. Everything else is copied, as is all in a cluster, where the log is on other machines.

At 200,000 events/s in batches of 60 ms, the whole process wrote 241 bytes an event. It was 332 at 250,000/s in batches too small to borrow, and 277 before this entry, when
everything was compressed twice. Each is one run.

## Single posts and point reads

With 2,000 connections, the engine's thread spent 14 µs on a single post and 7 on a point read, in a dozen ordered maps and in waking each client's task. So no
number of cores could have helped. Once 128 are under way, the gateway now lets a request wait about a millisecond, and sends up to 64 keyless posts, or 32 reads, as one.
One layer of the router went too, and a connection no longer polls what all connections share at each request.

| closed loop, on three cores of a very busy machine, three turns | before: a second; µs each | after |
| --- | --- | --- |
| posts | 19,300, 16,500, 15,700; 90, 92, 88 | 32,800, 34,800, 18,800; 74, 59, 63 |
| reads | 28,700, 21,700, 15,800; 59, 62, 67 | 39,900, 37,600, 27,400; 50, 41, 44 |

The last turn ran under `perf`. Posts with an `Idempotency-Key` still go one by one, as the key chooses the lane and is remembered by itself. What is left is nearly all in the I/O
threads: 20 µs in the kernel, and about as much in hyper, axum and their allocations.

## The load generator and `verify`

`bench` drew, compressed and parsed on one thread each. It now has a crew of those for each million events a second. Drawing ahead of the schedule was rejected, since
it would have taken a millisecond or two off every latency, against the versions that it is compared with. `verify`'s serial thread took 720 ns an event on a busy machine, mostly
in look-ups of two dependent cache misses. Its tables now hold rows in place, so that one touch fetches each.

## What it came to

An embedded ledger with 2 million wallets took 150,000 events/s over native topics for 14 s, in batches of 60 ms, which are as large as those of 900,000/s. Old and new ran in
turns, on four cores of an overloaded machine, under `perf`. Three more runs were void, as the machine's load passed 600. Figures are for each event.

| | before | after |
| --- | --- | --- |
| the sampler and the poison guard, ns | 372, 359, 386 | 96, 114, 108 |
| the order log's threads, ns | 285, 330, 392 | 170, 262, 315 |
| the checkpoint store's threads, ns; other changes to rows count too | 705, 711, 1,120 | 251, 188, 511 |
| the Kafka port's threads, ns | 448, 474, 507 | 504, 505, 551 |
| bytes written by the whole process | 301, 301, 301 | 222, 252, 257 |
| `bench`, µs | 1.31, 1.31, 1.42 | 1.24, 1.15, 1.23 |

**Sockets and the log miss their 550 ns,** by a fifth to a half. The port now renders results, and gained less than that from its spared copy. A batch is still decompressed twice, once
to check it and once to declare it. Its checksums take about 4 ns a pass, so none was removed. The bytes vary because short checkpoints leave many of the log's files under three quarters used.

Nothing here was run at 5,000,000 events/s, for lack of cores. The crews of `bench` were offered 3,000,000/s for 2 s, and `verify` passed on that.
