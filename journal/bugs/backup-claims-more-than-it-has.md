# A backup was called current while it lacked answered events

**Who found it.** An independent test of backups, by a model. The scripts are `moment_in_a_gap_is_restored_wrongly.py` and `fence_time_is_too_late.py`.

**How it showed.** After a follower's link to the log servers was cut, the fence named a time up to 3 s too late. When the link returned, the stretch's end jumped to the present, so `--at` gave old tables for a time in a gap.

**The cause.** The follower took 150 ms of silence for an idle ledger, if its reader had once been at the end and some server had lately named a leader.

**The fix.** It notes the time, and then asks each lane for its end with a linearizable read. The backup is current as of that time only if it holds every lane up to there. Every lane counts, because a producer can be acknowledged for a batch whose epoch the other lanes never fill. (`backup/src/follow/epochs.rs`)

**What it costs.** An idle ledger's lanes each get about six small requests a second. The lag now also grows while the ledger is stuck in the middle of an epoch.

**The test.** `a_backup_is_current_only_as_of_the_log_servers_last_word_and_by_their_clocks`.
