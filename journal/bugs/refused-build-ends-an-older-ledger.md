# A build that every node would refuse could end an older ledger

**How it showed.** By reading, and then in a test. On a running ledger that 61cd04c had made, `snapshot export --final` was run from a build that stores a column in another form.
It had the nodes end the ledger for good, and only then refused to export. No row was lost, as the right build can still export. `doctor` found nothing wrong with such a build.

**The cause.** A newer ledger has the hash of its stored forms in its identity, which commands check first. [An older one keeps it in `forms/`](older-ledger-misreads-rows.md), which was read only just before the rows were.

**The fix.** Exports, `poison reject`, `topics` and `doctor` check that document where they check the identity.

**What it costs.** One small read for each of those commands, in such ledgers only.

**The test.** `an_older_ledger_refuses_another_form_once_it_has_run` now tries `--final` beside a running node, and failed without the fix.
`doctor` was tried by hand, since it gives the store only 8 s, which a test on a busy machine must not rely on.
