# Odd batches, damaged batches and deleted input

## How it showed

At `1909e44` one batch whose key length took five bytes stopped both replicas of its shard, and again after every restart. The broker had
accepted it, and Java reads it. The good records fetched with it were thrown away too, so the documented cure, which was to delete up to the batch's
end, deleted good events. That cure also needed `skip_deleted_input`, which was recorded nowhere: unset, it let a restart stop on the same gap, and
left set, it skipped any later gap with only a line in the log.

It got past the tests because they fed the decoder our own writer's batches, seven oddities that we had thought of, and noise that only had to cause no
panic. Nothing said what the right answer was. The test of `skip_deleted_input` never restarted after the skip.

## What a batch means

The options were reasoned, not measured.

| option | verdict |
| --- | --- |
| Accept whatever the broker accepts | It does not check a compressed record's size, so it accepts batches that have no one meaning. |
| Reject a whole odd batch | Java consumers of the same topic see its first records, and a replica that starts in mid-batch must agree. |
| Follow librdkafka | It stalls on batches that Java reads, and the broker shares Java's code. |
| **Follow Java up to its first failure, and reject each later offset** | Chosen. Every offset gets a result, from the batch's bytes alone. |

Java decompresses 2 or 16 KiB ahead, loses all of that to a fault, and withholds the last record until it has seen the end of the data. So the framing of
each codec is now ours, with Java's sizes of reads, and every compressed batch takes one streaming path. Libraries still decode the blocks.

We differ from Java once. With wrong offset deltas, which brokers do not check in an uncompressed batch, Java drops records depending on where its fetches
end. That cannot be the same on every replica, so we count, as the broker did when it acknowledged them.

## What the differential test found

`crates/kafka/tests/differential` offers random batches to a real broker, and compares us with Java's consumer and decoder. The reader had been written
from Java's behaviour, and the test still found these, the first two in batches that brokers accept:

- Java takes a truncated Zstandard frame for the end of the data, if a whole frame came before it in the same read.
- Java's Zstandard 1.5 reads three things that our 1.6 refuses: a stored block larger than the window, an empty compressed block, and a wrong content size
  before an empty last block. We mend such frames. The third was found, and the second then read in the library's source.
- A batch of no records can still fail, in its codec's header.
- Reading a record of over 16 MiB in pieces made us read ahead where Java does not, in two ways. The fix for one undid the other, which the next run caught.

It also found a flaw in itself. A batch that claimed gigabytes killed the broker, and every later batch then counted as refused. It now replaces the broker,
and ends by checking that a plain batch is accepted.

Each longer run found something rarer: 2 differences in 2,000 batches, 12 in 15,000, and then 2 in each of 80,000, 100,000 and 120,000. After those
fixes, seeds 0 to 119,999 show none. The broker stored about 43,600 of them, 3,000 with a fault.

Reading a record of about 90 bytes took, before and after, 6 and 13 ns uncompressed, 19 and 27 ns in LZ4 batches of 500, and 75 and 34 ns in LZ4 batches
of 8. Each is the best of 60 rounds, on a very busy machine. A source's checksums are also computed once more, when it is fetched.

Another leniency of Java's libraries may remain. It would show as `malformed` for records that Java reads, the same on every replica of one build.

## Holding and skipping

A damaged batch's header cannot say where it ends, since a flipped bit in its last offset delta would give up good events. So the node and `skip-input`
search for the first offset whose fetch does not meet the same damage. The decision names that range and the leader epoch, as a source that loses its tail
reuses offsets. A reader applies it only to offsets that it cannot read at that moment.

Having the engine move the position when it orders the decision was the runner-up. It races with batches that are under way, and would skip a batch that a new
leader has just made readable.

Looking for relatives found these:

- A fetch that was denied stopped the node, and a broker's `CORRUPT_MESSAGE` was retried for ever in silence. Both now hold the partition, with an alert.
- No checksum covers a batch's base offset or leader epoch. A flipped bit there moved the position past good records, which were then dropped as old. Now a
  batch after a gap must end before the next begins, and no epoch may be ahead of the leader's. [A later review](kafka-edges-review.md) dealt with one that is too *low*.
- Gaps passed silently. They got an alert then, and [now hold their partition](source-gaps.md).
- Messages of the old formats stopped the node. They have no leader epoch, so they now inherit the one before them.
- A batch that expands to gigabytes kept the one source task, and so all of the node's partitions, busy for seconds. A cut now decompresses 16 MiB at most,
  and one that gets nowhere with that goes to another thread.

The first version of the alert printed a command that could not be run, as it spelled the partition in words. Only the test on real processes noticed.
