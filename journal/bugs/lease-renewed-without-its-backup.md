# A lease was renewed without its backup

**Who found it.** An independent test of backups, by a model. The scripts are `lease_is_renewed_from_an_empty_folder.py` and `any_404_renews_the_lease.py`.

**How it showed.** After a leased failover both ledgers answered, for good. Either the old machine had booted without the backup's mount, or a gateway before the backup's bucket answered 404.

**The cause.** A renewal needed only that one file was missing, and the lease named its backup only by a URL.

**The fix.** Each backup draws a token, which the lease's terms name. A look for the fence counts only if one listing shows `backup.json` and no fence, and that file still has the token. Two reads would not do, as a gateway may fail only one of them. A follower begins no backup where the lease's own should be. When the backup vanishes under it, it finds the backup's end anew.

**What it costs.** Each look, once a second and twice under a lease, is a listing and a read in place of a read.

**The test.** `a_location_that_does_not_show_the_backup_renews_no_lease`.
