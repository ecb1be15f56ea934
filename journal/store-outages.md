# Going on while the checkpoint store is down

**The problem.** Rows, results and payloads stayed in memory until their checkpoint was complete, at about 580 bytes an event. Four shards of 8 GiB therefore held events back
after about a minute of an outage at 250,000 events/s. Outages of object stores last longer than that.

**The options.** Only the last was built, so the others have no figures.

| option | verdict |
| --- | --- |
| Flush the open generation again and again, and keep one checkpoint open. | Epochs wait during a flush, so the p99 would go. The outage would end in one part of tens of GB. |
| Put results and deltas through the spiller. | It makes a file and a mapping for each piece, and sweeps every mapping each 4 ms. A result's piece is a few KB. |
| Keep a second, durable checkpoint store on each node. | A node could then restart during an outage. But disks would stop being caches, and there would be two ways to recover. |
| **Write each part's finished files to a nameless file, and go on naming checkpoints.** | The files are compressed already, and the code that writes and reads them is the usual one. Only `upload` and `get_range` know the difference. |

**What had to hold.**

- *The rows must leave memory too.* They enter the state store under the stamp that a flush uses, so a restart discards it. While the backlog is uploaded, the first complete checkpoint must not vouch
  for later parts' rows. That is the planted bug `rows-set-aside-pass-for-confirmed`.
- *A discarded state store is dear at 400 GB,* so nothing is set aside for a short outage or a slow store. It takes half of the memory's share, and evidence: a failed upload, a small request that
  fails or takes 2 s, or a peer that has set a part aside. The last covers a full store that still took this node's part.
- *Tables move and are compacted only at a commit.* So rows that are ahead get a commit of the old label. Otherwise a growing resident table would never leave memory.
- *A node that cannot set aside must not collect generations.* Lane 0 names the next checkpoint only when every live node that has passed the last one has set it aside.
- *Kept payloads* went to disk already, but were counted as memory. They are now counted by their index alone, which bounds an outage at a low rate.
- *Native topics* keep their newest records in memory as well. A part that is set aside continues this node's own catalogs, and consumers read its segments from the disk. A node uploads those segments even
  if its sibling's part wins, since its later catalogs link to them. A new replica drops such catalogs.

**A wrong guess.** Checkpoints first came in pairs, 0.1 s apart. The largest size that a peer had reported was lowered only at the next tick, so the second one looked due.

**Results.** On 2 shards × 2 with 1 GiB each, at 20,000 posted events/s with 200,000 wallets, the S3 server was frozen for 140 s. 28 parts were set aside. The rate was held with a p99 of 91 ms and
a highest latency of 184, and `verify` passed. On native topics it was 23 parts, 110 ms and 279, also verified. Each was one run, with a lightly optimised build on a busy machine. The simulator set 733 parts aside in seeds 0 to 599, which all passed.
[Ten minutes at 250,000 events/s](zones-on-separate-machines.md#ten-minutes-without-the-store) were held on separate machines.

```sh
scripts/benchmark.sh --shards 2 --brokers 0 --posted --wallets 200000 --rate 20000 --warmup 5 --seconds 190 \
  --fault pause-s3 --fault-at 10 --fault-seconds 140 --tune memory_mib=1024
```
