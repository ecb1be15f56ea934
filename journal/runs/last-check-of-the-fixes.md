# The last check of the fixes after 0.2.0

It ran on 322588fe, on one 32-core VM. After that, the product changed only in the leader epoch that librdkafka is told with a commit.

## The release check

`checks/independent/run.sh --release LEDGERLINE 7370` ran to its end, with the seeds that had [failed before](release-check.md). Other checks kept the load average
at 120 to 330 for most of it. Of 28 runs, 26 passed, including the upgrades from 61cd04c, cf65cf9 and 1421f433. Of its promises, 125 held, 33 broke and 73 were not checked.
Known issues alone break 26 of the 33, and the other seven count as broken because of these two runs:

| run | what happened |
| --- | --- |
| `kafka-runbooks`, seed 7371 | `init` refused to create a topic on two of three brokers. Around then the starved controller was timing out the brokers' heartbeats, which fences a broker. The seed passed when it was run again at a load of 40 to 140. |
| `chaos`, seed 7390 | It failed both times, so it has no verdict: its judge could not read a source back. The run deletes records, and then cuts Kafka's power. Kafka lost the log's new start, but kept its list of leader epochs, which began there. The records that came back had epochs which that list denies, and our client refuses those. The ledger had passed them. The judge was not changed. |

## New seeds

| simulator | commit | seeds | failed |
| --- | --- | --- | --- |
| engine | 7256479c | 1,500 from 7100000 | none |
| engine | 322588fe | 2,000 from 7200000 | 7200386: [posts stayed stale while epochs were slow](../bugs/slow-epochs-make-every-post-stale.md) |
| cluster | 7256479c | 400 from 7100000 | none |
| cluster | 322588fe | 365 from 7200000 | none |

## The scripts of 0.2.0's bugs

All 150 cases of the bugs that were open at 0.2.0 showed none. Of the 112 cases of earlier bugs, 110 showed none at a load of about 130.
`damaged_spill_enters_the_checkpoint` found no spill to damage, and `store_requests_grow_as_the_square` counted 3.1 times the connections for each node, where it allows 2.5.
Both passed at a load of 40, the second with 2.4. At 7256479c all 262 passed at once, and it counted 2.3.

## Independent tests, by models

Three tests of 7256479c checked the records of about 1.9 million events. They found no lost event and no wrong result, and eight other bugs. Of
[461 promises](promises-0.2.tsv), 162 held, 5 broke and 294 were not checked. No such test has ever checked 144 of them.
Five tests of the fixes found 24 faults in or beside them. Most are fixed, and the rest are known issues.

Four of the first test's fault runs were repeated on 322588fe. Two passed, with 282,717 events. The other two had no verdict on availability, as their
script raced with itself. One restarted a node of a zone that it had declared lost, so `zones replace` refused; its 29,897 events were right.
The other did not restart a shard after a power cut, since a resize had just taken that out of the file. It was stopped, and its record was not judged.

## What all the fixes cost

The two commits ran alternately, three times each and 1421f433 first, on one 32-core AMD EPYC VM with 128 GiB and a compiled RocksDB. There was no untimed round.
Clusters had two shards of two replicas. All 24 loads held their rate, and `verify` passed each. Figures are in the order of the rounds.

| job, events/s, wallets | figure | 1421f433 | 355961ae |
| --- | --- | --- | --- |
| native topics, 250,000, 40 million | p50 in ms | 30.7, 29.4, 28.9 | 31.7, 31.5, 29.4 |
| | p99 in ms | 48.1, 44.5, 44.3 | 47.6, 47.4, 45.6 |
| | nodes' CPU in µs an event | 31.1, 27.8, 27.3 | 29.3, 29.9, 28.1 |
| native topics, 2,000, 20,000 | p50 in ms | 15.6, 15.2, 14.9 | 15.2, 15.3, 14.7 |
| | p99 in ms | 25.1, 24.7, 24.3 | 24.7, 24.7, 23.9 |
| | nodes' CPU in µs an event | 1,129, 1,060, 1,013 | 1,062, 1,133, 1,015 |
| HTTP, 250,000, 4 million | p50 in ms | 21.9, 25.0, 23.4 | 25.5, 22.5, 23.0 |
| | p99 in ms | 34.3, 38.7, 38.4 | 39.4, 36.9, 35.6 |
| | nodes' CPU in µs an event | 24.2, 26.2, 25.5 | 26.3, 24.7, 24.9 |
| outside Kafka, 2,000, 20,000 | p50 in ms | 59.9, 60.9, 61.2 | 59.1, 56.8, 61.2 |
| | p99 in ms | 96.8, 99.3, 100.4 | 96.8, 92.7, 102.9 |
| | nodes' CPU in µs an event | 1,234, 1,243, 1,237 | 1,213, 1,203, 1,242 |
| all four jobs | the VM's CPUs' wait for the host, in s | 6.8, 3.2, 3.8 | 2.1, 5.2, 2.9 |

In the main job, the medians are worse by 2.1 ms of p50, 2.9 ms of p99 and 5.5% of CPU. Those of p99 and CPU lie inside the range of 1421f433.
Its p50 was higher in every pair, and the median lies 0.8 ms above that range, so a small cost is possible. The other jobs show no cost.
The loads were measured for 8 to 15 s, which is less than the contract's 60 s.

```sh
scripts/setup.sh && scripts/benchmark.sh --build-only
scripts/benchmark.sh --no-build --native --shards 2 --rate 250000 --seconds 15 --warmup 6
scripts/benchmark.sh --no-build --native --shards 2 --wallets 20000 --rate 2000 --seconds 8 --warmup 2
scripts/benchmark.sh --no-build --brokers 0 --shards 2 --wallets 4000000 --rate 250000 --seconds 10 --warmup 4
scripts/benchmark.sh --no-build --shards 2 --wallets 20000 --rate 2000 --seconds 8 --warmup 6
```

Formats rose to ledger 7, batches 8, compiled schemas 2, mesh 14 and the log servers' protocol 7, so there is no rolling upgrade and no way back.
What a fix costs in availability is in its own entry. Wide events [cost more](smaller-fixes-of-0.2.md#protobuf-and-avro).
