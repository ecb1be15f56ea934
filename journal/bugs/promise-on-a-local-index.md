# A broken `changes_only` passed on a local index

**Found by** an independent test of the engine, by a model. Script: `broken_changes_only_passes_on_a_local_index`.

**How it showed.** An event that promised one value gave its row another, and was applied.

**Cause.** Only the entries' scope was checked, which in a local index is the whole parent.

**Fix.** Each promised value of such an index is also declared as a key, and each changed entry is checked against
those.

**Cost.** One more declared key for each such value.

**Test.** `crates/api/tests/values/promises.rs`.
