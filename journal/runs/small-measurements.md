# Small measurements

These figures stood in the manual at `4d9425b8`, and were moved here when it was rewritten.

## What tuning a Kafka client buys

Times are in ms, as p50 / p99, from an event to its result. The load was 62,500 events/s on three brokers, which is their share of [the main job](../../docs/reference/benchmarks.md). They were 4-core AMD EPYC VMs, 2 ms apart.

| what is tuned | sources | franz-go | Java | librdkafka |
| --- | --- | --- | --- | --- |
| **nothing** | fsynced | **104 / 145** | **102 / 153** | **1,524 / 3,260** |
| the brokers | fsynced | 102 / 160 | 95 / 150 | falls behind |
| **the client** | fsynced | **49 / 74** | | |
| both | fsynced | 41 / 70 | 41 / 164 | 47 / 88 |
| both, and fsyncs cost nothing, as the brokers' data is in memory | fsynced | 40 / 110 | | |
| nothing | unsynced, so a power cut can lose events | 43 / 101 | | 1,020 / 2,130 |

- **Tune the client first,** by the first two rules below. That halves the latency, and librdkafka needs it at this rate whatever the disk.
- **A quicker disk helps a tuned client little** once an fsync takes a few ms, as it did here: Kafka's acknowledgement came 6 ms sooner with free fsyncs. With its defaults, franz-go gained 50 to 60 ms from them.
  A slow disk costs far more, so give brokers local SSDs, and let [`doctor`](../../docs/how-to/deploy-cluster.md#checking-a-deployment) time them.
- **The [brokers' settings](../../docs/how-to/outside-kafka.md#when-a-broker-fails) matter when one fails,** and made little difference without a fault.

Each figure is one verified run of 25 s, and an empty cell was not measured. The hosts stole under 1% of the brokers' time, and up to 18% of the client's. One stall of a log server's host
caused Java's 164, so compare the medians. [The journal](benchmarks-sidelining.md#ordinary-clients-and-ordinary-kafka) has every run.

## What Kafka alone costs

The floor at 250,000 events/s, in ms. Brokers were AMD EPYC VMs of 4 cores with shared hosts, 2 ms apart, where an fsync takes 1.2 ms alone and
about 4 ms under this load. Each figure is one run of 8 to 12 s, and the hosts' noise alone moved a p99 by 50 ms or more.

| brokers | sources | client | producers | p50 | p99 |
| --- | --- | --- | --- | --- | --- |
| 12 | fsynced | franz-go with its defaults, and a linger of 2 ms | 1 | 150 | 287 |
| 12 | fsynced | franz-go | 1 | 47 | 93 |
| 12 | fsynced | franz-go | 4 | 45 to 48 | 84 to 151 |
| 12 | unsynced | franz-go | 1 | 32 | 60 |
| 6 | fsynced | franz-go | 4 | 52 to 85 | 100 to 185 |
| 6 | fsynced | librdkafka | 8 | 100 | 202 |

With one broker paused for 3 s, on the same machines and with fsynced sources. The brokers' session was 450 ms then. With [today's 3 s](../../docs/how-to/outside-kafka.md#when-a-broker-fails), which was not measured, expect a longest wait of over 3 s.

| client | brokers | longest wait of that broker's partitions | worst second's p99 of the others |
| --- | --- | --- | --- |
| franz-go | 12; 6 | 430; 586 | 97; 161 |
| Java | 12 | 475 | 143 |
| librdkafka | 6 | 542 | 383 |
| Ledgerline's own, as in `bench` | 6 | 513 and 613 | 99 and 113 |

With librdkafka the other partitions were delayed too, for a reason that we have not found. [The journal](../kafkas-two-legs.md) has every run.

## Avro and Protobuf

`cargo run --release -p ledgerline-registry --example format_costs` times a transfer of seven fields on one core, from the record's bytes to its outcome.
These are the best rounds of the worse of two runs, in nanoseconds, on a busy machine of 32 cores.

| | JSON | Avro | Protobuf |
| --- | --- | --- | --- |
| an event that derives `Deserialize` | 748 | 443 | 462 |
| an event of Tallyway, with its own codec | 805 | 714 | 776 |
| what writing its result in a schema adds | | 196 | 142 |

## An idle cluster's requests to the checkpoint store

| an idle cluster's requests a second | all | listings |
| --- | --- | --- |
| the watcher | 1.7 | 0.65 |
| each other node | 0.03 | 0 |

These were counted by a proxy in front of S3Proxy, on a small ledger without Kafka, between two passes of [reading back](../../crates/checkpoints/README.md#reading-back). Each log server makes one more a second.
A node's requests do not grow with the cluster, at a start, at a checkpoint or when
the order log resumes. The exception is the start of an application with `placed_by` keys, which reads one small object for each node.

## Large tables

| | for Tallyway's `entries` | in general |
| --- | --- | --- |
| a node's memory | about 12 bytes a row: 3 for the filter, which may take half of the state store's half of `memory_mib` | under 4 bytes a row there is no filter, and every lookup asks RocksDB |
| a node's disk | 52 bytes a row | while RocksDB merges a table's files, it needs their size again |
| the checkpoint store | 32 bytes a row, and about 31 a result for 12 to 24 minutes | see [checkpoints.md](../../docs/how-to/deploy-cluster.md#the-checkpoint-store) |

With 125 million entries a shard, nodes of 8 GB drained events as fast as with none, and held 60,000/s against 80,000/s. They
ran for [an hour, across two new bases](benchmarks-0.1.md#an-hour), in 5 GB of memory.

## Clients while a zone falls silent

These come from `scripts/zone-trial.sh`, before release 0.3.
These are the longest waits at group consumers, from one run each on a busy 32-core VM. The runs with default settings
had 500 events/s, and franz-go's range leaves out a zone loss during an overload.

| Client | Events/s | A zone falls silent | It returns | It falls silent, with default settings |
| --- | --- | --- | --- | --- |
| franz-go | 200,000 | 602 to 635 ms | 117 to 136 ms | 50 s |
| Java | 100,000 | 500 to 561 ms | 57 to 94 ms | 30 s |
| librdkafka | 60,000 | 516 to 852 ms | 92 to 328 ms | 61 s |

Events from the HTTP libraries waited at most 148 ms. With three shards whose replicas rotate through the zones, 750 to
1,130 bytes crossed zones per event, without clients and the store.
