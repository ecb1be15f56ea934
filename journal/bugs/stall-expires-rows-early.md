# A stall added minutes to the ledger's time, so rows expired early

**How it showed.** A row that lives for 90 s was gone after a stall of two minutes, though the documents say that a stall adds at most one. A shard was down, and a client posted an event every 15 s.

**The cause.** The bound of a minute was on each batch. Lane 0 goes on cutting batches in a stall until eight epochs are in flight, so a stall could add eight minutes, and another with the first batch after it.

**The fix.** A lane's clock stops a minute after the time of the last epoch that every shard is known to have done. The time that it stands is dropped, not made up later. Both times come from the log, so a restart or a takeover
within the stall adds nothing. The sequencer's own progress would not do, as it can finish some epochs without a dead shard. It goes by its peers' reports of progress, or by the newest complete checkpoint if it hears none.
Only a batch's author has changed. Readers take a logged time as before, so every replay gives the results that it gave.

**What it costs.** After a stall or a long idle spell, the time stands for up to 2 s more, until those reports have come. That only keeps rows and keys longer. No format has changed.

**The test.** `a_stall_adds_at_most_a_minute_however_many_batches_are_cut_in_it` stalls four shards' engines in simulated time, by a shard or by the log. `the_time_keeps_pace_while_epochs_finish_though_no_checkpoint_does` holds the other side.
A restart within the stall was only reasoned about.

**The attack.** On real processes, the sequencer was killed and restarted three times within a stall of 153 s. A row that lives for 90 s was still there afterwards.
