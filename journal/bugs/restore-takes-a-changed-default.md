# A restore took a changed default

**Found by** an independent test of the fixes of upgrades, by a model. Script: `from_store_takes_a_changed_default`.

**How it showed.** A limit of 100 was 500 in a ledger that another build restored from a fenced backup.

**Cause.** Only a starting node checked the defaults, and a restore that has no epoch to replay starts none.

**Fix.** A restore checks the defaults that the backup has recorded, and hands them to the new ledger.

**Cost.** One more document is read and written.

**Test.** Only that script, so far.
