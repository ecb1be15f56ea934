# A follower trusted a stale note of an embedded log's end

**Who found it.** An independent test of backups, by a model. The script is `follower_trusts_a_stale_end_after_a_power_cut.py`.

**How it showed.** After a power cut, the follower returned before its embedded ledger. It reported a lag of 0.2 s while it lacked 20 answered events.

**The cause.** `order-log.end` is not synced, and the follower took it for the log's end.

**The fix.** The end that makes a backup current is that of the last whole batch in the log. (`runtime/src/log/embedded/tail.rs`) The follower still copies only up to the note, which the ledger mends when it starts.

**What it costs.** Nothing that was measured.

**The test.** `a_backup_is_not_current_while_batches_lie_beyond_an_embedded_logs_noted_end`.
