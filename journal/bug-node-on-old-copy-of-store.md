# A node on an abandoned copy of the checkpoint store ruined the real one

**How it showed.** The store was moved, and one node kept its old file. While its sibling was down, it saved checkpoints only to the old copy, and trimmed the order
log by them. The new store then had 57 of 151 answered transfers, and no way to get the rest. `status` and `doctor` had been content.

**The cause.** A copy has the same identity and checkpoints as its original, and nodes compared nothing else.

**The fix.** Each replica that starts writes a random token to its store, and repeats it to its peers over the mesh. A peer that does not find it in its own store, and
hears it again afterwards, notes that under `elsewhere/` and raises `split_store`. No node trims the order log while its store has such a note, which outlasts restarts.
The note goes when that node's token is found. Neither side stops, since neither can tell which copy is meant to stay. (`runtime/src/log/order/store_copies.rs`)

**What it costs.** Two tiny messages a second to each peer, a listing every 10 s, and two requests for each peer that starts. While the split lasts, the order log grows.
It is found only if a node of each side runs at the same time for a second or so. If all that run are on the old copy, that copy is the ledger's store, and must be copied
again.

**The test.** `nodes_on_different_copies_of_the_store_say_so_and_leave_both_able_to_catch_up`, which failed without the fix.

**The attack.** Only the first location was compared, though each can be moved alone. A token now goes to every location, which
`a_token_is_found_only_by_those_who_share_every_location` shows. Reading found no lasting false alarm. **One case is still open:** if the node with the old file runs only while
its peers are down, it trims the order log with no alert, and the new store can never catch up. That was reproduced. Nothing is lost until the old copy is deleted.
Only the order log can tell such a node of the move, so a fix needs a token in the log, which a node must find in its own store before it trims.
