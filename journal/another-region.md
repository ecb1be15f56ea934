# Another region: the fence, the lease and the lost events

A restored ledger knew nothing of its original. A region that is only cut off goes on answering, and its follower would go on adding to the backup.
"Starting over" was the only runbook, and after a region's loss it had run 24,799 answered events again, of which 1,767 got another balance.

**The fence is a command, and no flag of the restore.** `init`, `serve` and `local up` all restore, and supervisors repeat their command lines.
A step that cannot be undone does not belong there. So a restore still only reads, and a drill is the runbook without one step. The price: nothing stops an
operator from restoring one fenced backup twice.

**The fence records the end, and takes no chunk's name.** The first plan was an empty chunk under the next name. But a follower has 24 chunks under way, and may
also begin a stretch, add a point or delete old ones. Each would have needed a seal of its own. Now a follower writes only within 5 s of a look that found no fence,
and readers stop at the recorded end, whatever a paused follower lands later. That costs one read a second, and 5.5 s in a failover.

**The lease is checked where a batch is appended.** Every answer, to a read too, needs a new batch, and the engine already lets an append be dropped.
So one condition covers HTTP, native topics, Kafka and timers, and a paused node cannot slip past it, as it could past a timer that stops the replica.

**A lease runs from a reading of the node's own clock.** An expiry by the follower's clock would need clocks that agree. A counter in its report fails if the follower
is paused between its look and its write. So the follower collects readings first, looks second, and hands them back third. They travel through the ledger's
store, which needs no new route, but makes an outage of that store stall a leased ledger. Posting them to the nodes would cure that.

**Lost events are read from the log, without a replay.** That needs no tables, and works on a halted ledger. But only the lane's table of sequences knows which
producers' batches counted, and at which offsets. So the list gives no native offsets, may hold a batch that was refused, and marks a batch that the backup has also seen.
An embedded log is read beyond its note of the synced end, which a power cut can leave behind what was acknowledged.

"Starting over" stays for what a backup cannot do: a ledger that has none, and one whose calendar time must go back.

## Three ways in which two ledgers could still answer

The first design left three, and tests on real processes showed two of them before the cure. The second restore was never seen to fail by itself, as the same test stopped at the drill.

| fault | cure | what lost |
| --- | --- | --- |
| One fenced backup was restored twice. | A restore of a fenced backup's latest moment writes `heir.json` there, and only one can. | A flag such as `--take-over`, which an operator in a hurry would leave out. Comparing the stores' URLs, as two machines can have the same folder. |
| A drill of an idle ledger had exactly the fence's epoch, and so passed for the real one, test payments included. | Only the store with the heir's token passes. | |
| Deleting `lease.json` was how an operator ended a lease, so a store that lost that file ended it too. | `backup end-lease` tells the backup first, and then writes a document that names the terms. Without that, nodes take the terms from their memory or the last renewal. | Deleting the backup's record, which a paused follower could write again. So a backup's lease ends for good. |

A failover now writes to the backup's store twice, for the fence and for the heir. Drills and exports still only read.
The first cure still released a node that started after the store had lost the renewal too. So the identity's document now says that the ledger has had a lease, as no node starts without that file.
