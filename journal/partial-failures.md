# No wait of half a second: partial failures, planned changes, and the fixed cost of an epoch

**The problem.** A zone's loss had cost 2.8 s at 600,000 events/s, a log leader that only the nodes could not reach 3 s,
and a resize 1.7 to 2.5 s. Those runs were on machines where waits without any fault reached 550 ms, so nothing under
a second could be told from noise.

## First, an exact clock

`simulate-cluster --waits` runs real nodes in three zones under a steady load, with a client that follows franz-go's
rules. Threads take no simulated time. So it shows timeouts and round trips exactly, and nothing of CPU or bandwidth.
These are the longest waits in ms, over two or three seeds each.

| what happens | before | after | what cured it |
| --- | --- | --- | --- |
| nothing | 21 | 11 | cutting by progress |
| a zone falls silent, or loses power | 253 to 590 | 164 to 397 | beats every 25 ms and not 40; the client's timeout |
| a shard's last replica pauses for 250 ms, again and again | 4,849 to 6,056 | 270 to 350 | it stays in the metadata |
| no node reaches one log server | about 2,000 | 59 to 72 | hedged appends |
| one node reaches no log server | 494 to 579 | 359 to 467 | lag counts after 250 ms and not 400 |
| two zones part | about 2,000 | 100 to 459, in 16 seeds | hedged appends; an unheard sibling's lane is taken sooner |
| a zone flaps | 449 to 480 | 356 to 417 | |
| a slow log server or fsync | 21 to 73 | 12 to 73 | Nothing was wrong. |
| a node stands still for 300 ms of every 500 | 192 to 282, with a p99 of 130 to 148 | 127 to 148, with a p99 of 11 | it stays out of the metadata after a pause |
| a zone loses 5% of its packets | 611 to 631 | 34 to 207, in ten seeds | its nodes leave their clients to their siblings |
| a resize | about 3,000 | 1,064 to 1,078 | see below |
| an activation | about 3,000 | 910 to 949 | see below |

**A silent zone** costs the time until peers drop it, 50 ms until the client next asks, and then one timeout for each
silent node that it asks in a row. With two nodes in the zone that was 200 + 50 + 2 × 160. Beats every 25 ms alone gave
498 in one seed. So the documented timeout of franz-go, and the simulated client's with it, went from 150 to 120 ms,
which bounds the sum at about 470. A zone with three nodes can still exceed 500. The first simulated client also waited
for further metadata after its broker had been dropped, which franz-go does not, and that was corrected in the same step.

**On real processes** `scripts/zone-trial.sh --proof` ran once, before the cure for pauses. It had 2,000 events/s on four cores,
at a load average of 70, and steps of 5 s. Every answer was verified, and it failed: the p99 was 455 ms, and seconds without
a fault reached 100 to 300. The longest waits were 516 for a zone's power, 1,647 for a slow node, 195 for a slow log server,
954 for a partial split, 1,466 for loss, 688 for flapping and 1,565 for the resize. The activation came after the load had
ended, which the script now refuses. The slow node had been dropped and named again at each pause, so we gave it a
probation. That this caused its 1,647 ms is a guess.

A deploy then ran once with each build, at load averages of 300 for the new and 580 for the old. Both verified. The activation's
longest wait was 1,925 ms against 4,686, which says little at such loads. In both the resize outlasted the load.

## Cutting by progress

An epoch now begins when the last has run, if that is sooner than the clock. Its batch then travels with the last one's
receipt. In the simulator, at 143 events/s, p50 and p99 went from 13.1 and 19 ms to 7.9 and 10, and epochs from 91 a second to
143. That load flatters it, as each event finds the last epoch done. A dense one still waits half an epoch. Nothing changes
where an epoch takes over 10 ms, or where `epoch_interval_ms` is set, as `local up` does on a machine with spare cores.

## Hedging an append

| option | verdict |
| --- | --- |
| Copy every late record to every follower | It triples the appends of a log that is only slow. |
| Probe the leader, and reroute if it is silent | It copies nothing, but misses one stuck connection. |
| **Copy only the oldest record, and keep to the route that answers first** | A slow leader commits the original first. So a copy that wins proves that the path is at fault. |

The first version counted its attempts through a list of followers. When two zones part, one follower leaves that list as
it campaigns, and the other was then never tried. One seed in three waited 1.8 s, until the node's watch of the leader
failed. We found that by reading, and the fix redrew the seeds. So the evidence is only that none of 16 has failed since.

**Not built: passing on which peers a node hears.** It would stop metadata from flapping while two zones part. But a client
inside one of those zones would then be sent to the other for good, where today half of its answers are right.

## Two zones part under load

On separate machines at 600,000 events/s, the shards with a replica in each of the parted zones waited 0.4 to 5.6 s. The simulator had
shown at most 459 ms, because its light load left each lane idle between batches.

A gateway reaches only one of those replicas, so each holds batches that the other lacks, and both append. The loser can cut a batch that
might count only once it has read the winner's, and by then the winner's next is under way. So it wins only when the winner's pipeline runs
empty. `simulate-cluster --waits --busy-split` keeps the pipelines full, with 24 producers and fsyncs of 15 ms.

