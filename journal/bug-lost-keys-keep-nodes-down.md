# A lost file of idempotency keys kept every node from starting

**How it showed.** It was known from reading the code. With one file of keys, or its part's document, gone from the checkpoint store, running nodes noticed nothing, and none that restarted within the window could start.
With a file of results gone, a retry got 504 and not its answer.

**The cause.** Nothing read those files while a node ran, and only rows could be written anew.

**The fix.** A replica keeps in memory the files of keys that it restored or that its checkpoints made, whichever replica uploaded them, and their parts' documents. The uploader also keeps the newest results that belong to keys.
The patrol lists and reads them, and puts back the same bytes. Rebuilding keys from the engine's index was rejected: that lacks their epochs, so it would take a second format.

**What it costs.** Up to a twenty-fourth of the memory for keys, and a sixty-fourth for results. Past those bounds the oldest copies go. Every replica now encodes the keys, and not only the uploader.

**What is left.** Results have no spare if the uploader has restarted, if they are too many, or if their checkpoint has no posted request. Losing those [raises an alert](bug-lost-results-go-unnoticed.md) if a retry may need them.
A node has no other copy of them, and replaying them needs an order log that is trimmed after three checkpoints. Keys that are lost while no replica of their shard runs need a backup. `lost_file_needs_a_backup` in `checks/known-bugs` shows both.

**The test.** `a_node_puts_back_the_keys_that_it_has_read_or_made_if_they_are_lost_or_corrupt` in the suite `checkpointing`, and `keys_and_results_that_the_checkpoint_store_loses_are_put_back_by_the_running_ledger` in `embedded`.

**The attack.** A node [wrote its spares into another ledger's store](bug-spares-reach-another-history.md), which is fixed. A restart before the patrol's next step still loses the spares.
