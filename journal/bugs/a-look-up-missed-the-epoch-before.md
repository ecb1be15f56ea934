# On one node, a look-up missed the writes of the epoch before

**How it showed.** An independent test of the scheduler posted deposits, and then 300 events with results of 60 KB followed by one that
looked up their total. The total lacked the whole epoch before, with no fault. A replay has another timing, so after a kill 10 of 12
starts ended with "gives other results".

**Cause.** On one node the hub reads the owner's rows directly. That is right only once the epoch before has settled, and the hub inferred
this from the end of its first round. But a round is sent only to the shards that it concerns. A slice that was full of results and had changed
no row, followed by one that named none, made a round for nobody. It ended at once.

**Fix.** The ranges are lent to the hub only when `is_turn_of` holds. Rounds, later slices and clients' scans go by the same function.
Parts read no stored row: theirs come from the frames of turns that have ended.

**Why the simulator missed it.** It drew each script by itself, and nearly all name a row or write one. The bug needs a whole slice that
writes nothing and a dozen more events that name nothing. With `--spells`, runs of consecutive scripts are of one kind.

**Cost.** None: the wait is the one that the round was meant to bring. The wrong answer depended on timing, so no release can replay it.
A replay across one stops, as for any other changed result.

**Test.** `a_look_up_after_a_slice_that_uses_no_row_sees_the_epoch_before` in the simulator's suite `hub`, with the planted bug
`a-call-overtakes-a-return`.
