# The sink's order of deletes misled a trigger, and ended it

**Found by** an independent test of the sink's [rule for foreign keys](sink-lets-keys-act-on-the-ledgers-rows.md), by a model.
It showed in `late_delete_misleads_a_trigger` and `reversed_deletes_end_the_sink`.

**How it showed.** A trigger saw a name's new holder come before the old one went, and its table lost the name. Another role's table
with two keys ended the sink.

**Cause.** That rule always deleted parents last, and reversed the order of unrelated tables.

**Fix.** Deletes go first, and unrelated tables keep their order. Parents go last only after an attempt has met an obstacle.

**Cost.** A commit that moves a child away from a deleted parent is written twice, and its triggers see the delete last. If another
role's table needs the opposite order, the sink ends, as it did before that rule.

**Test.** `the_sink_keys_leave_deletes_first`, which was seen to fail.

**What is left.** An independent test of this fix, by a model, showed that deleting first brings an older loss back
(`early_delete_cascades_away_the_users_row`): a cascade takes a user's row that the same commit's update would have moved to another
parent. Each order harms one set-up. Choosing by whether the parent has a trigger was not tried. The expected failure is
`the_sink_keys_still_take_a_moving_row`.
