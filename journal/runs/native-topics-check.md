# An independent check of native topics

The promises are N1 to N15 of [the list](older-promises.md#native-topics). The runs used a lightly optimised build, on four cores of a machine with a load of 80 to 270. So the waits are no benchmark.

## What broke

**N13: batches were taken that only Java's consumer reads.** The listener judged a batch by the reader that mimics Java, and ignored its note that the framing was unusual. The events ran correctly, but a source is served as it was sent.
Each row is a batch of 20 records, with one ordinary record behind it. Java read all 21.

| batch | librdkafka | franz-go |
| --- | --- | --- |
| gzip in many members | **2 records, and no error** | 21 |
| two Snappy streams, or bytes after Snappy or LZ4 | errors, and no record | the same |
| an empty second LZ4 frame | errors, and no record | 21 |
| bytes after gzip | 21 | errors, and no record |

These now get `INVALID_RECORD`. Our first plan was to refuse all that the reader calls unusual, and that would have refused sound frames. LZ4's optional size and checksum counted as unusual, so they are now compared.
So did a Zstandard frame that states its size and ends in an empty block, so the library decides about those. Large batches of the four stock clients were then taken in each codec.

## What held

Each run of `native.py` had seven producers, five consumers and the auditor. No judge failed, and no consumer read a record twice.

| seed | steps | events |
| --- | --- | --- |
| 1, embedded | `everything`, alone and with `@checkpoint`, `@crash`, `@paused`, `@stopped` and `@recovery` | 23,434 |
| 1 | `node@crashed zone@paused everything outage+kill-node-during zone@crashed nodes@wiped outage+kill-node-after everything@checkpoint` | 81,157 |
| 2 | `nothing@resize everything@resize logs@paused shard@crashed everything@lost-disk node@resize nodes@old-disk logs@lanes ledger@crash log@wiped` | 54,397 |
| 4 | `zone@long-paused zone outage+kill-everything-after zone@wiped outage+wipe-shard-during` | 69,911 |
| 5, after the fix | `zone@crashed everything@recovery outage+wipe-node-after log-majority shard@paused everything` | 62,310 |
| 6, at 51f2ad57 | `node@paused everything@resize node@crashed everything@checkpoint` | 20,413 |

One more run kept records for only 20 s, through an outage, and was judged without the serial model. The very first run ended when its own shell hung up on the paused processes.
`chaos --native --zones 3` passed with seed 41 and six faults. A longer one was ended after 220 s, before it had judged anything.
Each of the nine judges failed on a forged record. With lying fsyncs, the embedded ledger refused to start after the cut, which failed that run as it should.
About thirty other bad batches and requests got a fitting error, or a closed connection for an unknown request, and had no effect.

## The longest waits

| fault | default producers | librdkafka's with short timeouts | the slowest consumer, behind the quickest |
| --- | --- | --- | --- |
| a node or a zone is killed or wiped | 1.5 s | 0.4 s | 5.2 s, with `client.rack` |
| a zone is paused for 25 s | all of it, as documented | 1.2 s | 26.5 s |
| S3 is frozen, and a node is killed | 0.6 s | 0.5 s | 0.9 s |
| everything loses power, with S3, up to four times in a row | 26 s | 21 s | 16 s |

Under 10,000 events/s, on 3 shards × 2, a zone was paused for 20 s. Each of its nodes then did one state sync. No partition waited for over 0.84 s, and `verify` passed.

## What remains

- **A paused node takes the requests in its sockets when it wakes,** unlike the HTTP port. A producer without idempotence can thus have a batch repeated long after it sent it elsewhere. This was read, and not tried.
- **Each connection without idempotence counts as a producer for 15 minutes.** So 18 new ones a second fill a partition's table, and then all new producers wait. This was not tried either.
- franz-go's [stall of four minutes](../native-failover.md) did not recur.
- Only `chaos` cut links, and no run used TLS or Sarama's consumer.
