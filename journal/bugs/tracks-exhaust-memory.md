# Large rows in one conflict group exhausted the memory of a node with many cores

**How it showed.** One legal batch kept rewriting and reading 7 MB of rows. It took a node with `memory_mib = 2048` to 4,861 MiB, and so did each replay.

**The cause.** Each row that one [track](../tracks.md) hands to another is a copy that stays until all tracks end. Tracks counted their own rows and outcomes, but not those copies.

**The fix.** A track counts the copies that it allocates. Once they pass a slice's 8 MiB, the tracks give up and the slice runs serially, as it does when they lack room otherwise. That changes no result or payload. The batch now peaks at 298 MiB.

**What it costs.** Such a group runs on one core, after a wasted start. Rows of up to 32 bytes allocate nothing and do not count.

**The test.** `large_rows_that_pass_between_tracks` in the suite `heavy`. Without the fix its embedded ledger took 2,604 MiB.

**The attack.** The fix was read and not run. Giving up falls back on the serial run, so it cannot change a result.
