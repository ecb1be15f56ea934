# Two backups of one ledger each appointed an heir

**Who found it.** A review of failing over, by a model. It has no script.

**How it showed.** An operator fenced both backups of a ledger, and restored each. Both new ledgers answered, and could spend the same money.

**The cause.** A takeover is recorded only in its own backup, and no backup knew of another.

**The fix.** `backup follow` copies the reports of the ledger's other backups into `others.json`. A takeover looks for an heir in
each, before its replay and again after it has recorded itself. It writes to none of them, since a drill on a copy of one backup
would then block a real failover. A backup that cannot be read gets a warning, and one without the list is restored as before.

**What stays open.** [No fix exists](../what-cannot-be-told-apart.md#a-takeover-from-another-backup) if the first backup is out of
reach. Nor does a backup know of one that began in its follower's last second or later, or whose report was deleted. Two takeovers at
the same moment can both be refused, and the refusals name the files to delete.

**Its cost.** A follower lists the ledger's reports once a second. A silent other backup delays a takeover by up to 10 s. No event's path changes.

**The test.** `only_one_ledger_takes_over_from_two_backups_of_the_same_ledger`, which was seen to fail without the fix, and
`a_takeover_needs_no_other_backup`. No test has the other backup in a bucket. A test of moves took over from two backups, and
now gives up its first heir as the refusal advises.

**What a test of the fix found.** An independent test, by a model, got two heirs from backups with one URL on two servers
(`same_url_on_two_servers_allows_two_heirs`). A report is named by its URL alone, so each follower takes the other's for its own.
No fix was tried, and it has no expected failure.
