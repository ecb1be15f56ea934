# A partition stayed held on a healthy copy, after a batch had run under a damaged leader epoch

**How it showed.** The last batch but one of a leader epoch was [damaged to claim the next](flipped-leader-epoch-dropped-events.md), and a broker that had crashed believed it. That batch ran, and the next was held.
The hold stayed when a healthy replica led, and blamed that one's disk. The only way out was `topics replace`.

**The cause.** The position had taken on the damaged epoch, so the next batch sorted before it in every copy.

**The fix.** A reader checks its newest landmark on each connection, so it knows that it is in the same log. A batch after that landmark is therefore new, and its records are good, whichever of the two epochs is wrong.
It is now read under the position's epoch. If the first of the two batches is no landmark, nothing could prove that later, so it is held before it runs.

**What it costs.** Nothing for a landmark. In the other case, `skip-input` may give up the healthy one of the two batches, if every copy has the damage.

**The test.** `a_position_that_has_taken_on_a_damaged_leader_epoch_reads_on_in_a_healthy_copy`, with a running node and a restarted one. It failed without either half of the fix.
