# A resent event paid twice

**The problem.** [librdkafka repeats events](bug-librdkafka-repeats-events.md), even with idempotence, and so does any sender that restarts. `Event::id` was only a label, so the README's own bank paid each copy.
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

Two rejections are made by the engine without calling the application: `poison`, and rows over 64 MiB. They neither read nor write the id's row, so a copy of such an event is judged anew.
