# A nested member that nothing reads made a retry `id_reused`

**Found by** reading the code; it was an open bug.

**How it showed.** A retry with another `meta.attempt` was rejected, as was one that differed in any unread member under an enum or
`flatten`, or among over 64.

**The cause.** Only a plain struct's top-level members were known to be unread.

**The fix.** The type [is asked about the paths that differ](../finding-the-first-outcome.md), and `id_reused` says what became of the first
event.

**The cost.** Nested events leave longer rows. It needs the fourth rules.

**Tests.** `a_member_that_the_stream_ignores_makes_no_other_event_at_any_depth`, and
`a_member_that_any_type_takes_in_still_makes_another_event` for the other side.

**The second fix.** The check of outputs found a retry rejected whose ignored member was `"0.00"`. A flat event's row has only its
names' digests, and the names came from the retry's outline, which leaves zeros out. They now come from its text. The test is
`an_ignored_member_may_be_zero_in_either_event`. A retry that lacks the member altogether is still rejected, as nothing has its name.
