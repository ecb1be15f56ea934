# The first fixes after 0.2.0

## What they cost together

The two commits ran alternately on one 32-core AMD EPYC VM, with a compiled RocksDB. Clusters had two shards of two replicas, and `verify` passed every run.

| interface, events/s, wallets | p99 in ms, 1421f433 | p99, 6cb86f09 | nodes' CPU in µs an event, before | after |
| --- | --- | --- | --- | --- |
| native topics, 250,000, 40 million | 48, 47, 53 | 47, 51, 52 | 30.5, 28.1, 29.7 | 27.4, 30.1, 30.4 |
| native topics, 2,000, 20,000 | 25, 25, 24 | 24, 25, 25 | 1,105, 1,126, 1,080 | 1,016, 1,081, 1,068 |
| HTTP, 250,000, 4 million | 42, 43, 36 | 42, 40, 41 | 27.6, 25.9, 25.1 | 25.8, 26.2, 27.5 |
| HTTP, embedded, 2,000, 20,000 | 9, 9, 9 | 9, 9, 9 | 184, 191, 186 | 199, 170, 198 |
| outside Kafka, 100,000, 1 million | 142, 635, 193 | 192, 348, 175 | 38.7, 39.5, 41.7 | 43.3, 44.6, 41.7 |

Only the last row suggests a cost, of up to a tenth more CPU. Its rate was held in one run before and in none after. Large events, Avro and TPC-C were not measured.

The rows' arguments to `scripts/benchmark.sh` were:

```text
--native --shards 2 --rate 250000 --seconds 30 --warmup 10
--native --shards 2 --wallets 20000 --rate 2000 --seconds 8 --warmup 2
--brokers 0 --shards 2 --wallets 4000000 --rate 250000 --seconds 10 --warmup 4
--embedded --wallets 20000 --rate 2000 --seconds 8 --warmup 2
--shards 2 --wallets 1000000 --rate 100000 --seconds 10 --warmup 8
```

[Sampling events by kind](../bugs/rare-event-in-no-sample.md) was also timed alone, at 8b123273, embedded at 500,000 events/s. It took 8.4, 9.1 and 11.3 µs an event, against 8.4, 7.9 and 9.2. The host starved its third run.

## Independent tests, by models

Three tests of 0.2.0 found 20 new bugs, and three tests of the fixes found 20 faults in or beside them. Those that are open are among the [known issues](../../docs/reference/known-issues.md).

One checked the records of 411,295 events in ten runs of 0.2.0, with TLS, tokens, tables larger than memory and an outside Kafka. Of a list of 461 promises, 148 were broken, mostly by bugs that were known, and 263 were not checked. These 50 held: B4, B5, B7, B11, G1, G4, G5, G7, G8, G13, G19, G23, G24, G25, H1, H2, H4, H5, H6, H7, H8, H9, H11, H12, H26, H28, H34, H35, N1, N3, N4, N27, O5, C1, C5, C8, C17, C18, A10, A13, A16, A25, A27, A28, A32, A43, F1, F3, F8, S3.

## Failed runs that are not explained

| run | what happened |
| --- | --- |
| `simulate-cluster 44 --backup --change-lanes` at 6cb86f09 | The order log was trimmed before it was archived, so a backup that was seconds old got a gap. A node's outdated list of backups would fit. |
| `real_nodes` | Two rare paths came too seldom. A follower was overtaken 19 times in 60 seeds, against 31 at 0.2.0. A table turned to inserts 8 and 9 times in 200 seeds, against 19. Both tests now run more seeds for the same count, which is a weaker demand. |
| the operator's test in `native::faults`, at a load of 120 | Java's consumer was rewound from offset 1288 to 1270. |
