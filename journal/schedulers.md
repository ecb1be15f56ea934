# Calvin against conflict groups

**The baseline is `12f2cd7`**: Calvin, doing the main job, with `scripts/benchmark.sh`. `d42101b` is the same code with
conflict groups, and `14c5d85` removed Calvin. The two were written within minutes of each other, groups first, against
the same lanes, rows and exchange, so that only the scheduler differs between those two commits.

## The problem

Once the order is agreed, how do shards run transactions that span them? Nearly every Tallyway event does: its wallet, its
payee and its entry hash to different shards.

**Calvin as published.** Each shard takes its rows' locks in the agreed order. When a transaction has them, the shard sends
its rows to the other participants, and all that write run the logic. Ours fetches rows before locking, lets epochs overlap,
and sends all the reads that are ready in one batch. A lock is held for a network hop, so a chain of conflicts that crosses
shards costs a hop for each link.

**Conflict groups.** A planner joins conflicting transactions into groups, and each group's rows are lent to one executor.
An epoch takes four hops whatever its conflicts, and one core must run its largest group.

An early model counted Calvin's hops in series for 250,000 events on 64 shards: 1 for uniform keys, 6 for the hot merchant
alone, 10,095 for the standard load, and 100,599 if every event crosses currencies.

## On separate machines

16 shards × 2 replicas on 2-core AMD EPYC VMs, 6 brokers, 40M wallets, about 2 ms between machines, 10 s runs, both at
`a795e50`. Cells are p50 / p99 in ms.

| load | Calvin at 100,000/s | groups at 100,000/s | groups at 250,000/s |
| --- | --- | --- | --- |
| uniform | 213 / 455 | 109 / 225 | 320 / 598 |
| hot merchant alone | 109 / 291 | 100 / 170 | 121 / 332 |
| standard | fell behind | 77 / 391 | 81 / 136 |
| wallets at Zipf(0.99) | fell behind | 66 / 107 | 88 / 179 |
| all cross currencies | under 2,000/s | 71 / 117 | 96 / 487 |

`verify` passed for groups. We abandoned Calvin's ledger after waiting two minutes for its last load, so that column is
**not verified**. Brokers were still warming up in the first rows of both.

A later, verified run of the same Calvin binary on 8 shards × 2 of 4-core VMs, standard load: 10,000/s at a p99 of 99 ms,
20,000/s at 395 ms, and never more than about 20,000 results/s. On those machines groups gave 600,000/s at 173 ms.

## On one machine

A 32-core AMD EPYC VM, 2 replicas, 3 brokers, 4M wallets, 250,000/s offered for 10 s, all verified. Cells are p50 / p99 in ms, or
the results/s of a run that fell behind.

| load | Calvin (`12f2cd7`), 4 shards | groups (`fb9ebb9`), 4 | Calvin, 16 | groups, 16 |
| --- | --- | --- | --- | --- |
| uniform | 61 / 348 | 51 / 131 | 148 / 618 | 52 / 218 |
| hot merchant alone | 76 / 375 | 51 / 115 | 136 / 569 | 48 / 168 |
| standard | 78,000/s | 48 / 200 | 63,000/s | 48 / 173 |
| wallets at Zipf(0.99) | 43,000/s | 49 / 106 | 37,000/s | 50 / 199 |
| all cross currencies | 8,300/s | 57 / 227 | about 5,000/s | 56 / 230 |

`fb9ebb9` also has later tuning, which flatters groups in the first two rows. An earlier, unverified pair of runs with only the
scheduler changed (`d42101b`, 4 shards, a busy host) gave p99s of 193 for Calvin and 169 for groups on uniform keys, and 202 and
688 on the hot merchant. The other three rows were as here.

## The choice

Conflict groups. Calvin is as good while at most one row is hot, and the standard load has nine.

## Wrong guesses

- The models said that Calvin might win on few shards. It had the better p99 once, in a noisy run with one hot row.
- We expected the largest group to be the limit of groups, and uniform keys their best case. On separate machines uniform
  keys were the *worst* case, though the cold brokers confound it: no large group means more executors, and so more messages.
- We expected Calvin to be the simpler one. It was 630 lines against 900, but its batches of reads depend on timing, so they
  cannot be named, kept or compared like other data. It needed its own ways to ask again, and to notice divergence (`7f1df5d`).
