# Credits that commute

**Problem.** About a third of a standard epoch is one group, which one executor runs alone. FX events all meet at
eight positions, and they join the busy merchants to each other. Most of those events only add to a merchant.

## What was built

Commit 4f4ca5b, on with `credits_commute = true`.

A row type implements `Credited`: it has an amount, and *terms* that don't depend on it, such as a currency. An event
that declares `keys.credit` may see the terms and add to the amount. A refund reads its merchant and credits it a
negative amount, so it can't change the terms either.

If nobody in the epoch may put or delete the row, it joins its users only up to its last reader. Later credits run
anywhere on a lent copy, their executors return sums, and the owner adds those after the returned rows. Results and
tables are those of the reported order, whatever the plan.

**Costs.** A fourth way to declare a key, and application code on the owner's thread. Worse, a credit can't be refused
for what the amount is, so a merchant's balance that overflows 64 bits wraps around, where it now rejects the event.

## Measured

32-core Xeon (Emerald Rapids) VM, shared with builds. `cargo run --release -p ledgerline-trials --example groups`,
before the commit's last rebase: eight real replicas on one thread, 40M wallets, 6,000 events an epoch, medians of 100
epochs, CPU time. Off and on take turns at the same epochs; times of different rows were disturbed differently. Rows
are made up as events name them, with ample balances.

| load | largest group, off | on | busiest executor, off | on | all executors, off | on |
| --- | --- | --- | --- | --- | --- | --- |
| standard | 32.8% | 28.4% | 1.82 ms | 1.60 ms | 5.01 ms | 5.04 ms |
| hot-merchant | 9.8% | 9.1% | 1.26 ms | 1.20 ms | 4.51 ms | 4.49 ms |
| all-fx | 99.9% | 99.9% | 6.65 ms | 6.78 ms | 6.68 ms | 6.81 ms |
| one-group | 100.0% | 90.4% | 8.45 ms | 7.62 ms | 8.45 ms | 8.40 ms |
| standard without FX | 9.9% | 9.2% | 1.17 ms | 1.19 ms | 4.43 ms | 4.46 ms |
| standard, refunds first | 32.8% | 11.2% | 1.68 ms | 1.34 ms | 4.69 ms | 4.72 ms |
| one-group, refunds first | 100.0% | 14.7% | 4.61 ms | 1.29 ms | 4.61 ms | 4.53 ms |

At 2,500 events an epoch, the standard load's largest group goes from 30.2% to 25.8%, and its busiest executor from
1.17 to 1.15 ms. `verify` passes on the first four loads, and so do 5,000 seeds of the simulation, whose scripts credit
too. With the last reader left out of its group on purpose, 24 of 70 seeds failed.

## Why it gains so little

- **Refunds.** A refund's result shows the merchant's balance, so it needs the outcome of every earlier payment. A busy
  merchant has refunds all through an epoch, and only the tenth of its payments after the last one comes free. Escrow
  can't help, as it says that a balance is enough and not what it is. Segments between refunds would each cost a hop.
- **FX.** A position is checked against its floor. Escrow would do there, but the planner would need the positions
  before the previous epoch has returned them, and a second round near the floor. It was not built. The row without FX
  estimates its best case, a largest group of 9%.
- **Order matters more than either.** The last two rows give lane 0 to refunds alone, so that all credits come after
  all readers. The groups then do fall apart. Which stream goes first is the application's knowledge, and a lane of
  refunds would carry a twentieth of the load; the engine has no such setting.

Even then the standard load's busiest executor gains a third of a millisecond, in an epoch that takes tens.

## The choice

**Not kept.** A fifth of a millisecond an epoch is far below what a run on separate machines can resolve, so none was
made. It does not justify a fourth kind of key, let alone a balance that can wrap.
