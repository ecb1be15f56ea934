# Two examples refused their own ledgers of 0.1

**Who found it.** A comparison of the documents' promises, by a model. It has no script.

**How it showed.** `bank`, `orders` and `orders2` said that their version had other tables than the ledger.

**The cause.** Release 0.2.0 gave them `once_per_id`, and so a table, under the same version numbers. Ledgers of both
kinds now exist, so renumbering would only strand the others.

**The fix.** Each executable holds both applications, and `main_among` runs a command with the next if the ledger has
other tables. Adding the table to an old ledger would have renumbered `parcels` in every stored key, and ids would have
changed replays.

**What it costs.** One more public function. The old ledgers go on without ids.

**The test.** The archives `cf65cf9-bank`, `-orders` and `-orders2` of `checks/old-ledgers`, which failed before, and
those of 0.2.0.
