# Stopping ledger time in an outage

**The problem.** Ledger time could get a minute ahead of the last finished epoch, so [an outage used up a short window](bugs/outage-uses-up-a-window.md).
That minute is what lets an idle ledger keep time with one epoch in 30 s. The options were weighed by reasoning, and only the last was built.

| option | verdict |
| --- | --- |
| Add the minute to every lifetime | It changes stored deadlines, makes a lifetime of 2 s last 62, and does not cover a second outage. |
| A short step only while an epoch is unfinished | An idle ledger has none. It would lose up to 30 s before its next checkpoint showed the outage. |
| A step of 2 s, and an empty epoch every second | One rule covers every fault, and it was the first plan. But an idle ledger would never be at rest, which the simulator checks, and would take three times the checkpoints. |
| **Stop the clock on any sign of an outage** | Chosen. It needs no epochs, and changes no format, as only a batch's author reads a clock. |

| sign | noticed after |
| --- | --- |
| an epoch makes no headway | 1 s |
| no replica of some shard has spoken | three rounds of progress reports, which is 3 s in a small cluster |
| some shard reaches no leader of one of its lanes' logs | as long as the log's client takes, and up to 1.5 s |
| the lease has lapsed | 1 s |
| the replica itself did not run | 2 s |
| the lane takes no events, as while the order log is full | at once |

**A wrong guess.** At first only lane 0's own reach counted. An independent test, by a model, cut another shard off from the log servers of an idle ledger, and
let a lease lapse, and a retry paid twice in both. A node's notice now ends in one more byte while it lacks a log, which the previous release ignores.

**The cost.** Epochs that each take over a second slow the time down, so rows and lane 0's idempotency keys live longer. That holds only for
applications with a table that expires. A stopped clock cannot tell how old a sibling's losing batch is, so none is adopted meanwhile.

**What is left.** Each outage still counts for the few seconds that it takes to notice it. An outage of an outside Kafka is none of the ledger's.
