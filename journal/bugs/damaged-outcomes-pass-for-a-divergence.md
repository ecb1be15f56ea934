# A damaged spill file of outcomes could pass for a divergence

**Who found it.** A model, while it [reviewed changed tests](../reviewing-changed-tests.md). No script showed it.

**How it showed.** By reading: if spilled outcomes were damaged after their first check, the node called them malformed
and halted the ledger, where it should have stopped alone for a bad disk.

**The cause.** They were not checked when their turn came, and an error skipped the check at the end.

**The fix.** Each part is checked as its turn comes, and all of them afterwards, also after an error.

**What it costs.** One more checksum of outcomes that were spilled.

**The test.** `a_part_is_checked_again_when_its_turn_comes` and
`damage_that_makes_an_outcome_malformed_is_blamed_on_the_disk`.
