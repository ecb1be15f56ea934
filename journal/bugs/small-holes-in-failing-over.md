# Small holes in failing over

**Found by** a model that read the code. None has a script, and no fix touches an event's path.

| how it would show | cause | fix | test |
| --- | --- | --- | --- |
| An idle ledger whose lease had lapsed told HTTP readers that an output had no more records. | An empty page needs no epoch, so it passed no lease. | `Gateway::latest_logged` checks the lease. | `an_idle_ledger_whose_lease_has_lapsed_does_not_say_that_an_output_has_no_more_records` |
| An older copy of a leased backup, mounted in its place, renewed the lease. | A copy has the backup's token. | A follower does not start on a backup that ends before its own report. A copy of the very last state cannot be told apart. | `a_location_that_does_not_show_the_backup_renews_no_lease` |
| A copy of an earlier moment passed for the ledger that had taken over. | An interrupted takeover had left its token in that store. | The ledger's identity must say that it took over. | `a_copy_does_not_pass_for_the_takeover_that_was_interrupted_in_its_store` |
| A retry ran again after `init --from-store` of a lost embedded ledger. | Only an export recorded that the ledger was given up. | `--accept-missing-events` makes `init` wait out the window. | `a_cluster_that_copies_the_store_of_a_lost_embedded_ledger_waits_out_its_retries` |
| New records were deleted early if `init` died just after writing the identity. | Only that command deleted the segments of an earlier, interrupted restore. | The genesis lists them, and whoever finishes the creation deletes them. | `whoever_finishes_a_restore_deletes_the_segments_of_an_interrupted_one` |
| A drill and a takeover that ended in the same second shared a leader epoch. | A history is named after its second. | A takeover takes an even second, and a copy an odd one, which costs a restore up to 1 s. | `a_takeover_and_a_copy_that_end_together_name_different_histories` |

Two copies that end in the same second still share a leader epoch. A restore only reads the backup, so the two know
nothing of each other. Their names must rise and fit 31 bits, which the seconds of 68 years use up, so no random bits fit.
