# A build that had been refused took over, and its rollback left the ledger down

**Who found it.** An independent test of deploys, by a model. Its script is `rolling_back_a_forced_hotfix`.

**How it showed.** Changed logic exited on the first replicas, and took over once it was forced onto the last. The
earlier build then disagreed with it, and exited everywhere.

**The cause.** A build is compared only on events since the last checkpoint, and nothing remembered a refusal. A clean
stop left no such events on an idle ledger, and always some under load.

**The fix.** The checkpoint store lists the builds that have disagreed, and those that were once named. One that has
disagreed claims no lane until `POST /v1/checkpoints` or `results accept-changes`. One that already holds the claim is
never refused, so some build can always run. One that was once named is being rolled back to, so a shard's last node
holds all events for the checkpoint of its stop.

**What it costs.** One more read of the store at each start and for each `POST /v1/checkpoints`, and the file
`answers/builds.json`.

**The test.** `a_build_that_was_refused_takes_over_only_after_a_checkpoint_that_was_asked_for` and
`a_hotfix_is_rolled_back_under_load`. Both failed before.

**What is left.** Changed logic that meets no event before it takes over is not noticed. That is how a hotfix and a
rebuilt embedded ledger work.

**The first fix let an export lift the refusal,** as an independent test of it found, since commands ask for checkpoints
by the same route. Theirs name the ledger in a header, and now lift nothing.
It also refused a build whose environment had been put right, as `no_build_changes_a_result_after_the_loss_of_every_disk`
found. A build that starts from the same checkpoint again is now compared afresh.
A supervisor could still spoil a rollback, since a sibling that it had just restarted counted as a spare
(`supervised_rollback_leaves_the_ledger_down`). One of another build no longer does. Only that script tests it.
