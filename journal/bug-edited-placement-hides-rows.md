# An edited `placed_by` hid the rows of rare keys

**How it showed.** A build that spread one busy owner's accounts was accepted, under the same version and as an upgrade. That owner's rows read as absent and were opened again, and an export had two rows for one key.

**The cause.** Placements were compared only on 256 made-up keys.

**The fix.** Before a node first runs a build, it reads its shard's keys of every table with a `placed_by` from the newest checkpoint. It refuses to start unless the running version, and every later one in the build,
would store each key as it is stored. The store remembers which build passed, so siblings, restarts and resizes do not repeat the check.

**What it costs.** The first start of a build reads those tables once, on one thread. That was not measured. Other tables, and applications without a `placed_by`, pay nothing. A rare key that the old version
first stores after that check, while an old build still runs or before a later version is activated, is still missed.

**The test.** `a_build_that_places_one_stored_key_elsewhere_is_refused`, in the suite `divergence`.
