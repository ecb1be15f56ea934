# The sink mixed two pasts of a folder that was put back

**Found by** an independent test of the connectors, by a model.

**How it showed.** An embedded ledger was started from a nightly copy, and outgrew the sink's offsets. 151 of 400 balances stayed wrong.

**Cause.** A cursor was an offset, a count and the history's name, all of which the copy of the folder shares.

**Fix.** The progress holds digests of the last marker and changes. After a start, a failed read or a pause, the sink reads that marker and the newest
change again, and reloads if one differs.

**Cost.** Two small reads at those times. A record that retention has deleted counts as unchanged.

**Test.** `the_sink_notices_a_folder_that_was_put_back`.
