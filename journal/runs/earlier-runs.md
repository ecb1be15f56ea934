# Earlier runs

These runs of earlier commits come before those in [benchmarks-0.1.md](benchmarks-0.1.md), which says how to read them. `verify` passed on every
ledger here but two, which are marked. Each section's conclusions are those of its time.

## One machine

A 32-core AMD EPYC VM with 125 GiB and one virtual disk, which also runs three brokers, S3Proxy and the load. `d390a20`, with
the defaults of `local up` for 4 shards. Most of its memory had been touched once, which on these VMs costs 2 s a gigabyte the
first time. CPU is in µs an event; the nodes' figure covers both replicas. The host is shared, and "stolen" is the mean number of
cores that it kept from the VM. [The journal](../one-shared-disk.md) says what changed since `a149545`.

```sh
scripts/benchmark.sh --warmup 15   # and --rate, --load, --seconds, --fault, --shards, --dir, --embedded --cpus 0-7
```

Several runs shared a ledger, so the script's commands were issued by hand. At 250,000/s, in the order run:

| | seconds | p50 | p99 | p99.9 | worst second's p99 | CPU, nodes / brokers | stolen |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `a149545` | 60 | 65 | 541 | 950 | 1,065 | 29.5 / 24.4 | 0.5 |
| now | 60 | 72 | 153 | 189 | 203 | 36.5 / 32.7 | 3.6 |
| `a149545` | 60 | 51 | 348 | 483 | 541 | 27.8 / 24.2 | 0 |
| now | 60 | 44 | **75** | 98 | 110 | 35.2 / 36.4 | 0 |
| `a149545` | 60 | 58 | 406 | 664 | 750 | 28.8 / 24.9 | 0 |
| now | 60 | 50 | **100** | 127 | 132 | 36.2 / 36.0 | 0.5 |
| now | 600 | 48 | **90** | 114 | 145 | 42.7 / 33.7 | 0.1 |

Ten minutes need about 120 GB, and the disk had 79. So in that run alone the S3 server's folder was on tmpfs, and a script
punched out the followers' copies of sources and results once they were 16 s old. `verify` read the leaders' copies.

These followed another run on its ledger, except the standard load at 350,000/s:

| load | rate | seconds | p50 | p99 | worst second | CPU, nodes | |
| --- | --- | --- | --- | --- | --- | --- | --- |
| standard | 10k | 20 | 57 | 120 | 152 | 553 | 4.9 cores stolen; 46 to 57 in nine of ten shorter trials; 64 at `a149545` |
| standard, through librdkafka | 250k | 30 | 182 | 653 | 868 | | on the same busy host; 150 to 408 in shorter trials |
| `one-group` | 250k | 25 | 73 | 199 | 257 | 27.4 | |
| `moving` | 250k | 25 | 54 | 169 | 259 | 38.3 | |
| `uneven` | 250k | 25 | 55 | 171 | 338 | 42.5 | |
| standard | 350k | 60 | 56 | 383 | 848 | 31.8 | no second over 150 until a stall in the last two |
| `uniform` | 350k | 25 | 61 | 111 | 137 | 35.6 | |
| standard | 450k | 60 | 105 | 1,016 | 1,327 | 30.1 | |

So 250,000/s is the highest rate shown to be held, and the three hard loads are not. The disk takes 1,200 MB/s for a while, but
about 430 in the long run, and an event writes 1,100 to 1,400 bytes. The librdkafka load was `stock_load.rs` at 1909e44, and is now `bench --librdkafka`.
That client sends a request for each partition, and a broker takes a connection's requests one at a time.

A burst of 750,000/s for 5 s gave a worst second of 3,326, and had drained within 7 s of its end. The nodes' peak memory rose from
21.1 to 23.8 GB in all.

At `fb9ebb9`, on another such VM, whose disk was quieter:

| at 250,000/s | results/s | p50 | p99 | worst second's p99 | CPU, nodes / brokers |
| --- | --- | --- | --- | --- | --- |
| baseline, three runs | 71,000 to 84,000, falling behind | | | | |
| three runs of 60 s, in turn with those | 250,000 | 47 to 48 | 102, 110, 118 | 206 to 239 | 29.7 / 25.6 |
| with 8 lanes | 250,000, not held | 56 | 198 | 385 | 33.5 / 30.1 |
| with TLS, SASL and tokens (30 s) | 250,000 | 53 | 121 | 182 | 31.1 / 33.2 |
| embedded, on 8 cores | 250,000 | 10 | 19 | 70 | 8.2 |

The baseline's load was cut after 4 s, and its rate is that of draining it on a cold ledger. The embedded ledger loaded its
tables in 14 s, peaked at 5.6 GB, and was ready 8.5 s after a `kill -9`. An idle cluster's eight nodes used 0.15 cores.