| option | verdict |
| --- | --- |
| The winner yields when it sees a loser's batch (reasoned) | It serves every kind of request. But each turn drains the lane's pipeline, and every epoch of the ledger waits for that lane. |
| Name an unheard node while some peer's beat says that it misses none (reasoned) | It steadies the metadata, but both replicas still have clients. It also strands a client inside either zone, as above. |
| **The winner takes the produced batches out of the loser's skipped records** | The log carries what the mesh cannot, for one more round. No byte changes, nor any rule for taking over. |

These are the longest waits in ms, for seeds 0 to 3. The last two rows had the simulator's constants changed by hand.

| producers, fsync, time between events | before | after |
| --- | --- | --- |
| 24, 15 ms, 7 ms | 5,292, 5,251, 5,282, 6,259 | 201, 210, 197, 205 |
| 24, 8 ms, 3 ms | 2,503, 190, 5,270, 4,850 | 171, 174, 423, 185 |
| 6, 8 ms, 7 ms | 2,097, 878, 270, 1,604 | 143, 153, 161, 161 |

Seeds 4 to 19 of the first row then took 193 to 230 ms. The metadata still flaps, so that was not the cause here. We have not repeated the run on separate machines.

An adopted copy is like one that the mesh has delivered late, and the sequences judge it as any other. But its gateway cannot
[withdraw](stalls-and-idempotent-producers.md) it. So a replica adopts nothing in a replay or from a batch that is over a second behind its own count of the lane's time, and drops what it has not
logged within a second. That keeps it within a stall's first 2 s, whose batches could never be withdrawn. While siblings hear each other, nothing is adopted.
The first version compared with the time of the last logged batch. That stands still in a stall of the log, after which a withdrawn batch looked fresh.

**What is left.** The log omits a batch's schema ids, so streams with a registry are not served this way. Nor are posted events, reads and groups' calls.
Those still need their replica to win the lane.

## Not cured: a replica that lags a little

In the same run, a replica on a starved host got its lane's batches 100 to 370 ms late for seconds. It was mostly under the 250 ms at which it sends its
clients to its sibling, and they waited 1.3 to 2.5 s. We did not find what multiplies the lag. A guess is that the host also served its clients more slowly than
they sent. The simulator's threads take no time, so it would not show that.

One option is to count the ticks at which a replica is 100 ms behind, and leave the metadata when most of the last second's were. On busy
hosts that would move clients more often, so it needs a run on separate machines.

## A lossy zone

The ledger itself hardly notices, as payloads have two senders and the log a quorum elsewhere. The waits are on the clients'
own connections. TCP resends a lone packet after 200 ms and then after 400, and one request in 400 is lost twice. A
lower `TCP_RTO_MIN_US` would help only what the node sends. So a node reads the retransmissions of its mesh links from
`TCP_INFO`. If 1% are lost on most links, and a sibling says that its own are not, it leaves the metadata. In overload both
replicas lose packets, and neither leaves. On loopback, busy links resent about one packet in 500, all needlessly, so those
that the receiver reports as duplicates do not count. The cure took seeds 9 and 24 from 636 and 407 ms to 140 and 207.

## A reconfiguration

With 12 ms for a request to the store, an activation took 1,830 ms from its approval to the first epoch, and clients then
slept for another second, because nodes had dropped each other from the metadata as they restarted.

| step | before | after |
| --- | --- | --- |
| the last checkpoint, and noticing it | 280 | 320, in another seed |
| finding the new identity | 50 | 55 |
| standing down in the store | 150 | none |
| checks of the build, and the settings | 200 | beside the restore |
| restoring the tables | 150 | 170 |
| placements, poison cases, histories, builds and topics | 510 | 350, or 200 without `placed_by` |
| the order log's record and two depositions | 330 | 50 |

The node's deposition stands through a reconfiguration, since it reads the same timelines afterwards. It is written again
if the store does not show it, or if a lane is new. What is left is about 70 requests in a row. Getting under 500 ms needs
a replica that begins from its predecessor's memory, while the last checkpoint is still uploading.

## The fixed cost of an epoch

On four cores of a busy VM, 2 shards × 2 with four lanes took 2.1 cores at 2,000 events/s and about 100 epochs a second.
The three log servers took 0.85 of them, or 1 ms for each append. An append is eight messages and up to three fsyncs,
with three threads for each. The profile is flat: half is in the kernel, mostly wake-ups, and no function of ours or
of openraft has 1%. So the cost follows the number of appends, which is twice the lanes for each epoch.

| tried | result |
| --- | --- |
| Two lanes in place of four, at 20,000 events/s | The log servers took 545, 577 and 514 ms a second, against 717, 801 and 529. The nodes' engine and I/O threads took 712, 776 and 680, against 848, 907 and 668. In the third pair the four lanes were starved, and had fewer epochs. |
| One I/O thread in place of 32 | 428 ms a second against 460, in one run each. The wake-ups follow the messages. |
| A log that is written in place | An fsync of 4 KiB took 0.87 ms after an append, 0.63 in place and 0.49 with `O_DIRECT`. At 32 KiB all took 0.8 to 0.9. |
| Dropping synced pages from the cache | A buffered write costs 2.5 ns a byte either way. That is 0.4 µs an event on three servers, and only `O_DIRECT` avoids it, which raft-log cannot use. |
| Holding a receipt for the next batch (reasoned) | It halves the log's rounds for half an interval of waiting. Doubling the interval costs the same wait, and halves everything. |

**Not built: a leading replica beside its log leader.** It would save about 1 ms in each round. A replica that simply steps
in loses to a sibling with batches under way. So the incumbent must name its successor in a batch's header, and then stop.
