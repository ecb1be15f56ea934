# A lost file of idempotency keys kept every node from starting

**How it showed.** It was known from reading the code. With one file of keys, or its part's document, gone from the checkpoint store, running nodes noticed nothing, and none that restarted within the window could start.
With a file of results gone, a retry got 504 and not its answer.

**The cause.** Nothing read those files while a node ran, and only rows could be written anew.

**The fix.** A replica keeps in memory the files of keys that it restored or that its checkpoints made, whichever replica uploaded them, and their parts' documents. The uploader also keeps the newest results that belong to keys.
The patrol lists and reads them, and puts back the same bytes. Rebuilding keys from the engine's index was rejected: that lacks their epochs, so it would take a second format.

**What it costs.** Up to a twenty-fourth of the memory for keys, and a sixty-fourth for results. Past those bounds the oldest copies go. Every replica now encodes the keys, and not only the uploader.

**What is left.** Results have no spare if the uploader has restarted, if they are too many, or if their checkpoint has no posted request. Losing those [raises an alert](lost-results-go-unnoticed.md) if a retry may need them.
A node has no other copy of them, and replaying them needs an order log that is trimmed after three checkpoints. `lost_file_needs_a_backup` in `checks/known-bugs` shows that.

**Keys without a spare** kept their shard down for good, as only a running lane forgets keys. A node now starts without them, and raises `stored_keys_lost`. A checkpoint counts each cohort's records, so the node knows which cohorts are incomplete.
Until those are forgotten it orders no keyed request that it does not know in full, and says nothing of one, so that a sibling with the keys can answer. Waiting requests keep the lane's time moving.
Letting in requests by their `Idempotency-Time` was rejected: a client that changes it between tries is safe today, and would not be.

**The test.** `a_node_puts_back_the_keys_that_it_has_read_or_made_if_they_are_lost_or_corrupt` in the suite `checkpointing`, and `keys_and_results_that_the_checkpoint_store_loses_are_put_back_by_the_running_ledger` in `embedded`.
Without a spare: `a_lane_that_has_lost_keys_runs_no_keyed_request_until_their_window_has_passed` in `outages`, and `a_ledger_starts_without_keys_that_are_lost_or_corrupt_and_says_so` in `embedded`.

**The attack.** A node [wrote its spares into another ledger's store](spares-reach-another-history.md), which is fixed. A restart before the patrol's next step still loses the spares.

**The second attack.** An idle cluster that had lost its keys, with a window of 5 s, took keyed requests again 43 s after the first one came. Requests for other lanes never waited.
But a lost request may go on in batches after the checkpoint, and the node must then guess the cohort of its later pieces. If a sibling has the keys and the guess is wrong, their checkpoints differ, and the ledger halts.
It took the incomplete cohort that ends last, which was wrong for every request without a client's key if keyed ones were lost too. It now takes the last that such a request could have joined.
`they_agree_on_a_request_that_a_checkpoint_has_cut_in_two` in the engine's own tests failed before. The guess is still wrong for an older request that a retry takes up again, if a newer cohort is incomplete too.
`they_agree_on_an_older_request_that_is_taken_up_again` is the expected failure. The cure is for a later piece to name its cohort, which changes the format of batches, and was not begun.

**A fix that was undone.** We let every later piece join the cohort that ends last, of those that may hold its key, which needs no key. That cured the expected failure, and passed 6,000 new seeds of the simulation.
But it changed what a healthy ledger makes of batches that are in its log already, and nothing in a batch tells the two rules apart. On real processes, a ledger ran a request of 30,000 lines without a key among keyed ones.
It was killed, and its newest manifest deleted, as if it had died just after uploading its part. Started with the new rule it halted, as its replay disagreed with that part, and with the old rule it ran.
By reading, a retry that changed its `Idempotency-Time` and ordered the rest of a request could also run again, after its key was forgotten and before the later cohort was. Today it is refused as expired.
Both strike ledgers that have lost nothing, so the rare halt stays.
