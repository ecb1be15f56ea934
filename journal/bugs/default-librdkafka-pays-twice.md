# A producer with librdkafka's default settings could pay twice

**Who found it.** An independent test of clients, by a model.

**How it showed.** Producers without idempotence ran events twice after pauses, floods and deaths of nodes. Tallyway rejected the copies, and an
application without ids would have paid them.

**The cause.** Such a batch has no sequence, so nothing tells a copy from new events. The ledger took it all the same, and only the manual warned.

**The fix.** It is refused where a copy would do harm. [The decision](../unsequenced-batches.md) has the exemptions and the upgrade.

**Its cost.** One setting in each such producer, unless its stream is exempt.

**The test.** `a_batch_without_a_sequence_is_refused_only_where_a_second_copy_would_do_harm`, and on real processes
`a_new_ledger_takes_them_only_where_a_copy_is_harmless_or_allowed` and `an_old_ledger_takes_them_and_its_upgrade_waits_until_they_are_allowed`.
