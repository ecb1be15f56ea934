# Small files piled up in the checkpoint store

**Who found it.** Models, while they built [samples](../safe-versions.md) and [changes of lanes](../changing-lanes.md).
No script showed it.

**How it showed.** A killed node left half-written files in `samples/`, and each change of the lanes left its documents
in `marks/`.

**The cause.** The collector did not look there.

**The fix.** The first shard's collector sweeps those folders. It deletes old marks once every lane of the oldest kept
checkpoint has its own.

**What it costs.** One more listing at each collection, in a ledger with an outside Kafka whose lanes have changed.

**The test.** `documents_that_a_killed_node_left_half_written_are_swept` and
`the_marks_of_earlier_lanes_go_once_every_lane_has_its_own`.
