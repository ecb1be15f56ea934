# Fan-out: the busiest node's messages per epoch, up to 1,000 nodes

**The problem.** A planner has data for every shard, and an executor swaps rows with nearly all of them. Sent
directly, that is four messages per shard on one node in every epoch, on the path that the next epoch waits for.
Above 48 shards the engine relays through a square of shards (`engine/src/exchange/relay.rs`). Nothing had counted
whether that works.

**How it is counted.** The simulation runs the real engine with 2 replicas, 8 lanes and the default settings. Each
event reads and writes one row on *every* shard, in one of a few groups, so every shard lends to every executor.
Each message counts for its sender and its receiver, progress and digests included. For each of about 44 epochs
the busiest node is taken. The tables give the median of those, and in brackets the worst. Every run also passes
all of the simulation's checks against the serial model. These are counts, so the hardware does not matter.

```sh
cargo run --release -p ledgerline-simulator --example fan_out -- [--without-relays] [--lose-replica] [--executors N]
```

With 4 executors, at b025811:

| nodes | without relays | with relays | ÷ √nodes | with relays, and a replica of a home dead |
| ---: | ---: | ---: | ---: | ---: |
| 64 (too few to relay) | 156 (178) | 156 (178) | 19.5 | 153 (179) |
| 128 | 284 (308) | 71 (92) | 6.3 | 69 (102) |
| 250 | 526 (557) | 84 (130) | 5.3 | 85 (127) |
| 500 | 1,024 (1,056) | 108 (144) | 4.8 | 110 (141) |
| 1,000 | 2,024 (2,032) | 112 (196) | 3.5 | 142 (151) |

From 128 to 1,000 nodes the square root grows 2.8 times, and the worst epoch 2.1 times. The median at 1,000 nodes
is not steady: it was 144 on a commit with slightly other timing.

**What the count found.** One shard in each row relayed everything. It passed on each executor's returns apart,
to every shard of its row, so its load was the square root *times the executors*, and large clusters have many.
Now a hash of the sender and the epoch picks the relay, and the executors' returns are shared over the row.

| nodes | one relay a row, 4 executors | 12 executors | a relay for each sender, 12 executors | 40 executors |
| ---: | ---: | ---: | ---: | ---: |
| 128 | 114 (136) | 184 (245) | 100 (137) | 178 (286) |
| 250 | 136 (196) | 296 (333) | 120 (148) | 206 (322) |
| 500 | 175 (228) | 341 (478) | 146 (198) | 230 (344) |
| 1,000 | 259 (303) | 512 (666) | 174 (246) | 272 (322) |

The first two columns are of the relay before 8dfcc15, measured ahead of a rebase that changed some timeouts.
Having the one relay wait for all returns and pass them on together was not tried: it would make every owner wait
for the slowest executor. A test holds the growth from 128 to 512 nodes, and from 4 to 12 executors.

That test first compared medians, and failed at cdc776a when the count for 4 executors *fell* to 90. An epoch's busiest node handles about 85 messages
or about 110, and each in about half the epochs, so the median leaps between them: it was 110 on 500 nodes. The test now compares means, within the same bounds.
They are 97 and 140 for 4 and 12 executors, and 163 and 301 with one relay a row, which fails.

**What still grows faster.** These are known from the code, and not measured.

- An owner gets one return, and a row's collector sends one bundle, for each executor.
- Asking goes straight to the sender. A replica that replays an epoch as its executor asks every lender, and so
  does one whose loans are 400 ms late. The counts above end before the dead replica comes back.
- A home answers each node that has an HTTP client waiting. The counted events come from Kafka.
- Every node still connects to every other, and tells 32 of them of its progress each second.

## The archive, when every node tidies at once

With 32 shards on one 32-core Xeon VM, at 50,000 events/s, a usual second's p99 was 45 ms and the one after each checkpoint 190 to 340.
Sampling all processes showed the S3 server taking ten cores for half a second: every node was listing what every shard had written.
Nodes now wait a time of their own, of up to 5 s, before they tidy. The p99 was 244, 218 and 239 before, and 87 and 107 after, on a machine that
did other work too. Running the server at idle priority gave 78, but would starve checkpoints on a busy machine; `nice 10` gave 146 and 99.
That only spread the work out. [Most of it has since gone.](archive-listings.md)
