# A ledger that started over gave out its forerunner's producer ids

**Found by** independent tests of the clients and of the operator's tools, by models. The scripts are `producer_ids_collide_after_starting_over`, `starting_over_reuses_producer_ids` and `starting_over_runs_a_producers_retry_again`.

**How it showed.** An idempotent producer outlived its ledger, and a new producer got the same id. The batches of one passed for repeats of the other's: 30 of 126 acknowledged transfers never ran. An old Java producer also sent its unacknowledged batches again from sequence 0, and 42 events ran twice.

**The cause.** A producer's id is the place of a read in the serial order, and a new ledger's epochs begin at 0.

**The fix.** A new ledger records a bound below which all earlier ids lie, and adds it to the ids that it gives out. The bound is the export's, or one that follows from the time if that is higher. So it also covers a ledger that is made anew from other tables. A batch with a lower id gets PRODUCER_FENCED. A restore keeps the bound, as it keeps the sequences. (`EarlierProducers` in `protocol/src/topics/producer.rs`)

Carrying the sequences in the export would spare the producers. But the new topics begin at offset 0, so a repeat would have no offset, and an export that is not final lacks some sequences. A random salt would keep ids apart, but could not tell the old ones.

**What it costs.** Idempotent producers must be started anew after starting over, even idle ones. Each produced batch takes one more comparison.

**Test.** `a_ledger_that_starts_over_refuses_the_old_producers_and_gives_out_other_ids`.
