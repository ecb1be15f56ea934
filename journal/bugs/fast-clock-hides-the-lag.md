# A follower's fast clock hid the backup's lag

**Who found it.** An independent test of backups, by a model. The script is `fast_clock_hides_the_lag.py`.

**How it showed.** After a follower had run with a clock an hour ahead, the lag read 0 s for that hour, no alert fired, and the fence named a time in the future.

**The cause.** The follower dated the backup by its own clock, and never lowered that time.

**The fix.** It uses the log servers' clocks, and each new time replaces the last. A node adds its own running time to the lag of a report that no longer changes. The fence distrusts a time that is later than the store's date of the file that holds it.

**What it costs.** If the backup's store has a slow clock, the fence names the time of the last epoch, which may be earlier than needed.

**The test.** `a_follower_that_dies_with_a_fast_clock_hides_no_lag`, and `a_backup_is_current_only_as_of_the_log_servers_last_word_and_by_their_clocks`.
