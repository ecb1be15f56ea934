# What the smaller fixes after 0.2.0 cost

1421f433 and 21fd61b1 ran alternately on one 32-core AMD EPYC VM with 128 GiB, with a compiled RocksDB. The figures cover all fixes between the two.
The host was busy at times. In the three rounds, the VM's CPUs waited for it 3, 152 and 4 s in all at 1421f433, and 38, 66 and 3 s at 21fd61b1. Only the third pair was quiet on both sides.

## Tallyway on native topics

Clusters had two shards of two replicas. Every run held its rate, and `verify` passed it.

| events/s, wallets | figure | 1421f433 | 21fd61b1 |
| --- | --- | --- | --- |
| 250,000, 40 million | p50 in ms | 27, 36, 31 | 38, 45, 31 |
| | p99 in ms | 44, 77, 46 | 64, 97, 46 |
| | nodes' CPU in µs an event | 27.9, 30.7, 29.1 | 32.4, 32.5, 29.5 |
| | nodes' peak memory in MiB | 13,623, 13,728, 13,453 | 13,742, 13,822, 13,733 |
| 2,000, 20,000 | p99 in ms | 25, 28, 24 | 25, 25, 24 |
| | nodes' CPU in µs an event | 1,110, 1,198, 1,062 | 1,165, 1,164, 1,019 |

The quiet pair is level. The medians at the high rate are worse, by 17 ms of p99 and 11% of CPU. The host's load would fit that, but these runs do not rule out a cost.

```sh
scripts/benchmark.sh --native --shards 2 --rate 250000 --seconds 15 --warmup 6
scripts/benchmark.sh --native --shards 2 --wallets 20000 --rate 2000 --seconds 8 --warmup 2
```

## Protobuf and Avro

| events | node's CPU in µs an event, before | after | seconds, before | after |
| --- | --- | --- | --- | --- |
| 200,000 in Protobuf, 6 fields | 5.5, 5.9, 5.7 | 6.2, 6.1, 5.2 | 2.12, 2.25, 2.11 | 2.22, 2.16, 1.92 |
| 200,000 in Avro, 6 fields | 5.2, 6.0, 5.2 | 6.0, 6.5, 4.9 | 2.02, 2.20, 1.99 | 2.10, 2.14, 1.86 |
| 60,000 in Protobuf, 406 fields | 13.2, 14.0, 11.0 | 22.8, 23.8, 17.8 | 0.54, 0.57, 0.44 | 0.83, 0.85, 0.64 |
| 60,000 in Avro, 406 fields | 13.3, 21.5, 11.0 | 30.7, 25.0, 20.3 | 0.58, 0.61, 0.46 | 0.82, 0.83, 0.75 |

Wide events take 1.7 times the CPU in Protobuf, and 1.9 times in Avro. That exceeds the runs' spread, and shows in the quiet pair too. A later profile points to [the search for new kinds of event](../bugs/rare-event-in-no-sample.md).

A script that is not in the repository sent transfers between two wallets to one partition, with Python's `confluent-kafka`, and flushed after every 2,000.
The 400 further fields were integers with names of 24 characters, unset in Protobuf and zero in Avro. The registry was a mock, and 20,000 small events warmed the node up.
The ledger came from `ledgerline local up --shards 1 --replicas 1 --brokers 0 --no-s3 --tune memory_mib=4096`.
The script checked every result's id and balance. `verify` was not used, since it [cannot judge such events](../bugs/verify-blames-schemas.md).

## An embedded `cards`

| posts | figure | 1421f433 | 21fd61b1 |
| --- | --- | --- | --- |
| 600 of one event | p50 in ms | 2.11, 2.19, 2.03 | 2.12, 2.04, 2.05 |
| | p99 in ms | 3.14, 3.86, 2.59 | 3.13, 2.80, 2.77 |
| | CPU in µs an event | 1,367, 1,500, 1,217 | 1,400, 1,317, 1,333 |
| 200 of 1,000 events | p50 in ms | 17.7, 18.2, 16.1 | 20.2, 20.4, 17.9 |
| | p99 in ms | 21.6, 25.5, 21.8 | 26.1, 23.9, 23.8 |
| | CPU in µs an event | 23.5, 24.4, 21.4 | 26.6, 26.4, 23.4 |

Large batches took 8 to 13% more CPU in each pair, and 11 to 14% longer at the median, though the ranges overlap.
Another such script posted one batch at a time to `cards serve --memory-mib 4096`. Each event authorised the JSON number 1.25 on a card of its own, which sets a timer. Every answer's hold, state and amount were checked.

A burst of 200,000 timers fired in 1.1, 1.1 and 0.9 s, against 0.9, 1.0 and 0.9 before. Its firings were counted, and not checked one by one.
Before the burst, the slowest answers took 6, 221 and 5 ms, against 6, 7 and 5. The 221 ms fell in a round with a busy host, and are not explained.

```sh
python3 examples/cards/measure.py target/release/cards --pending 200000 --burst 200000 --lead 8
```

## Not timed

Nested Protobuf messages, results in a schema, doubles with many digits or near the largest, an outside Kafka, posting to a cluster, change feeds and TPC-C were not measured. Nor was any commit after 21fd61b1.
