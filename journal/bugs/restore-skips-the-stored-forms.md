# A restore without a replay did not check how columns are stored

**Who found it.** A model that read the code of restores. It has no script.

**How it showed.** By reading. A build that stores a column in another form could restore a checkpoint of a ledger that 61cd04c had made, and would misread its rows.

**The cause.** Only a replica compared the forms, and such a restore starts none. The new ledger then recorded the wrong build's forms as its own.

**The fix.** A restore compares them before it writes anything.

**Its cost.** One small read, for such ledgers only.

**The test.** `an_older_ledger_is_not_restored_in_another_form`. It was not seen to fail without the fix.
