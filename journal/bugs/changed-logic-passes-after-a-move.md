# Changed logic answered after the nodes were replaced, or the ledger was moved

**How it showed.** A build that the ledger had refused took over without `version hotfix`, once `layout apply` had replaced the nodes, or after a planned move.

**The cause.** Samples belonged to nodes. Only those of current members were compared, and a successor got none.

**The fix.** They now belong to the ledger. A build is compared on those of every node that there has been. Shard 0 adopts the samples of nodes that have left, so they outlast the next deploy too. A follower copies them, and a successor inherits them, with any hotfix that was allowed.

**No false refusal.** A successor inherits only the conduct of the build that was named at its moment. So a backup whose samples are stale, or newer than the moment, refuses nothing.

**What it costs.** A follower copies changed samples at up to 16 KiB/s, twice.

**The tests.** `changed_logic_is_refused_after_the_node_that_saw_the_event_has_left` and `changed_logic_takes_over_from_a_backup_only_on_the_operators_word`, which fail without the fix.
