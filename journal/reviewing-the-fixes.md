## The engine, upgrades, placements and poison events

We read what had changed in `engine`, `api` and `protocol`, all of the code for poison events, and the checks of `version activate`. We compared it with command-5, build-2, stall-5, memory-1 and small-3's ledger time.

Found and fixed:

- [`poison reject` overlooked earlier answers](bug-answered-event-rejected-as-poison.md) in four ways. One was known, and another was reproduced on real processes.
- [The check of placements](bug-edited-placement-hides-rows.md) left out the later keys of a huge epoch, and all keys that are only read.
- [A build that left the earlier version out](bug-upgrade-misreads-rows.md) skipped the comparison of the rows that had come during the switch.
- [A check of the simulation](bug-idle-checkpoint-fails-a-seed.md) failed a healthy run.

What held:

- **A rare key that is stored during `version activate`,** with an edited `placed_by`. On two shards of two replicas, every node stopped before the new version ran, and named the table. With the edit undone they started, the waiting command finished,
  the row was there, and a retry got its first answer. Stopping is right, since the old configuration has ended and the new version would miss the row. `a_version_does_not_begin_if_it_moves_a_key_that_came_during_its_activation` shows the same on an embedded ledger.
- **An executor that borrows no row** waits for earlier plans. `an_event_without_rows_does_not_run_before_its_configuration_is_known_to_last` fails if either half of that guard is taken out.
- By reading only: the bound on hand-overs between tracks, their giving way to a serial run at a held call, the trial's control, the ledger's time in a stall, and the hold for a leader that sends its reader back.
- **Seeds 300000 to 304999** of the engine's simulation, with the new check of placements: 2,000 plain, 750 with reconfigurations, 750 with changes of lanes, 500 with expiry, 500 for liveness, 250 with a wrong clock,
  and 250 with liveness, lanes and expiry together. Only 303955 failed, by the wrong check above. Seeds 200000 to 200999 had passed before that change.

Left as it is:

- A ledger that 61cd04c made has no hash of its stored forms until its next version, so a change of a column's type under the same version is caught there only as far as the fingerprint shows it.
- `columns/form.rs`, `trace.rs` and `read.rs` look alike only in the signatures that Serde's traits demand. Their bodies differ, and ledgers keep hashes of what the first two find, so we did not fold them.
