# Timers are rows, and the log servers give the time

## The problem

In a trial as a new user, a hold in a table with `expires_after` vanished while its money stayed held. And with no time in `apply`, a sender whose clock ran fast got 15 authorisations past a limit of five a minute.

## Where the time comes from

| option | verdict |
| --- | --- |
| The leading replica's wall clock | One wrong machine would expire every hold, for good. |
| The log servers' clocks, in lane 0's batch only | This was the plan, and it has a flaw. If everything stops after lane 0 has logged an epoch and before lane 1 has, lane 1 later fills that epoch with new events. They see the time from before the outage, and their timers are due at once. |
| **The log servers' clocks, in every batch; an epoch takes the latest** | Chosen. It costs 11 bytes a batch. |
| Only for applications that ask | Batches that were logged beyond a configuration's end run under the next version. One that began to use the time would see 1970. So every ledger dates its batches. |

Every node already hears each log server's clock once a second, and adds its own monotonic clock's span. That is free, and dates the batches of a ledger without timers. But it trusts one machine's
monotonic clock. So with timers, a sequencer asks the log servers itself and adds nothing: every 10 ms for lane 0, and every 200 ms for the others.

The guard against leaps compares each clock with the latest reading that any clock has given. Guarding the agreed time would be simpler, but would hold the time back for good once a slow clock, which had been the earlier of two, was outvoted again.

## How a timer fires

| question | choice | instead of |
| --- | --- | --- |
| Who knows what is in flight? | The lane. An owner repeats its earliest due timers, with the epoch as of which they are set, and the lane leaves out those that it has ordered since. | Marks at the owner, which need acknowledgements, and lose the order when a message is lost. |
| When is a timer offered? | Once an ordered epoch's time has reached it. An alarm makes lane 0 cut that epoch. | By the owner's clock, which saves an epoch, but gives firings that are not yet due. |
| Where does its result go? | Among the posted results. Those are numbered before they run, so a firing that finds its timer moved has a result too, `timer_withdrawn`. | A new kind of topic for every stream. |
| What names an enqueued event? | The epoch and position of the event that enqueues it, and its key. | A row for each key with a list of events, which a busy key would fill. |
| What is in memory? | The earliest 128 MiB, and a horizon. A search of the state store renews them. | A heap of all timers, at an estimated 400 MB for ten million with their keys alone. |

The alternatives were only reasoned about. None was built.

## Figures

These come from `examples/cards/measure.py`, once each, on an embedded ledger that was built at `opt-level = 1`, with four cores of a machine whose load average was about 70. They show the shape, and are no benchmark. Times are p50 / p99 in ms.

| other timers pending | 1 million | 11 million |
| --- | --- | --- |
| from ready until the first timer fires | 0.7 s | 4.9 s |
| a posted event's answer | 3 / 11 | 3 / 15 |
| a timer's delay, until a read shows its effect | 7 / 20 | 7 / 30 |
| a million fall due at once: until all have run | 8.6 s | 23.6 s |
| a posted event's answer meanwhile | 62 / 100 | 6 / 76 |

The burst is slower beside ten million timers, most likely because it outruns the searches, each of which reads the whole table. So a shard's sustained rate is bounded by the timers that fit in memory over the time of one search.
An ordered index by due time would lift that, at the cost of a second row for each timer, whose key is not known when the event is declared.

Timers that fall due behind such a burst wait for it, once for 17 s. That follows from firing each shard's earliest first, which also keeps one key's enqueued events in order. So we left it.

## What the simulation found

The first runs with `--timers` failed in four ways, all in the simulation itself. It compared a fired event with a placeholder, sent such placeholders again, left timers' rows out of its bounds on sizes, and lacked the posted partitions that no client had used.
The last showed the engine holding firings back while results cannot be published, as it should.

With the bug `a-search-misses-unstored-timers` planted, a run never ended, since it waited for the firings to stop. It now fails a script that is fired 50 times.
