# Timers of two streams fired out of order

**Who found it.** An independent test of the core, by a model. Its script is `timers_of_two_streams_fire_out_of_order`.

**How it showed.** After an outage, a hold's expiry ran before a payout that was due 5 s earlier.

**The cause.** A batch had one run of posted events for each stream, in the order of the streams.

**The fix.** Firings follow the clients' events, in a new run at each change of stream. Ending the batch there would
have fired two timers an epoch. A stream's firings are still one piece, as each piece takes room among the idempotency
keys.

**What it costs.** A batch takes at most 1,024 changes of stream. Batches of format 8 may have several runs of one
stream.

**The test.** `overdue_timers_of_two_streams_fire_earliest_first`. Before the fix, 198 of its 200 timers fired out of
turn.
