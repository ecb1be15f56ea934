# An event without a scope hung on a row that was never committed

**Found by** an independent test of the engine, by a model. Script: `plain_event_hangs_on_rows_never_committed`.

**How it showed.** Five valid events in one batch stopped the ledger, and `poison reject` then rejected one of them for
good.

**Cause.** An attempt that has missed a row leaves its writes as a guess, and every later event could be scouted on
those. Only handlers with scopes had been told to end on impossible data. Scouts were also sampled for `version
activate`.

**Fix.** Rows that a handler may have written from a false absence are marked as doubtful. An event whose handler reads
in no scope is not scouted while it names such a row, even if an index gives it a scope. No scout is sampled. Scouting
decides where slices end, so events of older batches are scouted as before.

We did not free handlers with scopes from their duty. That would take ending each attempt at its first miss and keeping
no guess, and so one round for each look-up.

**Cost.** An event that is not scouted may take a round of its own, or leave a later event to take one.

**Test.** `crates/engine/tests/lone_replica/scouts.rs`.
