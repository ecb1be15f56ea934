# A steady foreign writer lost results silently

## The problem

At 1909e44 a publisher took a partition's end offset for its count of results, less a number that an operator had put under
`[kafka.foreign_records]`. It checked that number by walking back from the end, but skipped the check while the end moved. With
three foreign records every 250 ms the end always moved, so each passed for a result. In one run 5 of 1,487 results were
published, and no node stopped. The walk also gave up after 10,000 batches, and the cure with it.

**How it got past the tests.** The test wrote one foreign record and waited, so the end stood still. The simulation had no other
writer, and the check lived in the shell, which the simulation does not run. A comment argued that the broker's sequence check
covered the moving case. It covers what the ledger writes, and here the ledger believed that it had nothing to write.

## Options

None of the losers was built, so their costs are reasoned.

| option | verdict |
| --- | --- |
| Always walk back from the end | It takes a round trip for each batch, and has nothing to go on once retention has taken the ledger's last one. |
| Every replica reads back all that is published | The simplest proof, but it adds about 140 bytes of fetches to each result, on the connection that publishes. |
| Compare batches with the results in memory | A node that replays has not made them yet, and old ones are collected. |
| A header on every record | Easier for consumers, but about 25 bytes and an allocation for each result. |
| **Marks, and a seal on each batch** (391bab5) | **Chosen.** |

A *mark* says that exactly so many results lie before an offset, with the leader epoch by which Kafka notices a lost tail. An
acknowledgement gives one for free, siblings send theirs, and checkpoints save them. A read of the ends carries a fetch from the
newest mark in the same round trip, and usually gets nothing. The counting is in the engine (`publisher/survey.rs`).

| case | what handles it |
| --- | --- |
| The log's end never equals the high watermark | It is enough to have counted past an end that was seen earlier. |
| Millions of foreign batches | Reads go forwards by 1 MiB, and a search grows fourfold. Meanwhile results wait in checkpoints, not in memory. |
| Transactions, markers, odd encodings | The fetch is `read_uncommitted`, and decodes only batches under the ledger's producer id. |
| A lost tail whose offsets others take | The fetch names the mark's leader epoch. The survey then searches for the last seal, or falls back on a mark 12 minutes old. |
| Deleted records past the mark | If `DescribeProducers` gives the mark's own sequence, all were foreign. Otherwise the partition is held. |
| A writer under the ledger's id or a higher epoch | Its batch lacks the seal, and the partition is held. |
| Sequences wrap at 2^31 | The seal has the whole count. |

Marks differ between replicas, so they cannot be in the parts that replicas compare. They are saved just before a part is uploaded.

A release goes on under the same producer id, from whatever sequence the broker expects. A fresh id would be tidier, but a replica
that had not yet heard of the release could still write under the old one, and the broker would take both.

## A release used old sequences again

Seed 700371 at c741894 made a publisher announce a false mark. A partition had had three results, with
the sequences 0, 1 and 2, and all were deleted. Its leader had forgotten the producer, so the release went on from sequence 0. Then a broker that
remembered those batches took over. It took the next batch, of sequence 1, for a repeat, and acknowledged it with the old offset.
The publisher counted a result that was never written.

**Real Kafka does this.** Each replica keeps its own memory of producers, and a follower does not check sequences. A test on a real broker
gets that acknowledgement. The shell doubts it at first, because of its old time. But the read that followed found nothing wrong, so the same batch
was sent again without end, and without an alert. By the code, the shell could also have come to believe it: it learns the broker's clock from
such answers, so a retry within 2 ms passes. The simulated broker was therefore left as it is.

**How it got past the tests.** It takes a deletion, a forgetful leader, a release, and a change of leader within five batches of the same size.
The tests of releases all had brokers that remembered the producer.

| option (reasoned) | verdict |
| --- | --- |
| A release raises the producer's epoch | Kafka takes the first batch of a new epoch whatever came before, so it could repeat a sibling's results. |
| A release takes its sequence from the offset | Two releases of one count would differ beside a foreign writer, and one's batch could pass for the other's successor. |
| **A release names the sequence that its count implies** | **Chosen** (9f62dd4). It is the true one, unless somebody wrote under the ledger's id among the unread records. |

The restart at 0 had two relatives, which this cures too. A replica with an older mark takes "the broker still expects my sequence" as proof that
deleted records were all foreign, which is false if the sequence has come round again. And a sibling that still had a proof wrote with the true
sequence, so a forgetful broker could take both replicas' copies of a result. We found both by reading, and reproduced neither.

Another writer under the ledger's id can still bring an old sequence back. So the publisher also refuses any acknowledgement whose offset it had
already counted. Three acknowledgements that do not move the count hold the partition, as three refusals do.

## What remains

A batch that the broker mistakes for an older one passes only with another number of records. If the release finds no more results waiting, the hold
comes back, and lasts until the partition's leader changes or the node restarts.

A broker acknowledges any batch whose sequences repeat those of a recent one, whatever it holds. So a forgery of the right size
swallows the ledger's next batch. The acknowledgement then bears the forgery's time, and the publisher reads back whenever that is
earlier than its own request can have arrived. A closer forgery passed, until the publisher came to [read back every batch](bugs/racing-writer-swallowed-results.md).

If Kafka loses a marked tail, others fill it, and records are then deleted up to exactly the marked offset, the loss shows
[only if the broker remembers the producer](not-promised.md).

## What failed, and wrong guesses

- A hold first offered the last proven count as a lower bound. Seed 1684 lost that count's tail and then deleted its place. Kafka
  reports the deletion and not the loss, so the true count was refused. The bound now needs the same leader.
- A release was dropped once the count had passed it. In 2 of 12,000 seeds a lost tail brought the same hold back, and the order
  log ignored the same decision as a repeat. Releases are now kept for as long as Kafka has their place.
- `verify` waited for librdkafka to report a partition's end, which takes an empty fetch and so never came beside a steady writer.
- We expected deleted records to stay deleted. A broker that is killed soon afterwards brings them back.

## What now catches its kind

One simulation seed in four has other writers, one of which may never stop, and every mark that a publisher reports is compared with
the log. Three planted bugs show that this can fail. `crates/kafka-connector/tests/results/strangers.rs` does the same on real brokers,
and `chaos` has the fault `foreign-writer`. A ledger of 1909e44 that used the setting was taken over behind 12,000 foreign
batches and beside a steady writer, and `verify` passed.
