# Starting over from a halted ledger gave up events that the order log still held

**How it showed.** The log servers came back on old disks, and lacked one batch whose result was in Kafka. The ledger halted, as it should. The only way on was an export of the last checkpoint,
which also lacked every answered event between that checkpoint and the lost batch.

**The cause.** An export's replay is a node. It gets its checkpoint by appending a batch, and uploads that to the store. On a log that has lost its end, [either makes the loss permanent](export-forks-a-restored-log.md), so a halted ledger was never replayed.

**The fix.** With `--accept-missing-events`, the export of a ledger that is halted for its order log finds the last epoch of which every lane has its batch. It copies the store into its temporary folder, and replays into that copy. Its replicas
only read the log, and are told to take a checkpoint at that epoch. (`runtime/src/log/order/halted.rs`)

So the export is the ledger as it was at exactly that epoch, and the runbook's "post again what has a later epoch" holds. Batches that other lanes have beyond it are left out, as their events would get other results without the lost ones.
The replay's results are checked against those that were answered, like any replay's. If it fails, the command warns and exports the last checkpoint as before, since this flag is the last resort.

A store that keeps only its changes in the folder would spare the copy. But it would have to imitate conditional writes, deletes and listings, and a copy plainly cannot write to the real store.

**What it costs.** Time, and room in `TMPDIR` for the tables and the whole store. `--last-checkpoint` spares both. The replay publishes nothing. So if Kafka lacks results of the replayed events, they are never published, where those source events
used to run again. The command says how many there may be. A backup can also end in a batch that was never committed, and the export then has that batch's events in place of its rival's. That was reasoned. It is still a serial run of submitted events.

**The test.** `the_export_of_a_halted_ledger_holds_every_whole_epoch_and_the_newer_disks_still_lift_the_halt`, which got only the checkpoint's events without the fix.

**The attack.** The replay took the first server's word for where a lane ends. A follower that lags can say that too early, and the replay would then stall for a minute and export only the checkpoint. It now asks the lane's leader.
That was found by reading. `the_replay_of_a_halted_lane_reads_on_though_a_follower_claims_its_end_too_early` stages it with made-up answers, and fails without the fix. Two ledgers that had been resized many times were halted by old disks, and their exports held exactly the events that were answered before the backup.
With a source that was written to throughout, the tables held exactly the events before the offsets that the export names.
