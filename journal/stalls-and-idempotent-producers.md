# Idempotent producers during a stall

## The problem

When one event passes its delivery timeout, librdkafka begins a new producer epoch, packs its other unanswered events
into new batches, and numbers those from 0. If the old batches run too, the events run twice. With all defaults and a
stall of 320 s, 14,250 of 18,649 acknowledged events did.

## The options

Only the chosen ones were built. The others were judged by reading librdkafka 2.16.

| option | verdict |
| --- | --- |
| Withdraw a batch when its connection closes or its request times out. | Chosen, but not enough. A node that has no room reads no further, and so misses the close. And when the ledger resumes, the oldest requests are overdue, so the client may hang up between their logging and their answer. |
| Take no idempotent batch during a stall, and ask for it again at the end. | Chosen. Such a request holds almost no memory, so the sockets are always read. Whatever runs after the stall was sent after it. |
| Refuse at once during a stall. | Rejected. Sarama retries only three times, so a short stall would fail its events. |
| Withdraw a batch when a later epoch of its producer arrives. | Not needed. A client begins an epoch only once its requests are answered or their connections closed. |
| Recognise repeats by their bytes. | Built later, to refuse them. See below. |

A stall is 2 s without a verdict while batches wait, or without a finished epoch while one is under way. A shorter time
would leave less at risk. But clients wait up to 1.2 s before they retry, and with slow epochs they would never get a turn.

The answer is `REQUEST_TIMED_OUT`, because an earlier copy of the batch may have been logged. After `NOT_ENOUGH_REPLICAS`,
franz-go believes that the batch was not written, and may cancel it and reuse its sequence.

## Batches that were logged

A batch that is on its way into the order log cannot be withdrawn, as a log server may have it already. Those are the
batches of the stall's first 2 s, at most a window of epochs. They are the producer's oldest, so they time out first, and
in a longer stall they are reported as failed. They repeat only if the stall ends after the first event has timed out and
before they have.

After the stall, a large backlog goes on timing out while it is worked off, and the client can give up on a batch between
its logging and its answer. With a timeout of 10 s, stalls of 12 to 17 s and a busy machine, nine runs with small events
repeated none. They killed or paused the log servers, or killed a shard. With events of 200 KB, one run of three repeated
32 of 691, and the two that it printed had first run after the stall.

Nothing in the protocol links the new epoch's records to the old. A producer that sends a second, identical event and one
that repeats the first send the same bytes, so comparing them could drop an event. A new batch also mixes repeats with new
events, and its answer has room for one base offset. We first concluded that nothing could be done. That was
wrong: such a batch cannot be acknowledged, but it can be refused. Its events then fail with an unknown outcome, like the
one that timed out.

A client packs its unanswered records in order. We first kept only each batch's last record, believing that the rest of
an old batch always fits into a new one. An independent test showed that it may not: if the new first record's timestamp is
far from the others, each of those takes more bytes. But half of the old batch fits. So if a new epoch repeats anything, its
first batch holds the middle or last record of one of the producer's last five batches. A partition keeps 32 bits of each of
those. The check follows from the order log, so it holds whichever node the client reaches.

| error for that batch | what librdkafka 2.16 does, by its source |
| --- | --- |
| `OUT_OF_ORDER_SEQUENCE_NUMBER` | It fails the whole producer for good. |
| `INVALID_RECORD`, `UNKNOWN_SERVER_ERROR` | It reports the events as not persisted, which may be false. |
| -192, its own code for a delivery timeout | It reports them as possibly persisted, and goes on. Chosen. |

We had a proxy swallow the answers to one old and two young events, until the old one timed out after 10 s:

| server | the young events are stored | and reported as |
| --- | --- | --- |
| Apache Kafka 4.2.2 | twice | delivered |
| 1421f433 | twice | delivered |
| with the refusal | once | timed out |

A batch that 0.2.0 logged has no fingerprint. A client that takes a new producer id, or stamps its records anew, is not
recognised either.
