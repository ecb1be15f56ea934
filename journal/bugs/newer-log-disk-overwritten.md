# A newer log disk was overwritten by restored ones

**How it showed.** Two log servers were restored from a backup and the lane went on. When the third's newer disk was put back, the only copy of an acknowledged event
was overwritten, and not set aside.

**The cause.** A copy was judged by the last commit that it had noted. Any such entry passed if the lane had been trimmed beyond it. And a copy notes its commits
only once a second, so its last records passed for uncommitted ones.

**The fix.** A copy now reports its last record, and its last committed one, with their origins. A leader or founder looks for them in the lane's history, which outlives trims.
The copy is set aside if the committed one is missing, or if the lane has resumed without the last one. A tail that was never committed can look like the second case,
so there a founder sets the copy aside only if the lane can resume without that disk.

**What it costs.** Rarely, a copy with an uncommitted tail is set aside and filled again: when its server restarts between a founding and the dropping of that tail. This is reasoned, not seen.

**The test.** `a_newer_disk_is_set_aside_though_the_restored_log_has_been_trimmed_past_its_end` and `a_newer_disk_is_set_aside_though_it_had_not_noted_its_last_commit`.

**The attack.** An independent attempt killed all log servers 25 times under load, often while they were resuming. No copy was set aside needlessly, and the ledger always came back.
