# Many shards list less

**Problem.** With 64 shards of two, a usual second's p99 was 40 ms, and about every other second's was 150 or more. The S3 server
used five cores. After each checkpoint, every node listed all shards' parts and layers twice, to merge and to collect. Every uploader
also listed all parts to see whether it was the last, and again at each poll. That is work for the square of the shards.

One run each, of 85 s at 50,000 events/s with a million wallets, on a 32-core Xeon (Emerald Rapids) VM with the data in memory. These nodes
had little memory, and so a checkpoint every 4 s. The runs were not verified; [the benchmarks](runs/benchmarks-0.1.md#many-shards) have some that were.

| option | commit | the S3 server's CPU, s | p50 / p99, ms | parts at the end |
| --- | --- | --- | --- | --- |
| everybody lists, every time | `3015edb` | 447 | 38 / 198 | 384 |
| shards take turns to tidy, eight at a time | `d4f4007` | 545 | 37 / 244 | 1,035 |
| an uploader first tries five parts that may be missing | `990e6c3`, with the turns patched out | 382 | 37 / 194 | 384 |
| **both** | `990e6c3`, all but its form for few shards | **69** | **30 / 94** | 889 |
| a folder of parts for each shard | not built | | | |

Timed in turn on an EPYC VM with the data on its disk, three times each, the gain was smaller: the median fell from 85-95 ms to 58-67, and the p99 stayed
near 300 or above. What makes that tail there, we have not found.

**Choice.** Both. An uploader tries the shard that was late last time, and then its own neighbours. One missing part is as good an answer
as a listing. If it finds all five, it lists as before, so the argument that the last uploader sees every part is unchanged.

A folder for each shard would end the square altogether, but changes the archive's format, and completion would still have to look in every
folder. Beyond 128 shards more than eight tidy at once, as no shard may wait over 16 checkpoints. That size was not run.

**Wrong guess.** We had blamed the tidying alone, and taking turns made things *worse*. Parts then stay longer, so the uploaders' listings,
which we had not counted, were nearly three times as long. Either half, tried by itself, would have been thrown away.

## Restarts and resizes at 400 GB

**Problem.** After 15 minutes at 250,000 events/s on 16 shards, [a restart of every node took 18 s, and new nodes loaded 12 MB/s](runs/benchmarks-400-gb.md). Both times the first S3 server, an S3Proxy
on two cores, was saturated. On another EPYC VM it takes 150 to 220 ms of CPU to list 1,631 parts, and about 1 ms to serve a small object.

| change | result |
| --- | --- |
| A restore makes one plan, in which each table starts from its own epoch. It had made one for each such epoch. | Nodes ran after 8 to 14 s, where they had taken 12 to 16. The server was saturated for 7 s, and not 9. |
| A layer's requests are sized by its share of the piece. Under a hundred deltas, a base had been read 160 KB at a time. | In a sample of that server's requests, those for bases fell from 339 to 49, beside about 300 for deltas. |
| A piece grows by 48 MiB for every 32 layers, since it takes two requests of each. | Not measured apart. |
| `layout apply` polls less often the longer the nodes load. Each poll makes every node ask the checkpoint store. | Not measured apart. With the last two, new nodes loaded 27 MB/s. |

These changes shifted the simulation of real nodes onto two stalls.

- In seed 164, the simulation's own client polled a node's status over hundreds of connections that a power cut had left dead. A new connection got its answer in the same run, so the test was wrong.
- With the status asked on new connections, seed 48 of `--liveness` stalls. A node that runs and stores checkpoints accepts no HTTP connection for 30 s. Two nodes and the log servers had just accepted 2,300, so we infer that idle
  connections had filled that node's 1,024 places. They kept them for 120 s, and **meanwhile no new client or probe was served.** That was the node's fault. While every place is taken, it now closes the connections that have been idle for a second or two,
  and a test on a real process holds that. Other changes had moved the seeds again by then, so that seed does not show the cure.

Each figure is from one run, and the hosts were busier in the later one. **Neither problem is solved.** These remain, and none is built:

- Every node still lists all shards' parts once, which is about 6 s of that server's CPU for 32 nodes (inferred). A folder of parts for each shard would end that. So would moving a part that stays only for its results out of `parts/`.
- A node reads the index of every unmerged delta, and two ranges of each for every piece. Large deltas are [merged only after 128 checkpoints](inserted-tables.md), which is 21 minutes at this rate.
- The filter takes 2.5 s to build for 266 million keys, and only begins once the plan has come. It alone nearly uses up the goal of 3 s.

**Wrong guesses.** We first blamed the filter for the whole restart, until a profile showed idle nodes. We then expected one plan in place of several to save most of the 9 s.

**A test was wrong.** With these changes, seed 164 of real nodes stalled: a node that had come back from a power cut never answered for its status. The simulation's own client held hundreds of
connections to the dead process, and each poll was reset on one of them. In that same run, a new connection got 200 from `/readyz`. A node's status is now asked on a connection of its own, with the same limits.
That changes every seed's schedule, so seed 164 no longer shows the case.
