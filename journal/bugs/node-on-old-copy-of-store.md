# A node on an abandoned copy of the checkpoint store ruined the real one

**How it showed.** The store was moved, and one node kept its old file. While its sibling was down, it saved checkpoints only to the old copy, and trimmed the order
log by them. The new store then had 57 of 151 answered transfers, and no way to get the rest. `status` and `doctor` had been content.

**The cause.** A copy has the same identity and checkpoints as its original, and nodes compared nothing else.

**The fix.** Each replica that starts writes a random token to its store, and repeats it to its peers over the mesh. A peer that does not find it in its own store, and
hears it again afterwards, notes that under `elsewhere/` and raises `split_store`. No node trims the order log while its store has such a note, which outlasts restarts.
The note goes when that node's token is found. Neither side stops, since neither can tell which copy is meant to stay. (`runtime/src/log/order/store_copies.rs`)

**What it costs.** Two tiny messages a second to each peer, a listing every 10 s, and two requests for each peer that starts. While the split lasts, the order log grows.
Tokens find it only if a node of each side runs at the same time for a second or so.

**The test.** `nodes_on_different_copies_of_the_store_say_so_and_leave_both_able_to_catch_up`, which failed without the fix.

**The attack.** Only the first location was compared, though each can be moved alone. A token now goes to every location, which
`a_token_is_found_only_by_those_who_share_every_location` shows. Reading found no lasting false alarm. But a node with the old file that ran only while its peers were down still trimmed the order log, with no alert.

**The fix for a lone node.** Each lane has a label, which outlives trims, with a hash of the store's address and a random mark. A replica that finds the store at another address writes a new mark under `moves/`, and then changes the label
by compare-and-set, before it appends. Before each trim a node looks for its lanes' marks in its own store. The copy that was left lacks one, so its nodes raise `split_store`, trim nothing, and never change the label. Marks are
never deleted, so a restored log, or one store under two addresses, raises no false alarm. The way out is to create the mark by hand. (`runtime/src/log/order/store_moves.rs`)

The newest checkpoint's identity would not do as the mark: replicas compute equal checkpoints, and the new copy may have none of its own yet. Until some node has run on the new copy, nothing can tell it from a backup, so
the old one is still the store.

**What that costs.** The order log's protocol is version 4, and its folders are in format 4. Those of format 3 are taken over at the start, after which earlier releases refuse them. Each trim asks each lane for its label, and
after a move also the store. If machines know one store under different addresses, a node's start may leave one more empty object.

**Its tests.** `a_node_alone_on_the_copy_that_was_left_says_so_and_leaves_the_moved_one_able_to_catch_up`, `a_label_changes_only_from_what_it_is_and_outlives_a_trim_and_a_power_cut` and `a_snapshot_of_format_3_is_read_with_no_label`.

**The second attack.** Exports from a copy on which no node had run [still trimmed the order log](exports-from-a-backup-trim-the-log.md). By reading, one store under two addresses or inodes only gains marks, and raises no alert.
A store that is restored from a backup older than its last mark raises `split_store`, until the mark is created as the alert says. A node that is started on a backup makes that the store, as nothing tells this from a move.
