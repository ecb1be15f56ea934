# The lanes change with the layout

**The problem.** A ledger's lanes were fixed at its creation, 8 by default. A shard takes input only through a lane, so a ledger that grew to 16 shards
parsed, logged and published on 8 of them. Changing the number meant starting over. And partitions took the lanes in turn, whatever their load.

## Many fixed lanes, or a number that changes

A fixed, generous number of lanes would need no new code, if a lane cost almost nothing. It does not. An epoch waits for every lane, so each lane has an append,
an fsync and a declaration in every epoch, also when it is empty.

These runs had 2 shards of 2 replicas and three log servers on 6 cores of a 32-core Xeon VM that builds kept busy. Each posted 5,000 events/s for 15 s, with no Kafka,
and none was verified. Stolen time was not recorded for each run, and was under 0.1% since boot. One ledger went through the rows in turn, with a draft of this change.

| lanes | log servers' cores | nodes' cores | p50 / p99 ms | `local resize` took |
| --- | --- | --- | --- | --- |
| 4 | 0.62 | 1.05 | 12 / 20 | |
| 8 | 0.90 | 1.06 | 13 / 20 | 1.2 s |
| 16 | 1.35 | 1.16 | 14 / 24 | 1.5 s |
| 64 | 3.10, and the 6 cores were nearly full | 1.27 | 70 / 203 | 6.0 s |
| 8, beside 56 retired ones | 0.97 | 0.95 | 17 / 174 | 1.0 s |

The last row's tail came from two slow seconds, which we did not explain. The machine's load average was 35 then.

| option | why, or why not |
| --- | --- |
| 64 fixed lanes | A small ledger's log would cost over three times as much, and 64 would be the limit for ever. |
| Fixed logical lanes that share a Raft group for each shard | Moving one between groups is the same problem as changing the number, with a second kind of lane. Reasoned, not built. |
| Let an idle lane skip its batch | Its silence would have to be durable, which is the append. Under load no lane is idle. Reasoned, not built. |
| Fixed buckets of posted events, dealt out as source partitions are | No key would change its bucket. But each bucket has a window in every manifest, and a partition of `<stream>.posted` that gets small batches. Reasoned, not built. |
| **Change the number in the checkpoint that ends a configuration** | No replica ever knows two deals, and no event's path changes. It takes one function on the manifest, and the two decisions below. |

The default is a lane for each shard, from 8 to 64. The upper bound is a guess from the table: at 64, each of three log servers needs a core before the first event.

## Batches beyond the last epoch

Only lane 0 knows in time where a configuration ends. The others have logged a few more batches by then, which the next configuration used to run. After a new deal their partitions may
belong to other lanes. Stopping all lanes first would take a second round, and lengthen the pause. So those batches no longer count: a batch names its author's configuration, and a lane's state
names the one in which it was dealt. Sources are read again from the checkpoint, and gateways hand their requests to the next replica, as they always did.

That is safe only if nothing has acted on such a batch. Three things had, and now wait:

- **422 `key_reused`** was said as soon as a rival was logged. It now waits until the rival has run.
- **An operator's decision** was acknowledged when it was logged. The acknowledgement now waits until its epoch is done, so one that is dropped has to be repeated.
- **An executor that borrows no row** could run an epoch beyond the end, since only owners held back. A verdict on a poison event names an epoch and a position, which could then be another event's.
  It now waits for the plans of all earlier epochs. We found it by reading, and `engine/tests/held_calls.rs` now shows it.

A node that sleeps through the change could also take the new epochs in Kafka for proof that its old lanes had lost batches. It looks for a newer deal before it halts the ledger. No planted bug shows that a test needs this.

## Idempotency keys

| option | why, or why not |
| --- | --- |
| Ask the old lane too, for one window | Every request would take two hops for over two minutes, and old lanes could not retire. |
| Rewrite the keys for the new lanes | Millions of keys would be written within the pause. |
| **A new lane inherits the cohorts that overlap its slots** | A cohort already counts its records in the checkpoints. It now also says which lanes wrote them, and which slots are its own. A restore reads those records, and still fails if one is missing. |

Results stay in the old lane's partition, and the index needs no more bytes, as a key's cohort names that lane. Lanes' times differ, so a window's end is carried over as a distance.

A lane that a smaller layout leaves out is retired, and not deleted. Its partition of `<stream>.posted` may lack results, and Kafka cannot drop a partition. One remaining lane carries its
counts, and that lane's sequencer publishes the rest. Its Raft group stays, which cost 0.07 cores for 56 of them in the table above.

## Creating Raft groups under load

The first version waited for every log server, as the creation of a ledger does. Seed 48 of `simulate-cluster --change-lanes` stalled on that, and rightly: a dead log server had never blocked a resize before.
A group now begins without an absent minority, with fresh ids and a later term than any founding that the absent server may have begun. Seed 246 then stalled on a server that answered the command but was cut off
from its peers, which now counts as absent too. Every old lane also logs the new number, or a server with an empty disk could call itself ready with only the old lanes.

The [independent check](runs/fault-runs.md#with-tracks-and-lanes-that-change) then killed a founder and the command together. The other members' copies were empty, which is how lost disks look, and only a repeated command
knew better. A server now finishes such a founding by itself, if its copy has held no record and some lane's leader has not logged the new number. An empty log alone would not do, as the lost disks may have had the records.

## Uneven partitions

One partition must go through one lane. So the most that a deal can do is to give a hot partition a shard to itself, and `layout apply --balance` does that from the counts in the kept checkpoints.
It is a command and not automatic, because each deal pauses the ledger, and we have no rule that keeps a moving load from causing one pause after another.

## What is left

- Nothing here was measured at a high rate or on separate machines, so we do not know what 16 lanes gain over 8 on 16 shards.
- A hot lane still gets only its even share of the declared keys, which with 16 lanes is some thousands of events an epoch.
- Kafka's partitions do not move with the deal, and added partitions of `<stream>.posted` go where Kafka puts them.
- At the first start after a deal, each sequencer reads every lane's marks, and old documents of marks are never deleted.
