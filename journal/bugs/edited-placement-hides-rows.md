# An edited `placed_by` hid the rows of rare keys

**How it showed.** A build that spread one busy owner's accounts was accepted, under the same version and as an upgrade. That owner's rows read as absent and were opened again, and an export had two rows for one key.

**The cause.** Placements were compared only on 256 made-up keys.

**The fix.** Before a node first runs a build, it reads its shard's keys of every table with a `placed_by` from the newest checkpoint. It refuses to start unless the running version, and every later one in the build,
would store each key as it is stored. The store remembers which build passed, so restarts and resizes do not repeat the check.

**What it costs.** Each node's first start of a build reads those tables, on one thread, and so does the activation of a version, while events wait. That was not measured. Other tables, and applications without a `placed_by`, pay nothing.

**The test.** `a_build_that_places_one_stored_key_elsewhere_is_refused`, in the suite `divergence`.

**The attack.** The test fails with the check switched off. Two keys got past it: one stored between the start of a build and the activation of its new version, and one stored by a sibling that still ran the old build.
The check is now repeated at an activation, and on each node that last ran another build. A version that is refused after its activation stops the ledger until a build with the old `placed_by` is started. The two new tests of `tests/divergence/builds.rs` fail without that.
Keys that are only in the order log are safe, as the replay stores them where the new build looks.

**The rolling restart.** A key that another shard's old build stored during a rolling restart was still missed: each node checked only its own shard, and only at its start. Now every shard's plan lists the placed keys that its epoch may write,
and a replica that would put one elsewhere stops before it takes part in that epoch. A start checks the keys of all shards, after its restore, from the checkpoint that its build was last checked through. A read's keys are placed anew by their sequencer, whatever the gateway's build.
`a_node_stops_at_a_key_that_another_shards_build_places_elsewhere` and `a_build_is_refused_for_a_key_of_any_shard` show the first two.

With a `placed_by` and several shards, every node now receives and places each such key that the ledger writes, on its engine's thread, so that work no longer shrinks with more shards. Nodes that first run a build at the same moment each read the whole of those tables. Neither was measured.

**Huge epochs.** The list was cut off once all its copies had 12 MiB, and an epoch that is too large to plan declares its later events on one executor. Such keys went unchecked, and reads of an acknowledged row got 404.
Now no key is left out. A plan's list may have 6 MiB, and its copies are spilled if they take over 12. An epoch with more is not planned. The executor of an unplanned epoch sends each slice's placed keys to every owner, which checks them before it lends.
Keys that are only read are listed too. By our reading, a shard could otherwise get a later plan first, and send out an event that looks in the wrong slot, whose effects another shard would answer with.
`a_shard_stops_at_a_key_that_it_places_elsewhere_however_many_come_before_it`, in the engine's suite `placements`, fails without either part.

That costs a ledger with a `placed_by` and several shards more traffic, and one executor for an epoch of some 400,000 placed keys. Neither was measured. Requests for slices have another field, so the mesh's version is 9, and all nodes must be upgraded together.
Keeping two builds from running together was rejected, as it would end rolling restarts for every application with a `placed_by`.
Inferring the rule from the made-up keys, and using it in place of the function, was rejected too: it mistakes a placement by a string's prefix, and would refuse healthy ledgers.

**The second attack.** A rare key that was stored between the rolling restart and `version activate` was found only after the approval. The nodes then stopped, the command waited for them, and the error advised an export with the old build, which could no longer run.
The command now tries the keys that its build has not been checked through before it proposes anything, and the error names a build that can run. It costs such an activation two more checkpoints. `a_version_is_refused_for_a_key_that_was_stored_after_its_build_had_started` fails without it.
A key that comes during the switch itself still stops the nodes until the edit is undone. After a stop in a rolling restart, going back to the old build kept the row, in three layouts. Where siblings had run different builds, they had halted the ledger, and `HALTED` had to be deleted first.
Harmless rebuilds, rolled before and after a resize, raised no alarm.

**The third attack** only read the command's check, and found nothing. The nodes still make their own, so a key that the command leaves out is not missed for that.

**The attack on huge epochs.** By reading only. Whether an epoch is planned depends on its declarations and on limits in the ledger's identity, so every replica and replay agrees. An epoch that an earlier release planned may now run unplanned,
in the same serial order. A list ends at 6 MiB and one key, and a slice counts its list among its bytes. Nothing was found.
