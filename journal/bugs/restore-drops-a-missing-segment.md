# A restore did not notice a lost segment

**Who found it.** An independent test of backups, by a model. The script is `restore_drops_a_missing_segment.py`.

**How it showed.** With over 500 segments, a restore took over although the backup had lost one. A consumer got 528 of 560 results, and stopped at the hole.

**The cause.** Beyond that number the restore took a listing for the truth, to save time.

**The fix.** A restore that makes a ledger follows the catalogs' links while it copies and replays. A lost segment sends it back to an earlier checkpoint. (`Backup::check_segments`)

**What it costs.** It reads every index of the topics, beside its other work.

**The test.** `a_restore_makes_a_lost_segment_again_however_many_the_backup_has`.
