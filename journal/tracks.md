# One conflict group on several cores

**The problem.** An epoch lasts as long as its largest group runs. With the standard load that group is 38% of a large epoch, and with wallets at Zipf(0.99) it is 70%, though their longest chains of writes are far shorter.
It was the first limit both [on one server](a-million-a-second.md#what-limits-it-now) and [on 16 shards](runs/benchmarks-scale.md).

**Method.** All figures are from one 32-core Xeon VM, on which others were building. Events were posted, there were 10M wallets, and the ledger's files were in memory.
The runs lasted 5 s and **were not verified, so they compare and are not held rates.** Stolen time was not recorded. `cargo run --release -p ledgerline-simulator --example stages -- --tracks N` times the executor alone.

## The options

Replicas compare their payloads, and differ in their cores. A thread can lose its core at any time, and an application can hang on any event. Only the last option was built.

| option | verdict |
| --- | --- |
| A task for each transaction, which starts when those before it have run | A transaction takes 0.7 µs, which is a few trips of a cache line between cores. |
| The planner splits a group among executors, which pass rows on by messages | Every node would split alike, whatever its cores, and every part would need slices that agree with the others'. |
| Cut the epoch into windows, and run each window's groups side by side | The FX positions join the busy merchants within a few hundred events, so a window has nearly the same large group. |
| Threads that share the rows, and wait for each other's progress | It needs a lock for each row or unsafe code, and a writer must also wait for earlier readers. |
| **Tracks: a static schedule, private copies of rows, and hand-overs** (`61422fb`) | |

While the rows are on their way, a job gives each transaction to the track on which it would end first. A track copies each row that it needs, from the loan or from the track that last wrote it.
No job depends on another being awake: any job runs any free track, and one that has spun for some hundreds of microseconds ends, unless it is the last. Tracks give up wherever a serial run might have cut a slice or deferred a read,
as [strands](strands.md) did. They are not used for a group of under 3,000 events, or if the schedule promises to save less than three tenths.

The other executors of such an epoch now get shares of half the largest group, or they would be the limit in its place.

## Hand-overs are the cost

The first schedule balanced the tracks, and so handed over 0.35 to 1 rows for each transaction, each in an allocation behind a `OnceLock`. In `stages` it gained nothing on the standard load.
`d7e947a` charges a track extra for each row that it would fetch, and passes a small row in one cache line by plain stores.

| three tracks; what a fetched row is charged, in transactions | 0 | **4** | 16 | 64 |
| --- | --- | --- | --- | --- |
| standard: hand-overs for each transaction; the schedule's length against a serial run | 0.45; 0.45 | 0.23; 0.48 | 0.18; 0.59 | 0.10; 0.70 |
| Zipf wallets | 0.85; 0.41 | 0.37; 0.44 | 0.30; 0.51 | |

Scheduling takes about 100 ns for each transaction of the group, and nothing waits for it. Reading the loans and joining the tracks take 100 to 130, and those are serial.

## What it gains

An embedded ledger on 20 cores was offered more than it could run, at `d7e947a`. These are results a second, in thousands, from rounds in which the settings took turns.

| tracks | standard | Zipf wallets | every event crosses currencies |
| --- | --- | --- | --- |
| 1 | 1,546; 1,775; 1,759 | 1,156; 1,294; 1,232 | 917; 815 |
| 2 | 1,629; 1,858 | 1,574; 1,586 | 935; 872 |
| 3 | 1,679; 1,811; 1,846 | all 1,500 that were offered; 1,589; 1,721 | 833; 903 |
| **4** | 1,717; 1,728 | all 1,800 that were offered, twice | 858; 858 |

**With Zipf wallets, four tracks give at least 1.4 times the rate,** for up to an eighth more CPU an event, so they stay. A node has one for every two cores, and four at most.
**The standard load gains nothing that we could tell from noise.** Another limit is just behind the group there; earlier profiles suggest the engine's thread. When every event crosses currencies, the eight positions leave no schedule that is worth using.

Nor do they cost the standard load anything there. At 1,300,000 events/s, eight runs in turn took 7.9 to 8.8 µs an event without them (`f5463d6`), and 7.7 to 8.7 with them (`5d50da3`). On an EPYC VM
[they may](runs/benchmarks-one-home.md): runs with them took about a tenth more than runs without, but those were on another VM.

A ledger of 2 shards × 2 with three log servers shared all 32 cores with its load, and so was short of CPU. Tracks made no difference there. These are p99s in ms, from two runs each.

| tracks | standard, 1,000,000/s | Zipf wallets, 750,000/s | all crossing, 750,000/s | one group, 750,000/s | Zipf wallets, thousands finished of 1,300 |
| --- | --- | --- | --- | --- | --- |
| 1 | 108; 89 | 47; 46 | 354; 99 | 62; 40 | 1,099; 1,067 |
| 4 | 93; 76 | 51; 41 | 432; 68 | 49; 40 | 1,043; 1,078 |

[On 12 shards of separate machines](runs/benchmarks-scale.md#the-top-rate), nodes with tracks finished 31% more with Zipf wallets than nodes that counted on three cores, and 7% more of the standard load, in one run each.

## The longest chain, and splitting a transaction

A chain of writes to one row runs at the speed of one core: 650 ns an event in `stages --load one-group`. We asked what could leave that core, by two changes that were never committed, in three runs each.

| change | ns an event | so that step takes |
| --- | --- | --- |
| none | 647 to 652 | |
| the outcome is not written as JSON | 607 to 610 | 41 |
| the keys and the event are unpacked twice | 726 to 728 | 77 |

Moving both steps to other cores could save 18%, before the typed event and its output had crossed between cores, which costs about as much. So it was not built. The rest is the application's `apply` and its rows.
That function reads the hot row among the cold ones, and may abort after any of them, so only its author could split it. [Credits that commute](commuting-credits.md) offered that, and gained little.

## Checks

The simulator gives each process its own number of tracks, so any difference between them stops the ledger. In 3,000 seeds, 29,760 groups ran on tracks. Four planted bugs are each caught within twelve seeds.
There a job runs to its end before the next begins, so two tests use real threads: five loads are verified against the serial model, and two events that hang on two tracks of one group are both named and rejected.

## Wrong guesses

- That `stages` would predict the ledger. With three tracks it showed a gain of 0 to 30% for Zipf wallets, at half as much CPU again, and we nearly deleted them. Its threads start cold, and fault their memory in.
- That more slack in the schedule would spare tracks their waits. Taking a hand-over to last twelve transactions, and not two, only made the schedule longer.
- That the standard load would gain most. It was the load that this was built for.
