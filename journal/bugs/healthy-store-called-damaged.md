# A slow node called a healthy checkpoint store damaged

**How it showed.** With a checkpoint every 100 ms, one node was stopped and woken several times a second. Within 200 s it logged that the checkpoint store was damaged, and advised restoring a layer from a backup.
Nothing was missing. The record of the damage, which stops all collection and trimming, lasts only until the next review.

**The cause.** [The look for lost files](damaged-checkpoint-store.md) can lose a race with a collector, so it was made twice. But each look took the newest checkpoint anew, and a node that is slow can lose both races.

**The fix.** Both looks are at one checkpoint. They count only if they miss the same object, and that checkpoint is still kept afterwards.

**What it costs.** One more pin and one more listing, only after a look has found something. A node that loses its checkpoint to a collector finds real damage only at its next look.

**The test.** `a_node_that_keeps_losing_races_with_a_collector_finds_no_damage`, which failed without the fix.

**The attack.** A minute of load with a checkpoint every 20 ms raised no alert, and real damage was then still found at the first look.
