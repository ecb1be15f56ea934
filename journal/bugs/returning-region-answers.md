# A region that returned after a failover answered beside its heir

**Found by** a review of the losses that this journal calls impossible.

**How it showed.** A ledger was killed, and its backup fenced and unmounted. Started again, it applied a transfer. And `--old-ledger-stopped` skipped the wait for a lease, so a runbook that always passed it made the lease useless.

**The cause.** A starting node took 5 s of silence for "no fence". The proof that only a lease helps is about nodes that keep running.

**The fix.** [A cold start waits](../cold-starts.md) until the backup was seen. A fence always waits out a lease. A new backup needs `--lease` or `--no-lease`, so that nobody is without one unawares.

**What it costs.** One command, if a whole ledger starts after more than a minute while its backup is out of reach. With a backup and no lease, each node makes one more small read every 3 s, and the ledger and its follower one write each.

**Test.** `a_ledger_that_returns_after_a_failover_answers_nothing_while_it_cannot_see_its_backup` and `the_word_that_the_old_ledger_is_stopped_does_not_shorten_its_lease`. Two more in `returns.rs` show that healthy ledgers start.
