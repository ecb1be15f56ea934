# Starting over overlooked a group that read a source

**Who found it.** An independent test of starting over, by a model, with the script `start_over_ignores_a_group_on_a_source`.

**How it showed.** A group had committed offset 1 of 10 in a native source topic. The ledger ended and started over with no refusal, and nothing served the other nine records.

**The cause.** Groups were compared only with the topics of results and outputs.

**The fix.** They are compared with the sources too, at the end of a ledger and in a move to an outside Kafka.

**Its cost.** Such a group must finish, or the command needs `--accept-missing-results`.

**The test.** `a_ledger_does_not_end_while_a_group_has_unread_events_of_a_source`. It was seen to fail without the fix, and the script now passes.
