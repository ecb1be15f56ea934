# Writing fewer bytes for each checkpoint

**Problem.** On one machine the disk sets the highest rate, and the nodes and the archive write about 460 of an event's 1,100 to
1,400 bytes. We aimed to halve both. **The archive's were about halved, and the nodes' were not.**

All figures are single runs on 8 cores of a 32-core Xeon VM shared with other load, on tmpfs. A script noted every file's size.

## Bytes an event

One node, 2M wallets, 18M events at 200,000/s, and `checkpoint_mib = 40`. That gives about 170 checkpoints, each as large beside
the tables as with 40M wallets in four shards. A large compaction falls on either side of a run's end, so allow 25 bytes for that.

| | before (`1c4d35e`) | `099222e` | also merging 12 runs at least |
| --- | --- | --- | --- |
| a replica's sorted files | 111 | 82 | 81 |
| its compactions | 110 | 128 | 120 |
| the archive's deltas | 80 | 53 | 54 |
| its results | 32 | 32 | 32 |
| its merged layers and bases | 147 | 51 | 51 |
| **two replicas / the archive** | 443 / 258 | 418 / 136 | **402 / 137** |
| µs of CPU: compaction / storing / sorting, uploading and merging | 2.7 / 1.2 / 2.4 | 2.9 / 1.3 / 2.8 | 2.8 / 1.2 / 2.6 |

With 2 shards of 2 and 20M wallets at 150,000/s, a new ledger's first 24 checkpoints took 228 bytes of sorted files before, and 167
after; the archive took 192 and 84. Uploads were single requests already.

## Encodings

Bytes a row, for one real block of each table, through the libraries' Python bindings:

| | wallets | limits | entries | ns a row to compress |
| --- | --- | --- | --- | --- |
| the archive's rows, as they are | 21.9 | 23.8 | 44.7 | |
| LZ4, where it saved a quarter (before) | 14.5 | 13.7 | 44.7 | |
| Zstandard 1 | 13.1 | 11.4 | 36.6 | 75-138 |
| the same, without the prefix that a key shares with the last | 12.4 | 11.2 | 37.6 | 56-114 |
| by columns of bytes, with one code for all | 11.5 | 9.4 | 34.9 | 19-66, and transposing |
| **by columns, with a code for each** | **9.3** | **8.7** | **32.0** | 29-112, and transposing |
| RocksDB's blocks, as they are | 26.8 | 28.8 | 49.6 | |
| **with LZ4**; blocks of 16 KiB save under 1 more | **17.0** | **14.2** | **42.8** | |

The generator's limits are much alike, so real ones will compress less.

## Merging and compacting later

Large deltas are merged every 32 checkpoints instead of 8, and take older layers with them later. The archive is larger for it, and
an empty disk reads more layers; that restore was not timed.

RocksDB cannot be left so long, because a restart scans every sorted run to fill the cache. Bytes written by compaction for each byte
stored, in a model of RocksDB's rules over 200 checkpoints:

| sorted runs | wallets | entries | measured |
| --- | --- | --- | --- |
| 10 (before) | 1.4 | 2.3 | with every node killed after 13 checkpoints, 40 CPU seconds of scanning and a worst wait of 8.2 s |
| **17 to 20** | 1.0 | 1.7 | the same took 50 CPU seconds, and 8.8 s |
| 22 to 27 | 0.9 | 1.9 | killed after 24, on a busier machine: the scans outlasted the 8 s that a start waits, and an event waited 16.6 s |

A table stays at 10 runs if lookups often miss the cache, or if it is so large that a restart does not wait for its filters.

**The wrong guess** was that the model's gain would show at any rate. At 200,000/s a node, the old setting wrote 110 bytes where the
model says 170. We think that RocksDB's rate limit held it back, so that it was already merging many runs at once. We did not check.

## What would do more

These were reasoned, and not built. Packing many rows into one of RocksDB's values would cut its cost of about 1 µs a row, but amounts
to a storage engine of our own. Keeping a table's key hashes beside it would spare a restart the scan of `entries`, which could then
have many more runs.

## Revisited: 433 bytes an event, and not 350

`89797f3` ran 2 shards of 2 with three log servers and no Kafka, on eight busy cores of an EPYC VM. It was a quarter of the main job's size: 10M wallets, `checkpoint_mib = 64`, and 19M events, posted at 125,000/s.
The run was not verified, and stolen time was not noted. These are the bytes that the system counted for each process in the last 100 s.

| three log servers | four state stores | the checkpoint store | all |
| --- | --- | --- | --- |
| 183 | 168 | 82 | **433** |

It was 644 at `9f36eb2`. No merge of layers had begun, and those add about 35. Nothing was changed for this goal. Writing images half as often would save about 35, and slow a restart, which only just meets its own goal.
Zstandard for RocksDB's files would save about 15, for more CPU. Both were only reasoned, and together they would still miss it.
