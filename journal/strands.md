# Running one executor's groups on several cores

**The problem.** Lending, running and returning are serial between epochs. On one shard a single job ran the whole epoch, at 585 ns an
event, and 1,500,000 events/s leave 667 ns for all three steps.

**Method.** `cargo run --release -p ledgerline-simulator --example stages` (52a202b) posts the standard load to one real replica, in
epochs of 8,000 events, with no disk or socket. It prints the thread's CPU time for each kind of job. Unless they say otherwise, figures
here are its best tenth of epochs, in ns an event, on an AMD EPYC VM that others were building on. One binary gave up to 1.6 times as much
from run to run there, so each figure is the best of four runs that were made beside the version before. They are a guide, and not rates.

## The options

Replicas compare payloads, and may have different cores. So whatever is done must give the same bytes, cut the same slices, and defer the
same reads. The first three options were only reasoned about.

| option | why not |
| --- | --- |
| The planner splits an executor's work, the same for every node | It changes the protocol, every part needs slices of its own, and a node with one core pays for the split too. |
| The executor copies each part's transactions and renumbers its rows | That copy costs about what it saves with up to four parts, and rows that several parts read need an account of their own. |
| Fork and join inside one job, on the owners' threads | A poison event would hang a thread that the engine waits for, and the guard names only calls on a job's own thread. |
| **Strands: ordinary jobs that each read everything, and run their own groups** (c741894) | |

A job deals the groups into strands while the rows are on their way. The strand that ends last joins their outcomes and rows. A strand gives up if a
serial run *might* have ended its slice or deferred a read, if a row is withheld, or if the guard holds an event. The slice then runs
serially, so the rules of slices exist once. That wastes at most one slice, and loans of over half a slice are never tried in strands.

| load, at 15385b5 | serial | all strands | the longest strand | join |
| --- | --- | --- | --- | --- |
| standard, 3 strands | 405 | 440 | about 155 | 28 |
| uniform, 4 strands | | 428 | 113 | 25 |
| hot-merchant | | 460 | 119 | 27 |
| zipf-wallets | | 535 | 329 | 38 |
| one-group; all-fx | 396; 529 | not split | | |

Only the first row's totals are the best of four; the rest are single runs. Dealing takes 21 more. So strands cost about a fifth more CPU,
and take the serial path from 405 to under 200. Every strand passes over the others' transactions, which is why there are four at most.
An executor splits only work of over 1,500 events that is a third larger than the epoch's largest group, and only with four cores or more.

**Checks.** The simulator gives every process its own number of strands, so a difference shows as a disagreement. In 400 seeds, 21,053
epochs were joined and 3,560 gave up. Four planted bugs are each caught by seed 2. A real process names two events that hang in one epoch,
and takes their rejections in either order.

## On a quiet machine, the gain is small

A 32-core AMD EPYC VM that ran nothing else; main at 939fbe6, with probes added; embedded, 10M wallets, 1,300,000 posted events/s offered
for 10 s, all files in memory, the prebuilt RocksDB, and under 1 s of waiting for the host in a run. Three runs of each, in turn, all verified.
Runs this short are only good for comparing. Neither side held the rate.

| | one strand | up to four |
| --- | --- | --- |
| results a second | 824,000; 993,000; 1,071,000 | 1,068,000; 1,072,000; 1,126,000 |
| the node's CPU, in µs an event | 8.7; 7.1; 6.7 | 7.6; 7.5; 7.3 |
| running an epoch of 16,000 events, in ms | 12.5 to 16.9 | 7.0 to 7.5 |
| waiting for the engine's thread to start the join, and joining | | 1.1 to 2.7, and 1.4 |
| from then until the engine's thread takes the rows back | 0.8 to 2.1 | 2.0 to 2.7 |

There the `stages` example gave 936 to 969 ns for executing at 52a202b, and 614 to 621 now, or 237 to 248 for the longest strand. Declaring
went from 461–467 to 502–506, and planning from 220–231 to 205–212. Declaring took over the engine's copying and hashing.

In the running ledger the longest strand took nearly twice what it takes in the example, probably because its input was written by other cores.
And the engine's thread, which lends and takes back for other epochs meanwhile, was slow to notice that the strands had ended. At first the
join was a job of its own. Now the last strand does it (cda306e), which removes that wait; the rate has not been measured since.

## What was not built

- **The largest group by its dependency graph.** In the runs above that group is half of the time between two epochs, and alone would allow
  about 2,200,000 events/s. The engine's thread, with its lending and taking back, is busy for most of that time too, and CPU is over its budget
  of 5 µs, to which a hand-over between cores for each edge would add. It is the next step once those are mended, and for loads that are all
  one group, which strands do not split.
- **Splitting the planner, or a batch's declaration.** Neither is serial between epochs: several epochs are declared and planned at once, on
  the pool. They take 295 and 130 ns an event, which for an epoch of 3,000 events is 1.3 ms of latency. What was serial was the engine's thread
  copying and hashing a batch's keys and transactions. The job now does that for the keys, and a lone executor takes the transactions
  uncopied (7d1daa7).

## Smaller steps

| step | before | after |
| --- | --- | --- |
| a number of one byte is read without a call (3f13370): strands; deal; plan | 475; 37; 140 | 449; 21; 129 |
| a loop of its own for passing over a transaction (15385b5): strands | 449 | 437 |
| Tallyway reads eight digits at a time (c1d4752, dropped): declare | 301 | 294, within the noise |
| escaping an event for `.posted` without branches (dropped, not committed): answer | 214 | 235 |

**Wrong guesses.** The example promised that strands would halve the serial path, and the ledger gained 8%. The last two steps looked like the largest items in their profiles, and gained nothing.

## Revisited: strands are deleted

The first of the options above, which we had only reasoned away, turned out faster and smaller. [A small ledger now has several executors on each shard.](a-million-a-second.md)
