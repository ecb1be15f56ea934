# Overlapping planning with the order log's fsync

**Problem.** Nothing happens to a batch while Kafka syncs it. On separate machines at 600,000 events/s, the median
epoch's slowest lane was logged 23.5 ms after the cut, and the epoch was planned at 29.7, fetched at 35, lent at 36.8
and returned at 41.5. Declaring, planning and fetching change nothing, so up to 11 ms could move into the wait.

## What was built

Commit 3628af3, on with `overlap_log = true`.

1. A lane's author declares its batch at the cut, and sends that *early* to every replica of the planner.
2. With an early declaration from every lane, the planner plans, and sends the plans early.
3. Owners find cells for an early plan and fetch its rows. They lend nothing.
4. Once a batch is read back from the log, its home reuses the declaration if the batch's digest is the same. Whoever
   has the right guess is only offered the real data, and takes the guess in its place by its digest.
5. The planner reuses its plans if the real declarations are the same bytes, and an owner its cells if the loans are.

So two small messages still follow the log, in place of two large ones, two jobs and the fetch. A wrong guess, after a
sibling stepped in, costs the work twice and leaves cells that nobody writes. Guesses are never kept, asked for or
compared between replicas, so recovery is as before.

| other options, reasoned and not built | why not |
| --- | --- |
| Every owner hears from every home that its batch is logged | Saves one small hop, for lanes × shards messages an epoch. |
| Lend and run early too | Needs undo at owners, and a wrong guess spreads to later epochs. |

**Costs.** A declaration crosses the network three times and not twice, because the author's sibling doesn't know that
it was sent. That sibling still declares after the log. Owners get a second way to reserve. Above
`relay_above_shards` it is off, as guesses don't go through relays.

## Measured

32-core Xeon (Emerald Rapids) VM, shared with builds at a load average over 100. 3 shards × 2 replicas, 1M wallets,
100,000 events/s for 15 s, before the commit's last rebase. Medians over epochs, at the slowest node, in ms:

| run | overlap | logged | then until planned | until lent | until answered |
| --- | --- | --- | --- | --- | --- |
| 1 | off | 187.9 | 48.1 | 176.5 | 241.8 |
| 2 | on | 61.9 | 4.9 | 17.1 | 33.5 |
| 3 | off | 25.5 | 4.5 | 7.6 | 12.2 |
| 4 | on | 41.2 | 2.2 | 5.3 | 14.1 |

The machine's noise is far larger than the effect, so these decide nothing. `verify` passes with it on, and so do 5,000
seeds of the simulation, in which three in four draws of settings turn it on, so that nodes differ.

## On separate machines, and the first choice

4-core AMD EPYC VMs with shared hosts, 8 shards × 2, 11 brokers, 40M wallets, the standard load at 400,000 events/s.
The nodes were restarted on one ledger between runs of 12 s, in this order. They were not verified.

| overlap | p50 ms | p99 ms |
| --- | --- | --- |
| off | 54 | 86 |
| on | 52 | 154 |
| off | 72 | 176 |
| on | 58 | 159 |

The median gains 2 to 14 ms, about as predicted. The p99 is set by stalls of the order log, which overlapping does not
shorten, and it is the p99 that decides a held rate. That does not pay for a second path through planning and reserving,
so **it was not kept then**.

## Brought back

Once [fresh memory](fresh-memory.md) and [the wait to lend](the-short-cut.md) were gone, declaring, planning and
fetching were the longest stretch left: 26 ms after the log, at 1,000,000 events/s. fdeb115 builds the overlap again,
more simply, and calls what is sent early a *guess*.

- An owner uses a guessed plan only to fetch. It reserves again from the real plan, when every key is a hit, so there is
  one way to lend.
- The author's sibling only offers its declaration, so that crosses the network twice, as without guesses.
- Only large epochs are guessed at (`guess_from_events`), since small ones gain a millisecond for more messages.

That stretch then took 13 ms, on other hosts. These ran in turn on one ledger, at 700,000/s for 14 s, on the same kind
of machines. Every result was checked, but not the final tables.

| | p50 ms | p99 ms |
| --- | --- | --- |
| neither the short cut nor guesses (`82305b4`) | 116 | 243 |
| both (`d390a20`) | 88 | 150 |
| the short cut alone | 114 | 258 |
| neither | 103 | 184 |
| both | 99 | 241 |

**It is kept**, for about 15 ms at the median. The p99 still follows Kafka more than it does us: the third run's sources
took 128 ms to acknowledge at their p99, and the fourth's 50.

## Measured alone, with the quorum order log

The order log now takes 4 to 11 ms where Kafka took over 20, so there is less to overlap with. [These runs](runs/benchmarks-scale.md) turned only speculation on and off, in turn, on 4-core AMD EPYC VMs with shared hosts.
Events were posted for 12 s a run, on 40M wallets and two replicas. At 4 shards every answer was verified, and the hosts stole 1% at most on average. At 16 none was, and they stole 2 to 3%, and up to 41% from one machine.

| shards; events/s | p50 ms: on | off | p99 ms: on | off | nodes' µs of CPU an event: on | off |
| --- | --- | --- | --- | --- | --- | --- |
| 4; 250,000 | 27, 26, 24 | 26, 25, 24 | 56, 39, 135 | 39, 38, 38 | 26.1 | 24.8 |
| 4; 750,000 | 63, 75, 52 | 67, 77, 51 | 213, 197, 729 | 166, 167, 668 | 16.8 | 16.7 |
| 16; 1,250,000 | 63, 66, 65 | 69, 75, 71 | 125, 142, 118 | 125, 139, 130 | 23.3 | 22.2 |
| 16; 1,500,000 | 142, 153, 182 | 94, 165, 122 | 240, 297, 490 | 159, 449, 206 | 19.9 | 19.5 |

**It gains no tenth in rate, p99 or CPU in any of these.** Its one clear gain is 6 to 9 ms at the median on 16 shards, below their top rate. Log servers with slow disks were not tried.

**So it is deleted** (`d1408e4`), which takes 307 lines out of the engine, and one kind of message out of the protocol. If the order log ever takes 20 ms again, this is the first thing to bring back.

## Wrong guesses

- That any digest could confirm a guess. A planner then took its own early plan on its sibling's word, and finished
  the epoch without having made the plans that it owed to others. The simulation failed one seed in ten. Data that a
  shard owes itself is now always made.
