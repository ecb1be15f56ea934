# Planning and pacing for full epochs

## The problems

- A table that expires turned row forwarding off, and `once_per_id` gives nearly every ledger one. So did relays, above 48 shards.
- Groups beside a large one were packed into shares of half its size, which left most executors idle.
- Eight epochs were in flight, at least 10 ms apart. One process cuts 16,384 events an epoch, and an epoch took 78 ms at its top rate.
  That allows 1,680,000 events a second, and it topped out at 1,600,000 even with no conflicts.

## A replay must plan as the first run did

No event's result depends on the plan. But an executor defers large reads once it has answered 8 MiB, and a receipt hashes which reads were
answered. So new rules could have halted a replay of an older release's log.

| option | verdict |
| --- | --- |
| Use the old rules in any epoch with many reads | A ledger with many point reads would never forward |
| A field of the layout | An existing ledger would gain only after a reconfiguration |
| The version of lane 0's batch names the rules | Chosen. The old rules are five lines. |

## Rows that expire

An owner cannot say whether a redirected row has expired, since it may or may not have it back yet, and replicas must send the same bytes.
So a loan gives each such row's deadline, and the request to forward it gives the new epoch's time and the deadline that a `put` would have set.
Both follow from the two plans.

## Relays

Requests to holders travel in the bundle that collects a row of shards' loans. The test of messages for each epoch then failed: with 256 shards, the
busiest node had 113 for 4 executors and 189 for 12, where 1.5 times as many are allowed. A relay had bundles for two epochs' executors.
So with relays the same executors now run 32 epochs, and only swap their bins. That alone left the median at 186, because the packing counted
bins that got no group, and so the set still moved. Then it was 176: we had chosen neighbouring shards, which are also their row's relays.
They are now evenly spaced, and a row's collector spreads nothing.

## Pacing

A full batch waits 2 ms, and with one lane 16 epochs may be in flight, but only while the last epoch was at least half full. With 64 lanes, one request of 1,000
events fills a batch, and every lane pays for each epoch. And a replica gives up its lanes when it lags by twice the epochs in flight, which should
take no longer at ordinary rates. The extra epochs get only the memory that full batches leave.

## Numbers

Twelve real replicas ran on one thread in virtual time, charged with their measured CPU, with links of 300 MB/s and a modelled log. There were 4,000,000 wallets,
and the answers were not checked. The machine had a load average of about 75 on 32 cores, so the same work took from 666 to 1,024 ns.

| millions of events a second, and an epoch's ms | standard, first round | second round | no hot rows |
| --- | --- | --- | --- |
| decoded rows | 2.18, 109 | 2.70, 93 | 2.94, 47 (with the new packing) |
| and full epochs 2 ms apart | 2.09, 114 | 2.77, 89 | |
| and the new packing | 1.87, 129 | 2.54, 96 | 3.97, 65 |
| and 16 in flight | 1.98, 229 | 2.36, 202 | 3.81, 128 |

- Hurrying gains a third where the interval was the limit. On the standard load the period is still the largest group's `apply`: in another series, charging that at half its time took 2.83 million to 4.89.
- The packing showed no gain. Its runs were slower in step with their CPU figures, so this series cannot tell.
- **Sixteen epochs in flight gained nothing, and doubled an epoch's time under overload.** We had turned them on for every ledger, and now do only for one lane, whose epochs are half the size.
  Even there the 78 ms above may be queueing and not a cause. That case was not measured alone.

## Not done

From four shards up, a shard still lends on one thread. In the model, four shards reached 2.95 million with that thread 57% busy. More ranges would cost messages at every rate,
and would change which rows are withheld, and so the receipts of older logs.
