# The short cut from executor to executor

Measured on separate 4-core AMD EPYC VMs with shared hosts: 8 shards × 2, 11 or 12 brokers, 40M wallets, the standard
load. These are single runs of 15 to 25 s, made to choose a direction, and not verified. Each cluster was on other
hosts, so compare the stages within a row, and not the rows' totals.

## The problem

An epoch could lend only once the one before had returned. At 1,000,000 events/s that round trip took the whole
interval, so epochs grew to 22,000 events, and every stage grew with them. Worse, the ledger could then drain only
820,000 to 1,180,000 events/s. After one stall it stayed behind for 11 s, with half of every CPU idle and up to 220 ms
of each epoch spent waiting for its turn to lend.

Yet fewer than one row in thirty is used by two epochs in a row, mostly merchants and the FX positions.

## Options

| option | verdict |
| --- | --- |
| Return the busy rows first, and lend them last | An executor cannot know which rows the next epoch needs. Nor can an owner when it lends, unless it waits an epoch for that plan. Reasoned. |
| Keep the largest group on one executor | Rows still move between it and the small groups in every epoch, so the wait stays. Reasoned. |
| Run the largest group on several cores | Its longest chain is perhaps a third of it, but a 4-core node has no cores to spin. Reasoned. |
| Make `apply` cheaper | Thin or fat LTO and one codegen unit gave 570 to 630 ns an event, against 620. |
| **Owners redirect, and executors forward** | 2599b91. |

An owner compares the new epoch's cells with the last one's. It lends all others at once, and asks the last executors
to send the common rows straight on. Both messages are under one byte an event. What is redirected depends on the two
plans alone: if it also depended on what had already come back, replicas would differ. That is now a planted bug.

| at 1,000,000/s, ms after the cut at the slowest node | fetched | lent | waiting to lend, median / 90th percentile |
| --- | --- | --- | --- |
| before (`a149545`) | 61 | 83 | 22 / 140 |
| with the short cut (`dfede93`) | 52 | 53 | 2 / 4 |

The waits are differences between those percentiles. The second row also has [the memory thread](fresh-memory.md).
With that alone, 800,000/s waited 3 / 5, so at that rate the short cut adds little; we lack its like at 1,000,000.

**Costs.** Two more kinds of data, so epochs under 4,500 events go without. So do ledgers that need relays, and
applications with a table that expires, since only an owner knows a row's deadline.

## The same wait at every checkpoint

Cells belong to a generation, so nothing could be reserved past a checkpoint until its rows were back. The epoch after
one was answered 17 ms later than usual, and the next ten up to 30 ms later. At 1,000,000/s a checkpoint comes every
3.3 s, so those epochs *are* the p99. ad0e603 lets the old generation close while the new one opens, and copies the
common rows at the seal.

That took the first epoch's fetch from 24 ms after its predecessor's to 6. **It did not remove the hump:** the next
dozen epochs are still 15 to 30 ms late. The suspect is that all nodes sort and upload at the same moment, on 4 cores.

## Wrong guesses

We expected this to hold 1,000,000/s. It only moved the wall to Kafka: at that rate a source's broker took 29 ms to
acknowledge an event at the median and 100 ms at the p99, before Ledgerline had seen it.

## For middling epochs too?

A replay runs the log's epochs with no pause between them, so there the round trip is all that counts. At 250,000/s on one machine they have about
2,000 events, and get no short cut. On a 32-core Xeon VM with the data in memory, every node was killed with 12 s of input to replay, and then
again. The live figures are from two runs of 6 s, and none of this was verified.

| the short cut from | the replay, s | live: nodes' CPU, µs an event | p50, ms |
| --- | --- | --- | --- |
| **4,500 events** | 5.1, 4.9, 4.9 | 26.1, 26.8 | 26.0, 26.0 |
| 1,500 | 4.3, 3.9 | | |
| 750 (`36fb700`) | 4.6, 4.0, 4.4 | 29.5, 29.3 | 27.6, 27.0 |

Half a second of a rare replay is not worth a tenth more CPU all the time, so it stays as it was. About one epoch in seven of a replay also stalls
for some 5 ms. That is what [a fresh page](fresh-memory.md) costs here, and a new process has many, but we did not prove it.

## Revisited: one shard forwards from 750 events on

On one shard the extra messages never leave the process, so the cost above does not apply. An embedded ledger with 10M wallets took 10 million posted events at 500,000/s, in epochs of about 1,950, and replayed them all after a kill.
It had 20 cores of a Xeon VM whose other cores were overloaded, and its files were in memory. The runs took turns, and were not verified.

| forwarding from | from the start until ready, s | live at 500,000/s: CPU, µs an event | p50, ms |
| --- | --- | --- | --- |
| 4,500 events (`3a2b80e`) | 14.4; 13.6 | 8.9; 7.6; 7.5 | 15.7; 12.4; 12.5 |
| **750** | 11.9; 11.3 | 8.9; 7.6; 7.4 | 14.3; 11.6; 12.0 |

Loading the tables takes 0.8 s of that, so replay went from about 760,000 events/s to 920,000. It still waits for each small epoch's turn to lend, and so **misses the goal of 1,000,000.**
