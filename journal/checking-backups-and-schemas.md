# Checking backups, failovers and schemas from outside

## The method

Native topics keep their records through a restore. So the old ledger's record, cut at `backup positions`, and the new one's are one history, which the judges of `outputs.py` take unchanged.
Comparing only exports would have said nothing of timers, outputs or offsets.

| run of `restores.py` | transactions | answered and lost | listed as lost | verdict |
| --- | --- | --- | --- | --- |
| cards, `zone`, a disaster | 3,366 | 103 | 112 | held |
| Tallyway, `node@lanes version logs@trim`, a move | 3,343 | 0 | 0 | held |
| cards, `followers everything followers@away+resize`, a lease | | | | The resize stalled. That was the run's mistake, as a leased ledger waits for its followers. |
| the same and `followers@paused`, a disaster | 23,888 | 9 | 10 | held |
| cards, `followers node@resize`, a lease | 4,582 | 312 | 342 | held, but a follower halted the ledger before the lease mattered |
| the same, with both followers paused for the fence | 5,032 | 1,973 | 2,121 | held |

A ledger that is cut off answers until its lease lapses, and all of that is lost. The last row shows it for 10 s.

## What was wrong

No run found a fault. These came from reading the code beside the runbooks.

- **A drill's folder passed for the restored ledger.** `serve --from-backup` may keep its flag on later starts, so it took any earlier restore of that backup. After a drill and a fence, it served without two answered
  transfers that the backup had. Once the backup is fenced, only a ledger of the fence's epoch now passes. A drill of that very epoch still does.
- **A lease ended when its store lost `backups/`.** The old cluster then applied a transfer after the fence. A node now gives the lease up only if the renewal is still there.
  We first guessed that emptying the whole store would show it, but that ledger answered nothing. The loss of `lease.json` alone still looks like the operator's word.
- **`lost-events` followed a refused configuration,** where all else follows its successor. No test shows this one.
- **A schema could hide `repeat`,** so that a repeat's result said only `applied`. It is refused for a stream that runs each id once. Other members may still be left out, as that is how a user chooses what to publish.
- **A misfit raised no alert.** Now it does.

## Hostile schemas

An enum whose symbol has 16,000 bytes makes each record of a few bytes that large. Batches of 8,000 took an embedded ledger with 512 MiB, the least allowed, to 470 MiB from one producer, and to 431 from twelve.
That is within the promise. Bounding a batch by its own size would also reject honest Protobuf with many absent fields, so the limit stays. A node with many lanes was not tried.
