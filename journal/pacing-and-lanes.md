# Pacing epochs, and where lanes live

Measured on separate 4-core AMD EPYC VMs with shared hosts (8 shards × 2, 40M wallets, the standard load), in single
unverified runs of 12 to 25 s. The same setting gave a p99 of 270 ms and of 112 ms minutes apart, so trust the medians
and the stage times. [one-machine-tuning.md](one-machine-tuning.md) has lane counts and intervals on one machine.

## Where an epoch's time goes

Median ms after the cut, at the slowest node, at 600,000 events/s (`4249574`):

| logged | declared | planned | fetched | lent | returned | answered |
| --- | --- | --- | --- | --- | --- | --- |
| 23.5 | 24.3 | 32.5 | 35.1 | 36.8 | 41.5 | 44.7 |

The median lane is logged after 14.5 ms, but an epoch waits for the slowest. About 35 ms more are spent before the cut
and after the answer, in the sources and the results topics.

## When to begin an epoch

The design said that homes pace themselves by progress: begin an epoch every 10 ms, unless too many are unfinished. At
750,000 events/s, lending and returning took 11 to 12 ms an epoch. So the limit was always reached, and every epoch stood
15 to 25 ms in a queue for its turn to lend. A low limit shortens that queue, but also has to cover the order log's fsync:
with 5, one machine topped out at 706,000/s with 13 cores idle, and with 10 it kept up with 750,000/s.

| option | commit | offered | waiting to lend | p50 / p99 ms |
| --- | --- | --- | --- | --- |
| fixed 10 ms, 5 in flight | `56c53e6` | 750k | 9.4 ms | 112 / 328 |
| fixed 15 ms (two runs) | `56c53e6` | 750k | | 145 / 301, 251 / 848 |
| fixed 20 ms | `56c53e6` | 750k | | 124 / 565 |
| fixed 10 ms, 8 in flight | `f8c885b` | 600k | 7.7 ms | 109 / 209 |
| **the recent round trip plus 3 ms, 8 in flight** | `d11e451` | 600k | 1.8 and 1.1 ms | 80 / 270, 79 / 112 |

A fixed longer interval gained nothing that we could see through the noise. Following the round trip removes the queue,
and lets the limit be generous. `2655c48` also keeps the interval at a third of the time that ordering takes, up to 30 ms,
so that slow brokers get fewer requests. That rule is reasoned; we have no clean comparison for it.

## Which brokers hold what

Brokers were 60 to 75% busy at 250,000 events/s, mostly in the kernel, and hardly busier at twice that: they pay per
request. Kafka deals partitions out in turn, so each home talked to every broker in every epoch. `44e15fb` puts a lane's
sources and results on one leader. On six brokers at 250,000/s, one broker's Java went from 158% of a core to 128%
(both in their first minute, and the later run also batched its load every 10 ms instead of 5, so this is no clean figure).

An epoch waits for all lanes, and so for every broker that holds any. `f8c885b` gives the order log three brokers of its
own when there are nine or more:

| at 750,000/s | p50 / p99 ms |
| --- | --- |
| 8 brokers hold everything | 112 / 328 |
| 8 for sources and results, and 3 for the order log | 113 / 238 |

The second row has more machines as well. One VM whose host took a third of its time set the latency of the whole ledger
until we left it out. A slow broker is the one slow part that Ledgerline cannot hide.

## Wrong guesses

- We looked for the tail in TCP timeouts and fsync. Probes on twelve brokers saw no timeout in 40 s, and fsyncs over 35 ms
  only at a few moments, on all brokers at once, probably when the order log was trimmed.
- We took the first 12 s after a start or a rise in rate for a scheduling problem. It is the first touch of fresh memory,
  2 s a gigabyte on these VMs. Checkpoints now also begin at 256 MiB, so that a node's memory stops growing with the rate.

## What stands in the way of more

Lending, running and returning are serial from epoch to epoch: about 5 ms plus 0.65 µs an event here, which ends a little
above 1,000,000 events/s however many shards there are. About half of it is running the largest group.
[The short cut](the-short-cut.md) has since taken all but the running out of that loop.
