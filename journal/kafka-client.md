# A thin Kafka client of our own, in whole batches

**The problem.** A replica may spend about 12 µs of CPU on an event, and each event crosses Kafka's client four
times: source, order log out, order log in, result. Early trials put librdkafka at 2 µs per record read and 3 µs
per record written. It also hides three things that the design rests on: the producer id and sequence, which
connection carried a request, and where a log diverged.

All figures are from `cargo run --release -p ledgerline-kafka --example costs` at 1c08794, on a 32-core Xeon
(Emerald Rapids) VM shared with builds (load average 31 to 38), with three brokers on one disk. Each ran three times.

## Reading

2M records of about 125 bytes, in batches of 500 over 8 partitions, checksums verified. The reading process's CPU:

| µs per record | uncompressed | LZ4 |
| --- | --- | --- |
| librdkafka, through `rdkafka` 0.40 | 0.81-0.88 | 0.85-0.90 |
| `kafka-protocol` for requests, and our own reader in place | 0.10-0.11 | 0.13 |

We chose the second. **The guess was wrong in size:** on a backlog in large batches librdkafka costs well under the
2 µs of the early trial, so whole batches save about 0.7 µs a read, not 1.5. Speed alone would be a thin reason;
control is the better one. Writing and tiny batches were not measured. The price was about 2,400 lines to keep, and
[TLS and SASL of our own](security.md). librdkafka stays in the tests, as the other party.

## Giving up on a broker

A short timeout (400 to 500 ms took 1.3 to 1.7 s in early trials) can't tell a paused broker from a loaded one, and
sends the loaded one its work again. Instead a late answer only makes the client ask the other brokers, every 50 ms,
and the request fails once the controller has fenced that broker. Nothing could succeed sooner, as no other broker
leads the partition until then. A broken path to a healthy broker takes a plain timeout of 10 s.

| leader | from the fault until a new record is written and read |
| --- | --- |
| paused | 1.18, 1.18, 1.26 s |
| killed | 1.14, 1.17, 1.18 s |

## Appending to the order log

A broker serves one connection's requests one at a time. So with `acks=all`, a pipelined append waits until the
followers have fsynced the one before. But the engine never uses the acknowledgement: a batch counts when it is
*read*, and Kafka serves only what is under the high watermark. One lane, 300 events every 10 ms, for 4 s:

| until readable, p50 / p99 ms | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| `acks=all` | 6.6 / 30 | 48 / 243 | 12 / 482 |
| `acks=1` | 6.6 / 19 | 19 / 73 | 7.0 / 30 |

The disk was noisy, but `acks=1` was never worse, and we chose it. It is safe only because the high watermark stands
still while fewer than `min.insync.replicas` are in sync; a test kills both followers to hold Kafka to that.

## Noticing a lost tail (reasoned, not measured)

Stock consumers ask `OffsetForLeaderEpoch` after they see a new leader. We put the last record's leader epoch in
every fetch, as followers do, and the broker answers with the point where the logs part. That needs no extra state,
and a restart is no special case. An older leader's records can resurface, which the last epoch alone does not show, so a position
[remembers a few](bugs/resurfaced-records-were-passed-over.md).