| 20 s at | 10k | 100k | 250k | 400k | 500k | 500k, tmpfs | 650k, tmpfs | 750k, tmpfs |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| p50 | 33 | 42 | 61 | 115 | 171 | 55 | 79 | 118 |
| p99 | 55 | 64 | 147 | 281 | 408 | 109 | 155 | 221 |
| nodes' CPU | 264 | 41 | 35 | 26 | 28 | 24 | 25 | 23 |
| CPU seconds lost to the host | 0 | 1 | 30 | 90 | 77 | 22 | 6 | 10 |

### Faults, at 250,000/s

One run at `d390a20`, with the faults in this order. The host took 1.7 cores on average.

| fault | worst second's p99 | slowest event | ready again after |
| --- | --- | --- | --- |
| a node killed | 88 | 106 | 3.6 s |
| a node paused for 30 s | 135 while it was paused, 157 while it caught up | 184 | 4.9 s |
| a node's disk wiped | 241 | 301 | 8.2 s |
| a broker killed | 1,696 | 1,794 | 7.6 s |
| a broker paused | 1,671 | 1,753 | 0.6 s |
| both replicas of a shard killed | 6,652 | 6,717 | 5.8 s |
| every node killed | 11,207 | 11,338 | 10.2 s |

An earlier, unverified trial of the pause reached 1,548, while Kafka itself was slow to take events; we did not find out why.
Replay, timed by itself with no load, took 4.6 s for 3,000,000 events. That is 2.6 times the rate at which they came, and the
goal is 3.

![p99 by the second, through the faults](plots/latency-through-faults.svg)

### Contention and shards

p50 / p99 at `fb9ebb9`, at 250,000/s for 10 s, with 4 million wallets and 8 lanes. Where the baseline fell behind, its results/s.

| load | 4 shards | 16 shards | baseline, 4 shards | baseline, 16 shards |
| --- | --- | --- | --- | --- |
| `uniform` | 51 / 131 | 52 / 218 | 61 / 348 | 148 / 618 |
| `hot-merchant` | 51 / 115 | 48 / 168 | 76 / 375 | 136 / 569 |
| `standard` | 48 / 200 | 48 / 173 | 78,000/s | 63,000/s |
| `zipf-wallets` | 49 / 106 | 50 / 199 | 43,000/s | 37,000/s |
| `all-fx` | 57 / 227 | 56 / 230 | 8,300/s | 72 / 561 at 5,000/s |
| `one-group` | 50 / 420 | | | |
| `moving` | 279 / 922 | | | |
| `uneven` | 51 / 139 | | | |

The `moving` run may have met a stall of the disk; on separate machines (below) that load cost nothing.
At 50,000/s with a million wallets, 8 shards gave 39 / 116 and 32 shards 44 / 176. 64 shards failed to start there, as a port was taken.
On a busy 32-core Xeon, at `e2cc6d5`, 64 shards (128 nodes) ran 10,000/s at 209 / 737.

## Separate machines

4-core AMD EPYC VMs with 16 GB, 2 to 3 ms apart, one for each node and broker. Their traffic is tunnelled at a cost in CPU, one
TCP stream carries 190 MB/s, and hosts are shared: some VMs lost a fifth of their time. We chose the quieter ones for the 8-shard
runs' brokers. The same setting can differ twofold in p99 from one minute to the next.

```sh
scripts/machines.sh --host ... --brokers ... --loaders ... --stores ... --nodes ... up   # on every machine
scripts/machines.sh ... bench --rate 600000 --seconds 60
scripts/machines.sh ... verify
```

At `d390a20`, with 11 brokers, four load generators and one S3 server, in the order run. "Faults" are a node's machine paused for
20 s, and then another losing power and staying down. "Kafka" is the p99 until a source's broker had acknowledged the event, at the
first generator. That is before Ledgerline sees it, and shows how busy the hosts were.

| ledger | shards | rate | seconds | p50 | p99 | worst second | longest wait | Kafka | |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A | 8 | 500k | 65 | 69 | 163 | 232 | 111 | 41 | faults; a warm-up of only 10 s |
| A | 8 | 500k | 60 | 64 | **110** | 215 | 150 | 38 | faults; held |
| A | 8 | 750k | 60 | 88 | 156 | 268 | 148 | 50 | faults |
| B | 8 | 650k | 60 | 91 | 230 | 348 | 183 | | faults |
| B | 8, 4, 8 | 250k | 70 | 79 | 766 | 1,368 | 1,006 | | a new version, and two resizes |
| B | 4 | 450k | 60 | 117 | 276 | 442 | 237 | 87 | |
| B | 2 | 250k | 60 | 99 | 215 | 313 | 326 | 74 | faults |
| B | 8 | 600k | 60 | 124 | 238 | 358 | 197 | 82 | faults |
| C | 4 | 250k | 60 | 73 | 169 | 222 | 154 | 50 | |
| C | 8 | 500k | 60 | 99 | 247 | 377 | 169 | 40 | faults |
| C | 8 | 500k | 60 | 111 | 274 | 360 | 213 | 70 | faults |

