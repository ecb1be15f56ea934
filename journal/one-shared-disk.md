# What made the order log's fsyncs wait, on one machine

**The problem.** At 250,000 events/s, `a149545` had a p99 of 350 to 540 ms on a 32-core AMD EPYC VM, though its disk alone does
the order log's fsyncs in 2 to 3 ms. We sampled the disk and each process every second, beside that second's p99. The verified
runs are in [earlier-runs.md](runs/earlier-runs.md#one-machine): 75, 100 and 153 ms, and 90 for ten minutes. **The goal of 75 is
missed.** The trials below were made once each, and are not verified.

## Four causes

| cause | how it showed | cure |
| --- | --- | --- |
| Kafka maps two sparse 10 MiB indexes a segment, and the kernel zeroes 8 MiB of each at the first entry | On a busy Xeon VM with untouched memory, brokers spent 10 to 23 cores for 20 s while writing 10 MB/s, and results took 20 s. With small indexes the first seconds took under 0.4 s | `b1b7e26` |
| RocksDB drops a sorted file from the page cache, so we read it back from the disk | Each second that read over 100 MB had a p99 of 102 to 155, and the others 60 to 89 | `dc08119`: it writes to a file in memory, which we pass on |
| Brokers flush all partitions together, and every append takes a page that was never used | Bursts of 500 to 900 MB; allocating pages topped the brokers' profile | `d0bf324`: a process writes files out in turn, and drops them from memory after 6 s |
| Deleting on a disk mounted with `discard` | With 64 MiB segments, trimming the order log gave a worst second of 570 to 610. With paced freeing it was 86 | `d0bf324`: that process holds large files open, and frees them 2 MiB at a time |

The third cure was never timed apart from the others. Nor was `d390a20`, which lets it rest when the disk is slow.

## Settings

EPYC, 4M wallets, 8 network threads, 64 MiB order segments, 12 s at 250,000/s. p99 in ms. "Stolen" is cores that the host kept
during `bench`, and it explains more than any setting does. "Apart" has one broker lead the order log and nothing else, so that no
source waits behind a follower's fsync (`a8e1f54`).

| epoch ms | fetchers | lanes | | `bench` | librdkafka | at 10,000/s | stolen |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **7** | **4** | **4** | **ZGC** | 89 | 178 | 52 | 0.9 |
| 7 | 4 | 4 | G1 | 130 | 201 | 48 | 2.9 |
| 7 | 2 | 4 | ZGC | 142 | 408 | 102 | 1.7 |
| 7 | 1 | 3 | ZGC | 106 | 345 | 57 | 0.4 |
| 7 | 2 | 4 | ZGC, apart | 117 | 240 | 52 | 3.0 |
| 7 | 4 | 4 | ZGC, apart | 90 | 182 | 48 | 1.7 |
| 7 | 4 | 4 | G1, apart | 67 | 169 | 46 | 0.1 |
| 7 | 3 | 3 | ZGC | 67 | 156 | 50 | 0 |
| 10 | 4 | 4 | ZGC | 69 | 150 | 49 | 0.2 |
| 5 | 2 | 2 | ZGC, apart | 116 | 274 | 50 | 0.8 |

The choice is the first row, with 16 MiB segments, on machines of 16 cores or more. With 40M wallets and no stolen cores it gave 62
before its first checkpoint was stored. Leading the order log apart gained nothing that we could see, and was removed. G1 paused
each broker for 7 to 10 ms every two seconds; a usual second's p99 was about 72 with it and 66 with ZGC. With three network threads
the librdkafka load had a p99 of 870, and with six 258. The case for 7 ms over 10 is weak, and it costs CPU: with everything else
that changed, the nodes went from 29 to 36 µs an event at this rate.

## Wrong guesses

- We blamed ext4's journal. These disks have none.
- Epochs of 5 ms were to lower the latency. Brokers then used 9 cores even at 10,000/s, and the p99 was 57.
- Fewer fetchers save the brokers' CPU, but a stock producer waits for replication once for every partition, and suffers most.
- A short test said that the disk takes 1,200 MB/s. After 10 to 15 GB it falls to about 430, for seconds at a time.

## What is left

An event writes 490 bytes of sources and results, 210 of order log, 300 on nodes and 160 in the archive. At 750,000/s that is
over 800 MB/s, and trials had a p99 of 200 to 500 even before the disk slowed, with 27 cores busy. Zstandard might halve the
results, but not every stock client is built with it. `665d819` stops deltas from staying 12 minutes for their results' sake,
which saves space and no writes.

## Background writes take turns

**Problem.** Near a million events a second, checkpoints' writes held up the order log's fsyncs on a shared disk. A script on the same kind of VM synced 200 KB every 5 ms, while four threads
wrote or deleted 1.5 GB in files of 32 MiB. These are its fsyncs' p50 and p99 in ms, in two runs, with other load on the disk.

| beside it | p50 | p99 | took, s |
| --- | --- | --- | --- |
| nothing | 0.6, 0.6 | 11, 7 | |
| whole files, then synced, as the checkpoint folder's were | 7, 40 | 53, 68 | 0.7 |
| write-back begun after each MiB, as sorted files' was | 19, 13 | 36, 42 | 0.6 |
| **2 MiB synced at a time, by one thread at a time** (`3acb842`) | **1.1, 0.8** | **8, 7** | 1.2 |
| the same with 1 MiB | 0.8, 1.1 | 7, 8 | 1.6, 2.2 |
| deleting one file at a time | 3.7, 1.0 | 29, 6 | 0.3 |
| shrinking each by 2 MiB at a time, which was not built | 1.3, 1.2 | 9, 14 | 0.5 |

**The wrong guess** was that taking turns is always safe. It caps checkpoints at 2 MiB for each sync's time. A run at 500,000 events/s fell behind in its third minute, with sorting and ingesting
far behind the engine. We did not measure its disk, and infer that it had slowed down. With 100 ms added to every sync, at 200,000/s on 4 cores, unverified, the same thing happened: 175,000/s were done, and an event waited 7 s.
Now nothing yields while three checkpoints wait, and pieces grow with a sync's time. That trial then kept up, and the longest wait was 0.3 s.

RocksDB still deletes its own files, one at a time, outside the turns. Each process has its own turn, and an S3 server on the same disk has none.
