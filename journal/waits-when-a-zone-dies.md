# Where the wait goes when a zone dies

**The problem.** No event should wait a second when a zone is cut off. [On separate machines](native-topics-on-separate-machines.md) the slowest took 5.7 s, and its consumers were in no group.
So `bench` gained groups, and `scripts/zone-trial.sh` drops real packets on one machine. A frozen process would still have completed TCP handshakes.

Unless a line says otherwise, runs had 3 shards × 2, 200,000 wallets and a prebuilt RocksDB, on a shared machine with a load average of 60 to 200. Each ran once. The cures were not timed one by one.

## The parts

| part | time | what we did |
| --- | --- | --- |
| the lane's election, and a sibling's takeover | about 60 ms; posted events waited 109 to 148 in all | Nothing. |
| until metadata omits the node | 200 to 240 ms | Four missed beats suffice, so 160 to 200. Any byte from a peer counts, as beats can wait behind payloads. |
| until the client asks | its timeout | franz-go drops a broker that metadata omits, so it asks every 50 ms and keeps its long timeouts. Each try at a silent node costs one more. Java and librdkafka time out after 400 ms. |
| a moved consumer asks where its leader epoch ends | one round of the ledger | franz-go gave that 100 ms, and then sleeps a second. We read that in its source, and suspect it of the 5.7 s. After 50 ms the answer is now that the current epoch has no end yet. |
| the coordinator's move | none | No group rebalanced in any run in which we counted. |
| **the zone's return** | 791 ms with franz-go and 860 with Java, at 20,000/s | See below. |

**Our wrong guess was that the loss is the hard part. The return was worse.**

- A node that heard its peers again opened at once, and needed 15 ticks to find that it lagged. Now 64 epochs behind is enough, for itself and for its peers, and it is named only after keeping up for 1 s. That took 791 ms to 293.
- At 400,000/s a return still cost 942 ms. The epoch that a node gave as its own was the newest *checkpoint that it had heard of*, and those come often at such a rate. With its own epoch, the port stayed closed until it had caught up. That run's `verify` failed on a merged file.
- librdkafka waited 1,065 to 1,106 ms. A moved partition drains at its old leader, and nothing wakes the new one's thread. `flush(0)` alone did not help, as it wakes only connected brokers. With `enable.sparse.connections=false` too, five returns cost 92 to 328 ms.

Hiding leader epochs would also have spared consumers their question. We rejected it, since they would then not be fenced after an accepted loss.

The trial's short host names also showed that librdkafka refuses metadata that takes over four times its size in memory. The answer is now padded.

## One machine cannot carry it at 600,000/s

On a 32-core EPYC VM whose host kept it waiting for a quarter of its time, with 40 million wallets (4 million for librdkafka), the load generators fell behind before any fault. The longest waits were 19, 29 and 31 s for franz-go, Java and librdkafka.
All three runs verified. In the first, a zone served again 16 to 18 s after a cut of 25 s, and 25 to 27 s after a loss of power, with at most one state sync for each node.

In that run some partitions got nothing for 14 s, at the start or after the second loss, though no posted event waited over 5 s. We kept no client log.
A zone that lost power just after a burst of 1,400,000 events/s showed a like stall of 6.3 s. Commits timed out after 150 ms, and were repeated after 10. Each closed the connection on which a moved partition waited to ask for its epoch's end,
so that failed once a second until the backlog was gone. The settings now rest a second after four tries. In a second such run it failed only once. That run's generator fell further behind, so its waits (4.3 s for a partition, 9.7 for an event) do not compare.
Its later cuts cost 602 and 635 ms at 200,000 events/s, a kill 191, and the returns 87 to 136.

## The loop of state syncs

A replica behind a complete checkpoint gave up after 2 s without an epoch. On starved cores its start takes longer, and a state sync only begins that again.
A patience that doubles would also hold up a ledger that waits for this replica. So a new replica gets 16 s only while a sibling is heard, and an epoch whose inputs still arrive is not stuck.
`chaos --native --seed 11` then passed on six starved cores. We had also suspected the serial reads of `topics::restore`, but after the first it reads from memory, so it is unchanged.
A node that cannot replay faster than the ledger runs still starts over, as it must.

## Not found: franz-go's four minutes

Thirty-two consumers with default settings went through ten kills of a zone on the earlier code, and the longest wait was 7.6 s. A node that passed for level while it was stuck would give a consumer empty answers
and no reason to ask for metadata, which it otherwise does every five minutes. That fits, but nothing shows that it happened.
