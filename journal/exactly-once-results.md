# Results exactly once, without transactions

Measured on a 32-core Xeon (Emerald Rapids) VM, shared with builds (load average 76 to 105), at commit
4e6cd6f. Times are therefore pessimistic and noisy.

## The problem

Both replicas of a home make the same results, either may die or pause at any moment, and nothing elects
one. A consumer must still see each result once, in order, within the 150 ms that the whole path has.

## Options

| option | evidence | verdict |
| --- | --- | --- |
| Kafka transactions, with fencing | early trials: p99 163-220 ms at 250k/s, against 22 ms without | too slow |
| One shared producer id, with sequence = result count | early trials: 1.8M records through four leader faults, none lost or doubled | **chosen** |

The broker's check for duplicates becomes a conditional append. The early trials also found where that fails.

| how it fails | guard | test in `crates/kafka-connector/tests/results` |
| --- | --- | --- |
| Overlapping batches get `OUT_OF_ORDER_SEQUENCE` | read the end, and go on from there | `racing_publishers_…` |
| That error can reflect uncommitted data | write only once the log's end has been counted up to; keep results until they are under it | the same, and `nothing_is_written_or_forgotten_…` in the engine |
| A broker that forgot the producer takes any sequence | write only on an end asked for under 3 s ago ([50 s at most from a slow broker](bugs/slow-broker-gets-no-results.md)), from the same leader, on the same connection | `a_publisher_that_wakes_…`, `publishing_goes_on_after_…` |
| A power cut takes the tail, or everything | read ends every second; publish again from memory, then from checkpoints | `a_tail_lost_while_idle_…`, `new_results_never_land_…` |
| Somebody else writes, or raises the producer's epoch | step over the records, or hold the partition; see [foreign-results](foreign-results.md) | `strangers.rs` |

With the guards on stale ends taken out, `a_publisher_that_wakes_…` and `new_results_never_land_…` failed, the first
with result number 80 at offset 200. Without idle reads, `a_tail_lost_while_idle_…` failed.

One gap remains, by reasoning: a pause between the last check and the write to the socket, longer than the broker
remembers a producer. Brokers close silent connections long before that, and a starting node checks that they do.

## Racing or hedging

Replicas that always race would double the brokers' work, and a broker logs an error for each lost race (reasoned,
not measured). So the leading replica writes, and its sibling waits 30 ms for word of it ([now 100](our-share-of-the-latency.md)). The sibling then *reads*
the end before it writes, because on a busy machine the word is more often late than the write. Once it has had to
write, it stops waiting until its sibling catches up.

A trial of the publishers alone: two of them, 250k results/s in 10 ms epochs, 64 partitions, three brokers.
Times run from handing a result over to seeing it under the high watermark.

| case | p50 / p99 ms |
| --- | --- |
| no fault (three runs) | 7-12 / 40-63 |
| the second after the leading one is dropped, with nobody told (two runs) | 10-14 / 53-76 |
| a broker paused (two runs) | longest wait 1,389 and 2,483 |

In the run that waited 1.4 s, the broker was fenced after 1.1 s. We did not find why the other took 2.5 s, nor why
one run with a dropped publisher had a p99 of 1.2 s outside that second. The machine's load is the suspect.

## A high watermark that stands still

**Problem.** After a broker was sidelined, one results partition got nothing for 65 s. A leader's high watermark also waits for a replica that is out of sync but has just caught up.
If that replica then stops fetching, the leader looks again only at the next append, or when a follower moves. Our publisher wrote nothing until the high watermark moved, so each waited for the other.

| option | verdict |
| --- | --- |
| Write the next batch above the stuck one | There may be none, and nothing has been counted up to there. |
| Send an empty batch | The broker refuses it before it looks at the high watermark. Reasoned. |
| **Send the stuck batch again** | `bd2e75f`. The broker takes it for a duplicate, appends nothing, and looks again. |

The broker's next sequence says how many results the stuck batch has, so either replica can repeat it. A repeat would be appended if the broker forgot the producer just before it arrived. So it is sent only within
50 s of when this replica last knew the end, and nodes check that brokers remember a producer for a minute longer than they keep a silent connection.
`a_batch_that_is_stuck_above_the_high_watermark_…` failed before the change, and the engine's simulation now holds commits back. No test makes a real broker's high watermark stick.

**What is left.** [A restart](bugs/stuck-high-watermark-outlasted-a-restart.md) and [another writer's batch](bugs/results-waited-though-kafka-ran.md) were dealt with later. If the broker has forgotten the ledger's producer, or soon will, the partition waits until that replica fetches again, somebody writes, or a leader is elected.

## Compression

| batches of 39 results | bytes a result | our CPU, µs (both publishers and the trial) | three brokers' CPU, µs |
| --- | --- | --- | --- |
| plain (two warm runs) | 170 | 0.8 | 10.1-10.6 |
| **LZ4** (two warm runs) | 71 | 0.95 | 9.2-10.8 |

We expected to pay for the disk with the brokers' CPU, as they unpack each batch to check it. No such cost shows.
Batches under 2 KiB stay plain (reasoned, not measured). Brokers spend ten times what we do, so fewer and larger
batches are the next thing to try.

## Wrong guesses

- The first design let go of a result once it was under the high watermark. A tail lost before the next checkpoint
  would then have been in neither memory nor the store. Results now stay until both hold, which costs little, as
  the engine keeps the same bytes for that checkpoint.
- "The end is past my results" does not prove that they are published: a stranger's record looks the same.
  A look at the last batch was [not enough either](foreign-results.md).
