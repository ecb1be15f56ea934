# After a change of the SQL, a retry was refused, and the opposite payment passed for one

**Found by** an independent test, by a model. It started over from a ledger's tables with a changed procedure. With a defaulted
parameter added, or `bigint` made `numeric`, a byte-identical retry was `id_reused`. With `_from` and `_to` swapped in the
declaration, the opposite payment was answered as an applied repeat.

**The cause.** An id's row kept a digest of the arguments by their position and type.

**The fix.** The arguments are hashed by name and as text, without those that equal their default. That alone would fail if the new
version read a member that the old one ignored. So the other half of the digest is now that of the record's JSON values, as for
Rust, and either half makes a repeat.

**What it costs.** One more pass over the JSON, in streams with `once_per_id`. A retry is still `id_reused` if it differs in an unread
member, and the version has also begun or ceased to read another of its members. [`deploy` refuses that](sql-retry-fails-after-a-deploy.md), and [a changed default](sql-changed-default.md).

**Test.** `a_retry_is_a_repeat_after_the_parameters_have_changed`.
