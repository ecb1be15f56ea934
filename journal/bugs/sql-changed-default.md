# A changed default refused a retry, and passed another payment for one

**Found by** reading the code. `{"id":"a","fee":0}` was applied under `DEFAULT 0`. Under `DEFAULT 5`, a retry that also had an unread
member was `id_reused`, and `{"id":"a","fee":5}` was an applied repeat. An identical retry was still known, by its JSON values.

**The cause.** An id's digest [leaves out arguments that equal their default](sql-retry-after-a-change.md), so that inputs can be added.

**The fix.** With `once_per_id`, a version may not add, change or remove an input's default. Nor may it drop an input, which could
return later with another default.

**What it costs.** A rollback must keep the inputs that were added. Starting over with another file is not checked.

**Test.** `a_stream_that_remembers_ids_keeps_its_inputs_and_their_defaults`.
