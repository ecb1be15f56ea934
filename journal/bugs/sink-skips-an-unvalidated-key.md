# A `NOT VALID` key got an orphan from the sink

**Found by** an independent test of the sink's [rule for foreign keys](sink-lets-keys-act-on-the-ledgers-rows.md), by a model.
It showed in `unvalidated_key_is_not_checked`.

**How it showed.** The ledger deleted a parent, and the sink committed though a user's row referred to it.

**Cause.** Adding such a key again checks nothing.

**Fix.** The sink keeps the parent's values when it drops the key, and ends if a row refers to one that has gone.

**Cost.** That copy. References that the same commit adds are not checked.

**Test.** `the_sink_keys_are_checked_though_not_valid`. Its first form did not drop the key at the delete, and passed without the fix.
The present one was seen to fail.
