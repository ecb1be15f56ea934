# Numbering emitted records and changes

## The problem

A user who wanted one table in PostgreSQL had to read nine results topics, and a transaction had no way to tell anybody anything. Results are easy to publish
exactly once, because each event has one, in its own lane, so its offset is known before it runs. An emitted record has none of that. Any transaction of any
lane may have records for any partition, and their number is known only afterwards.

## Options

Only the last was built. The others were ruled out by reasoning, so they have no numbers.

| option | why not |
| --- | --- |
| Each lane publishes its own records, as it does posted results | Two lanes' records for one key would race, so a key's records would lose their order. |
| Executors send records straight to the partitions' holders | It saves a hop, but a holder would have to sort by position, wait for every lane's receipt anyway, and know how many slices each executor ran. |
| Owners compute changes from the rows that come back | Rows come back once an epoch, so a hot row would have one change for thousands of transactions. |
| A lane sends one payload to each other lane | That is lanes squared messages an epoch, though a shard's lanes share one engine. |
| **A lane sends one payload to each shard that holds a partition, after its receipt** | Chosen (`611c0ff0`). |

The serial order is lane order, so the holder only concatenates. Numbers then depend on neither the layout nor slices, and the records are ordinary `Results`. The publisher,
the checkpoints and native topics took them with a new `OutputKind` and little else.

## Smaller choices

- **The layout lists the outputs.** Replicas must agree on which tables have a feed, and from which epoch. A reconfiguration already provides that, with a checkpoint at the switch.
- **Changes are not in receipts.** A receipt already covers the rows that were written. Hashing the changes too would make receipts depend on an operator's setting.
  So captured rows travel in front of the outcome's frame, and emitted records inside it.
- **Changes become JSON at the holder.** Payloads are kept until the next checkpoint. A change of a two-column row is under 20 bytes as stored rows, and 1,282 bytes with its schema.
- **Markers take one more hop.** At first the markers' shard was to add up counts from the lanes' payloads. But [expiries](expiries-in-the-feed.md) arise at the holders, so the holders report.
- **A marker says how often a feed was interrupted.** A consumer that was down while a feed was turned off and on again could not otherwise see that changes are missing.
- **A key's partition ignores its schema,** so turning schemas on moves no key.
- **`u64` is a `Decimal` to Kafka Connect.** Its `int64` is signed. Kafka 4.4's `JsonConverter` read a row with a column of every kind, and gave back 2^64 - 2 and -2^127.
- **A ledger with neither Kafka nor a Kafka port keeps native topics once it has an output,** so that HTTP needs no second store. It then keeps its posted results there too.

## What nearly went wrong

- Lanes begin to keep topics when a batch says so. The first batches after a reconfiguration may have been cut before it, so their changes would have been numbered and never kept.
  The layout now decides that too. This was found by reading.
- The serial step runs ahead only as far as it is sure to fit a slice. It did not count captured rows, so a slice could have outgrown its bound. This too was found by reading.
- Outputs first took every partition code from 3 << 30 up. A decision about the highest code then named an unknown output and got no answer, which a test of hostile requests caught. They now take 2^20 codes.
- Once embedded ledgers with outputs kept topics, the simulator still expected bare results in their checkpoints, and seeds 17, 79 and 136 failed. The check was wrong, and now expects the topics' form.

## Checks

`simulate --outputs` follows the serial model through every partition: each emit, change, expiry and marker must be the next record there, and nothing may be left.
Nine planted bugs show that it can fail. `--test outputs` kills real nodes, the sink and PostgreSQL under load, on all three kinds of ledger.
`scripts/benchmark-feed.sh` times the feed.
