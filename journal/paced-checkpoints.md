# A checkpoint that events hardly notice

The pacing below has been [deleted](#revisited-neither-pacing-nor-a-low-priority-pays).

**Problem.** On separate machines the dozen epochs after a checkpoint were 15 to 30 ms late, and that was the p99. Reading the code
showed four things that every node did at that moment.

| what | now |
| --- | --- |
| The engine's thread cleared the next generation's index, about 24 MB | It clears a sixty-fourth after each epoch, ahead of need. |
| Both replicas sorted, at full speed | The one that will not upload begins when the other has finished. |
| Sorting, encoding and updating the cache each held a core for tenths of a second | Each keeps a pace, and rests about every half millisecond while it is ahead. |
| Files of up to 16 MiB went to S3 at the network's full speed | Each is sent in pieces of 128 KiB, over as long as it took to make. |

Sorting gets 12% of the time between checkpoints, uploading 25% and storing 50%, and less if the checkpoint is small. A replica no longer
gives a turn at uploading to a sibling that has been silent for two seconds.

## What it gained

Runs one after the other told nothing, as other load on the machine moved the p99 between 55 and 150 ms. So the two commits ran side by
side, each on 4 cores of a 32-core Xeon VM, and then changed places: 2 shards of 2 with a broker, 2M wallets, 50,000 events/s and
`checkpoint_mib = 100`. These are the median ms from an epoch's beginning to its answer, over nine checkpoints, in both runs.

| epochs after a checkpoint | 1 | 2-3 | 4-7 | 8-15 | 16-31 | 32-63 | 128-255 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before (`1c4d35e`) | 10.3, 12.6 | 12.5, 11.9 | 11.7, 12.7 | 13.7, 12.7 | 14.0, 13.3 | 11.7, 9.0 | 5.0, 4.6 |
| after (`099222e`, and a setting of RocksDB's) | 5.3, 7.9 | 4.4, 7.7 | 4.6, 6.9 | 4.4, 6.1 | 6.9, 10.1 | 6.4, 8.8 | 3.7, 4.7 |

Over all epochs the p99 went from 39, 28 and 33 to 24, 23 and 28, in three such runs. That of whole events, with Kafka, went from 82
to 55 in the first, but from 71 to 89 in the second, where one stall of 128 ms came near the first checkpoint. Run one after the other,
the new code had the worse p99 more often than not, on a machine that we could not keep quiet. So this awaits separate machines.
The four changes were not timed apart, and loopback cannot show what the paced uploads gain.

[Timed in turn](runs/benchmarks-0.1.md#one-machine) on a machine of their own, at 350,000/s, the p99 then went from 116, 395 and 172 to 121, 99 and 83.
That comparison also has the fewer bytes and the changes to Kafka in it. Signed uploads over TLS were tried by hand against S3Proxy, and have no test.

**What is left** is a smaller hump during the upload, and one as the checkpoint is stored. A profile of that moment showed slots of the
cache being rebuilt, fresh memory being touched, and the S3 server answering the collector on the same cores. All slots used to be rebuilt
at one checkpoint, so each now gets its own amount of room. One noisy run showed no gain from that.

**The cost** is that a large checkpoint completes about a second later, so a crash replays that much more. And a node holds its results
and rows for longer, which raised its peak by about 120 MiB of 2,100 where memory was ample.

## Options that were reasoned away

- **The system's idle priority** gives way at once, but starves on a busy machine, and a thread cannot leave it without privileges.
- **Smaller files** would shorten the bursts without a client of our own. But every node lists them after every checkpoint.

## Revisited: neither pacing nor a low priority pays

Pacing had never been timed alone on separate machines. And on busy cores the threads at nice 10 [starved](our-share-of-the-latency.md), until backpressure stopped the ledger.

We ran 2 shards of 2 on AMD EPYC VMs, 2 ms apart: 4 cores for each node, and 2 for each of three log servers and one S3 server. They took 150,000 posted events/s on 20M wallets, for 44 s a run, with a checkpoint
every 9 s or so. The nodes were restarted with another switch (`060fea9`) before each run, in a shuffled order. `verify` passed on all 88 million events. One node's host took 10 to 18% of its time in the first nine runs, and no other's took over 6%.

| checkpoints | p99 in ms, run by run | p99.9 | worst second's p99 |
| --- | --- | --- | --- |
| paced, at nice 10 (before) | 49, 42, 37 | 64, 120, 42 | 63, 369, 41 |
| not paced, at nice 10 | 41, 44, 38 | 50, 78, 46 | 56, 95, 49 |
| paced, at the usual priority | 40, 43, 40 | 49, 50, 47 | 54, 52, 55 |
| **not paced, at the usual priority** | 45, 41, 39 | 72, 47, 123 | 78, 48, 139 |

No row gains a tenth of the p99. The p99.9 goes by single stalls, which came with and without pacing, and three runs cannot rule out that pacing makes those rarer. Kafka and nodes of fewer than 4 cores were not tried.

**So pacing is deleted** (`89797f3`), with our own HTTP client for spreading uploads, and the sibling's wait before it sorts. Merges are still spread over time.
**Whatever a checkpoint waits for has the usual priority:** sorting, uploading, ingesting, and writing out a table that leaves memory. Merges, images, restores, loading a table and scans for a filter keep nice 10.
A second set of threads for late checkpoints was the other option, and was not built: the work has to be done for every event anyway, so a low priority can only move it.

To starve it, we ran 2 shards of 2 with `memory_mib = 1024` and six busy loops on four cores of a busy EPYC VM, at 50,000 posted events/s for 40 s, in turn and unverified. Stolen time was not noted.
At nice 10 the longest wait was 4,665 ms in one run and 63 in the other, with p99s of 4,620 and 56. Now it was 57 and 64, with p99s of 79 and 115. **So on full cores, a run that would not have starved has a higher p99.**
