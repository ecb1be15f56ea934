# A producer could forge the address of an answer

**The problem.** At 1909e44 a node wrote a posted event into its stream's source topic, with a *ticket* in the record header
`ledgerline-ticket`: the node's id and a counter. The sequencer copied that into the order log, and sent the event's result to whoever held the
ticket. Anyone who could read the source could see the counter, and anyone who could write to it could claim the next numbers. The first reply to
a ticket wins. So a client that posted `victim-0` got `{"id":"forged-1-1","status":"applied",...}`, and could be told that a payment was applied
when its own had been rejected. The tables stayed right.

**How it got past the tests.** We had thought about a forged ticket, but only as a risk to the node: the mesh ignored tickets that named no peer.
Every producer in the tests was hostile in its values and batches, and never in its headers. The simulation gave tickets only to events that had a
client, so it had the same trust built in. And the threat model treated write access to a source as the right to send events, without asking what
else a record could say.

| option | why, or why not |
| --- | --- |
| Random tickets | A reader of the source can still copy one, and race the original through another partition. |
| A keyed hash over the ticket and the event | Sound, but it needs a secret that all nodes share, and a hash for every event. A copy of the whole record would still be answered in place of the original. |
| The gateway compares the result's id with its event's | Not every event has an id, and a forger can use the victim's. |
| **No ticket in any source record** (f05b23a) | Posted events [go straight to a sequencer](posted-events.md), which we wanted anyway. |

None of the first three was built.

**The choice.** Nothing reads a source record's headers any more, and the type that holds source records has no field for a ticket. Batches of the
first release may still hold tickets. They are skipped, so those batches replay to the same results and answer nobody.

**Relatives.** Reads and operators' decisions also have tickets, but those enter only through a node's own HTTP API and the mesh, which has TLS and
authentication. An `Idempotency-Key` is a new way to ask for an earlier answer: whoever may post, and knows both a key and its exact body, gets that
answer. Keys are hashed with SHA-256, so that nobody can find another key with the same hash.

**What catches its kind.** `a_producer_cannot_make_an_http_client_get_another_events_result` runs the attack with a stock client. It fails on
1909e44 at the first victim, and also requires that a posted event leaves no trace in the source.
`an_old_batch_replays_to_the_same_result_and_its_tickets_route_nothing` holds the other half.
