# After starting over, the sources were never trimmed

**How it showed.** `init` from an export said of each source that the ledger would never trim it. Sources have unlimited retention, so the brokers' disks would fill.

**The cause.** A ledger trims only the sources that it has created, and an export did not say which those were.

**The fix.** `snapshot.json` says of each source whether its ledger trimmed it, and `init --from-store` asks the old ledger's identity. The new ledger takes that over if the topic's id is the same. It has claimed the results topic
by then, so the old one is out of use. With `--start latest` it does not, as it would delete records that never ran.

**What it costs.** Nothing. A ledger that has started over already, or starts from an export of an earlier release, still does not trim, and `init` says so. An earlier release refuses the new exports by their checksum.

**The test.** `a_ledger_that_starts_over_trims_the_sources_that_the_old_one_trimmed_and_no_others`.

**The attack.** That test fails with the inheritance switched off. A reading of the change found no way to inherit a source that another ledger still uses.
