# A round with no room spun for ever on a cold row

**Found by** the engine's simulator: one seed of `every_promise_holds_while_layouts_and_versions_change_under_faults` never ended. A profile showed it inside one `Replica::poll`.

**The cause.** A range must answer the first row of a round even if its share of bytes is zero. But a read with no bytes sends for no cold row. The range then saw that nothing
was being fetched, and read again. The same read for a loan already asked for one byte at least, and now this one does.

**Test.** That sweep, which hung before. It also shows that the simulator has no limit on the steps of one `poll`, so such a fault hangs the check and names no seed.
