# The server's side of Kafka's protocol

**The problem.** A ledger is to [serve its own topics](native-topics-in-the-lanes.md) to unchanged clients. `crates/kafka-server` is the part that speaks to them. It was built before the engine could take it, against a ledger in memory.

## Decisions

| question | choice | what lost |
| --- | --- | --- |
| How to stay free of I/O | Handlers are futures over two traits, `Ledger` and `Clock`, and `Connection` has `handle_request` and `poll_response`. The tests drive them with no runtime. A group is a plain state machine. | A hand-written state machine for each request. A fetch waits in five places. |
| Pipelining | Batches and group requests take effect as they arrive. Commits that come during a write share the next. | One request at a time, as Kafka does. In a throwaway trial with commits of 40 ms, Java's p50 was 227 ms that way, against 48. |
| Where a batch is checked | The listener reads every record, so a batch is decompressed there and again in the lane. | Checking only its checksum. An acknowledged batch that no consumer can read would stop a partition for good. |
| The leader epoch | It changes only when the ledger loses its tail. A leader is advice, so nodes need not agree on it. | An epoch for each change of leader, which needs a consensus for nothing. |
| "Out of range" | Only once the ledger has confirmed its end. | Never saying it. A consumer with another cluster's offset would wait, and then skip records. |
| A group's members | Their ids and timeouts are written with each generation, so a new coordinator can [go on with them](native-failover.md). | Memory alone, as we had planned. Each failover would have thrown consumers back to their last periodic commit. |
| Logging in | SASL/PLAIN, with a token as the password. | SCRAM, which needs a user's name to find the token. |
| Untrusted counts | `Guarded` limits a request's fields. | The library's own check, that a count is within the bytes left. An item of two bytes takes about a hundred once decoded. |

## Several broker ids for a node

Idempotent librdkafka has five requests in flight for each broker, each with one partition. These are its acknowledgements' p50 / p99 in ms, in three runs that took turns: version 2.16 with default settings,
20,000 records/s of 120 bytes, 36 partitions on 3 nodes, a commit every 40 ms, and the last 4 s of 6. The machine was heavily overloaded, and the build barely optimized, so read only the differences.

| ids for each node | 1 | **4** | 10 |
| --- | --- | --- | --- |
| idempotent | 116 / 362, 118 / 341, 117 / 360 | 78 / 143, 80 / 145, 82 / 167 | 114 / 242, 114 / 315, 110 / 192 |
| not idempotent | 29 / 51, 28 / 50, 28 / 50 | 29 / 51 in each | |

We do not know why ten are worse than four. Even with four it misses 100 ms. It sent about one batch for each partition and commit, which no number of ids would change.

**Our wrong guess was that any client takes several ids.** `kcat` on librdkafka 2.0.2 produced, and never consumed. It takes all ids at one address for one broker, and kept renaming that.
So only a client that calls itself librdkafka, and asks for metadata in version 13, is shown more than one. We recall that 2.10 began both that and telling brokers apart by id, but ran only 2.0.2 and 2.16.

## What was run

Java 4.2, librdkafka 2.16, franz-go 1.22 and Sarama 1.62 produce in every codec, and consume in a group through the loss of its coordinator. Java, franz-go and idempotent librdkafka write each of 20,000 records once and in order,
though their first batches are overtaken, one is left in doubt, and a node stops. Kafka's verifiable clients, its two describing tools and `kcat` work. Eleven bugs were put in by hand, one at a time, and `tests/requests` caught each.

On the same overloaded machine, one Java producer held 100,000 records/s at a p50 of 57 to 62 ms. Its p99 was 145 to 281 with the JVM's start, and in no later 5 s did a record wait over 102.
One Java consumer read 4.5 million old results from a folder at 1.1 million a second. **The cost in CPU has not been measured.**

## What is left

- A response with old records holds 16 MiB until it is written, so by default four are under way at a node. A client that stops reading keeps its room for up to 38 s.
- Responses other than fetches are bounded one by one, and not in all. So are the decoders of batches, one for each thread.
- An offset for the newest timestamp, deleting a group, fetch sessions and KIP-848 are not served.
- librdkafka's admin client asks each broker id for its groups, and so should list each several times.
