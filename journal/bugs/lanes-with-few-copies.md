# An old file gave new lanes too few copies

**How it showed.** A ledger grew from one log server to three. `layout apply` then added a lane with the earlier file, and that
lane got one copy. One lost disk lost acknowledged events.

**The cause.** The command took the servers from the checkpoint store, but the replication from its own file. `order-log recover
--without` could lower the replication in the same way, and `status` judged the lanes by the file.

**The fix.** The record of the log servers holds the replication, and new lanes get that. `recover --without` applies no file with
a lower one, and `status` expects the higher of the two. An unused lane that an earlier try left with fewer copies is filled up.
If an earlier release wrote the record, the larger of the file's number and the lanes' own counts.

**What it costs.** `order-log.json` has new fields, and a record without them is still read. A ledger that has a short lane in use
adds no more until `order-log apply` has mended it.

**The test.** `an_old_file_lowers_the_number_of_copies_neither_of_new_lanes_nor_in_a_recovery`. The path for a record without the
replication has no test of its own.

**The attack.** An independent attempt took a ledger of the previous release, which records no replication, and added lanes with a file that lists one log server. They got three copies, and a change of the servers then worked too.