**`verify` did not finish on ledger A.** It ran through the 229 million events' results without a finding, and then had no disk for
the final snapshot, so the tables were not compared. On B and C it passed. So **500,000/s was held once in four runs, and that
run is not fully verified.** C ran an hour after A on the same machines, at `79a0de1`. Its 8 shards had just been resized from 4, and we
have not told that apart from the hosts' noise. An unverified trial at 1,000,000/s gave 121 / 262.

Earlier, without [speculation and row forwarding](../the-short-cut.md):

| shards, brokers | commit | rate | seconds | p50 | p99 | worst second | longest wait | |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2, 8 | `a325f6a` | 200k | | | | | | cut short on a cold start |
| | | 300k | 20 | 128 | 324 | 461 | 233 | still warming |
| | | 400k | 20 | 118 | 251 | 287 | 135 | |
| 4, 3 | `a325f6a` | 250k | 90 | 116 | 590 | 766 | 405 | a node paused, and one lost power |
| 4, 6 | `2655c48` | 250k | 80 | 91 | 246 | 367 | 176 | the same, and it stayed down |
| 4, 6 | `2655c48` | 250k | 20 | 111 | 200 | 224 | 130 | |
| | | 400k | 20 | 111 | 231 | 285 | 144 | |
| | | 550k | 20 | 161 | 315 | 397 | 217 | |
| 8, 11 | `0ce8e4b` | 400k | 70 | 81 | 159 | 232 | 154 | a node paused, and one lost power |
| | | 600k | 60 | 95 | 173 | 287 | 215 | |
| | | 800k | 15 | 99 | 182 | 236 | 164 | |
| | | 1,000k | 15 | 137 | 322 | 346 | 115 | |
| 8, 11 | `e2cc6d5` | 250k | 65 | 51 | **120** | 183 | 132 | held; a node paused for 20 s, and one lost power |
| | | 450k | 60 | 76 | 180 | 251 | 150 | |
| | | 250k | 12 | 59 | 113 | 127 | 81 | the `moving` load |
| | | 250k | 12 | 60 | 116 | 128 | 79 | the `one-group` load |
| 8, 11 | baseline | 10k | 10 | 54 | 99 | 109 | 86 | at `a795e50` |
| | | 20k | 10 | 183 | 395 | 449 | 247 | 40k and 80k gave 20,000 results/s at most |

These 2- and 4-shard rows had a noisy VM among their brokers.

### Rate against shards

Nodes of 2 cores and 8 GB, a fresh ledger for each row, and runs of 60 s after a warm-up. **The hosts were busy:** in most runs whose
steal we read, some broker lost a fifth of its time or more. Kafka alone then took 45 to 92 at the p99, and a lower rate often did no
better. So the held rates say little about shards, and what a ledger drains says more: its results/s for 15 s of overload.

| shards | commit | brokers | rate: p50 / p99, in the order run | held | drains |
| --- | --- | --- | --- | --- | --- |
| 2 | `1c4d35e` | 11 | **80k: 64 / 131**, 120k: 87 / 186, 120k: 81 / 167, 100k: 79 / 156 | 80k | 210k |
| 4 | `1c4d35e` | 11 | 200k: 86 / 189, 200k: 76 / 184, 160k: 71 / 178, 200k: 93 / 254 | | 437k |
| 8 | `1c4d35e` | 11 | **250k: 78 / 145**, 320k: 94 / 159, 250k with faults: 93 / 234 | 250k, **unverified** | 760k |
| 8 | `1c4d35e` | 11 | 250k: 87 / 221, 300k: 104 / 234, 200k: 87 / 159 | | 732k |
| 2 | `099222e` | 11\* | 120k: 76 / 160, 100k: 79 / 157, **80k: 65 / 128** | 80k | 261k |
| 2, with 250M entries | `099222e` | 11\* | 80k: 78 / 172, **60k: 75 / 148** | 60k | 271k |
| 4 | `453029c` | 11\* | 160k: 85 / 172, 130k: 94 / 204, 160k†: 101 / 212 | | |
| 4 | `453029c` | 9\* | 130k†: 89 / 199, 100k†: 77 / 157 | | |
| 8 | `453029c` | 9\* | 250k†: 88 / 180, 200k†: 109 / 207 | | |

\* Three of them had 2 cores, and those without the order log had `num.replica.fetchers=1`.
† With `epoch_interval_ms = 20` and `fetch_interval_ms = 10`.

The first ledger, and the second's first run, had three or four load generators, and the rest one.
The third ledger lost an S3 server's VM during `verify`. On it we also sent 320k and 250k at once by mistake, with faults, which gave
a p99 of 578. We had 43 machines and were refused more three times, so 16 and 24 shards were not run.

**The fewest cores that have held 250,000/s are 54:** 4 shards on 4-core nodes, and 11 brokers of 2 cores, with one fetcher and the
settings marked †. At `1c4d35e`, a node's machine was paused for 20 s and another lost power. That gave 87 / **144**, a worst second of
182 and a longest wait of 108. An unverified trial there with the defaults, and no faults, gave 219 ([the journal](../busy-hosts.md)).
