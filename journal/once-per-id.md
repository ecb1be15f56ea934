# A resent event paid twice

**The problem.** [librdkafka repeats events](bugs/librdkafka-repeats-events.md), even with idempotence, and so does any sender that restarts. `Event::id` was only a label, so the README's own bank paid each copy.
Tallyway was safe by a table of its own, but answers a copy with a rejection, from which a sender cannot learn what became of the first.

## Where ids are kept

| option | why not, or why |
| --- | --- |
| With the lanes' idempotency keys | A copy may come through another partition, and so another lane. Those keys are also indexed in memory, which suits two minutes and not a day. |
| One system table for all streams | A table has one lifetime, and streams want their own. |
| **An expiring table for each stream** | Chosen. The id is one more declared key, so two copies in one epoch conflict and run in order. Checkpoints, resizes, exports and reads come with it, and the engine did not change. |

The price is a row for each event, and that a table which expires turns row forwarding off. Neither has been timed.

Tables are stored by their numbers. Putting the system tables last would move them when a version adds a table, and numbering them after the earlier version's would break once a release leaves that version out.
So the table goes where the call is. The call names its stream, and does not follow `stream(...)`, so that an early stream can get one after a later stream has.

## What a repeat is told

| case | choice | the alternative |
| --- | --- | --- |
| another body | the first outcome, with `body_differs` | A rejection, as payment APIs give. But one payment that two libraries serialize differently would then be called rejected after it was paid, and the sender would pay again under a new id. |
| the first was rejected | remembered | Running it again lets a stray copy pay after its sender was told that it had failed. |
| `declare` panics, or names too many keys | remembered, by a transaction on the id's row alone | Rejecting it at the sequencer, as other streams do, would call an applied id rejected if a later version cannot declare its copy. |
| an empty id | `malformed` | Go writes an unset string so, and every such payment after the first would be told `applied`. |
| no `id` method | `build` fails | The call would do nothing, in silence. The default now returns `Option<Infallible>`, whose size is zero. |

## The engine's own rejections

The engine rejects two kinds of event without calling the application: `poison`, and rows over 64 MiB. At first those neither read nor wrote the id's row, which gave two wrong answers on a real ledger.
A paid id was told `too_large` once its rows had grown. And an id that had been rejected either way paid at its next copy, when its sender may have paid again under a new id.
The simulation missed both, because its resends ran with the usual limit and without verdicts. With drawn limits and verdicts, 16 of the first 27 seeds failed.

| option | why not, or why |
| --- | --- |
| Borrow all the rows of an oversized event | The limit exists because they may be ten times as large. |
| Pack the rejection in the event's place, as for a failed `declare` | The row would keep the rejection's digest, so an equal copy would be told `body_differs`. |
| **One more slice, which borrows only the id's row** | Chosen. Every oversized event takes that round, with an id or not, so there is one path. |

A copy of a poison event now returns, so it can be kept as a sample, and would hang the trial of a version. The trial only declares it.
An event that is poison while it is parsed or declared has no known id, like one that is malformed.

## Checked by a reader who had not written it

On an embedded ledger, with an application outside the workspace:

| promise | what was seen |
| --- | --- |
| any id can be looked up | 19 ids of up to 1,019 bytes, with `/`, `%`, `,`, quotes, `..`, a line feed, a zero byte or emoji, ran once and were found by both clients. Looking up an empty id, or one of 70,000 bytes, is an error and not "unknown". |
| large results are kept | Those of up to 64,000 bytes came back whole. Larger ones were `too_large`, and so were their copies. |
| the window ends, and no repeat renews it | Resent every 50 ms, an id with a window of 4 s ran again after 4.04 s. |
| a version may change the window, or add the call | An id from before kept its hour. One that ran before the call was added ran once more, and then repeated. |

Then a cluster of 2 shards of 2 replicas took copies of each id through four Kafka partitions and three HTTP senders. Meanwhile one node was killed, one was paused, and all nodes and log servers were killed.
It got another build replica by replica, grew to 3 shards, activated a version, and lost both disks of a shard. Its 492,350 results, for 107,916 ids, were those of a serial run in which each id runs once.
135,816 repeats were in their first event's epoch, and 1,640 of those had come by the other transport. All 36,720 answers equalled the published results, and no lookup missed an id that had been answered.

## An event that cannot be declared

Its rejection is packed in its place, and its id's row took the digest of that. So another body with the same rejection lacked `body_differs`: two deliveries of `orders` with one note, an overlong item and different quantities showed it.

The event's own digest now goes in front of the rejection. A panic has taken the parsed event with it, so it is parsed and packed again; the raw bytes would do for JSON, but not for a codec that packs two spellings alike.
Receipts hash the row, so the fix alone would have stopped every replay of an older batch that holds such an event. Batches before version 6 therefore keep the old rule.
Their rows cannot be told from others, so a repeat also matches the digest of its rejection. Otherwise a true copy would have been told that it differs.
A killed ledger of 50c349b2 with such events replayed under the new build, and matched its receipts.
