# An edited `placed_by` hid the rows of rare keys

**How it showed.** A build that spread one busy owner's accounts was accepted, under the same version and as an upgrade. That owner's rows read as absent and were opened again, and an export had two rows for one key.

**The cause.** Placements were compared only on 256 made-up keys.

**The fix.** Before a node first runs a build, it reads its shard's keys of every table with a `placed_by` from the newest checkpoint. It refuses to start unless the running version, and every later one in the build,
would store each key as it is stored. The store remembers which build passed, so restarts and resizes do not repeat the check.

**What it costs.** Each node's first start of a build reads those tables, on one thread, and so does the activation of a version, while events wait. That was not measured. Other tables, and applications without a `placed_by`, pay nothing.

**The test.** `a_build_that_places_one_stored_key_elsewhere_is_refused`, in the suite `divergence`.

**The attack.** The test fails with the check switched off. Two keys got past it: one stored between the start of a build and the activation of its new version, and one stored by a sibling that still ran the old build.
The check is now repeated at an activation, and on each node that last ran another build. A version that is refused after its activation stops the ledger until a build with the old `placed_by` is started. The two new tests of `tests/divergence/builds.rs` fail without that.
Keys that are only in the order log are safe, as the replay stores them where the new build looks. A key that another shard's old build stores during a rolling restart is still missed: by then some nodes already run the new placement,
so a later check comes too late. `checks/known-bugs/scripts/edited_placement_passes_a_rolling_restart.py` shows that.
