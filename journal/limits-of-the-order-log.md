# Which losses and stalls of the order log cannot be fixed

**Problem.** Some losses and stalls were listed as open, with no word on whether a fix exists. Each argument here names
two runs that look the same to every machine that is up. The ledger must go on in one and must not in the other, so no
rule can serve both. All of it is reasoning.

## Restored disks that no witness contradicts

In one run, every machine loses power at noon, and the nodes come back on empty disks. In the other, the ledger answers
events for some seconds more, takes no checkpoint, and then the log servers' disks are put back to noon and the nodes'
are emptied. Every byte that is left is the same in both. The first must resume, so the second loses those answers in
silence.

Only a write to a further place before each answer would tell them apart. With the checkpoint store as that place, each
answer would wait for a PUT, and an outage of the store would stop all events, which we promise that it does not. A
write every second, without the wait, would only shorten the gap that a checkpoint leaves today.

## Restored disks with their proofs

If the notes in tmpfs are put back with the disks, a log server has exactly the state that it would have after a crash.
The same holds if old machines return while the store is rolled back to before their timeline ended. Take the only node
that knows better to be down. The live machines then see a crash of the log servers beside one dead node, which must
not stop the ledger. Waiting for dead nodes after every restart would end the loss, and with it the promise that a dead
node needs no operator. The witness still halts the ledger when it returns.

One neighbouring case could be fixed: [a node that kept running](bugs/given-up-node-goes-on-with-old-servers.md). What is
left of it is a node that was paused, or had no store, through the whole later timeline. It sees an outage of the store
and a restart of the log servers, and must go on. Stop a node before you give it up.

## A second server without a proof, before the first is dropped

C is dead and still votes, and B returns without a proof. In one run B has only rebooted. In the other, B and C had
committed records while A was cut off for a moment, and B's disk is older than those. A and B see the same in both, and
going on loses commits in the second with only one bad disk. The same holds while C's vote is being taken or given back.

A could rule the second run out only by a lease, that is by clocks, which safety never rests on. A proof on disk, which
would outlast a reboot, [was tried](order-log-proofs.md), and lost 14 answered events. The 20 s are a choice: a shorter
wait would make a pair at every slow restart, and a pair needs the store for its next fault. Five servers have no such gap.

## A quorum without proofs, and a machine that stays dead

Here the live machines cannot tell a power cut from restored disks, and the dead machine may hold the only evidence.
Going on without it is the first loss above, made likely. So it takes an operator's word.

A group that elects no leader for a minute, though all its ids live, is different: its founding could keep the timeline.
That was not built. It loses nothing today, and we know no cause of such a minute but stalled disks.

## A batch that never ran, and halts the ledger twice

While one lane is short, a client's request can add a batch to a whole lane. Disks that were saved before then lack it,
and a node that has read it halts the ledger again. We considered letting nodes forget batches without a receipt. But a
producer is acknowledged before the receipt, and a paused node of another shard may hold that batch's keys, and would
plan a different batch with them. So that halt stays, and `--accept-data-loss` ends it.
[The node's own reads](bugs/link-check-adds-a-batch-before-a-halt.md) no longer cause it.
