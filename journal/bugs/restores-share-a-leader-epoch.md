# Two restores took the same leader epoch

**Found by** an independent test of failovers, by a model. Its script is `restore_reuses_a_leader_epoch`, also with `accepted`.

**How it showed.** One backup was restored twice. A consumer of the first restore went on in the second with no truncation, and got 5 of its 25 results.

**The cause.** A restore added one to the highest history that the backup knew. The backup knows neither of other restores, nor of what the original did after its end.

**The fix.** Every new history, also that of `results accept-changes` or an accepted loss, is named after the second in which it began. A ledger lists the histories that it has come through. A consumer of any other is told that it shares no offset with this ledger, since that history may have been restored from an earlier moment. (`protocol/src/topics/histories.rs`)

Markers depend on that list, so its loss made replicas disagree (`lost_list_of_histories`). It is now stored twice.

**What it costs.** Those commands wait until that second is over, which usually takes under a second. Leader epochs are large numbers. A consumer of another restore that resets by itself reads the partition again from its start.

**What is left.** Two restores that end in the same second get the same name.

**Tests.** `each_restore_of_one_backup_begins_a_history_of_its_own`, `consumers_learn_of_the_results_that_an_operator_has_let_change`, and those in `histories.rs`.
