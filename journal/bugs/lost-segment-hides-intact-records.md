# A lost segment hid intact records

**Who found it.** An independent test of the checkpoint store, by a model, with the script
`lost_segment_hides_intact_records`.

**How it showed.** With the eleventh of twelve segments lost, a consumer at offset 0 got nothing, though 100 records
were intact.

**The cause.** A read fetched up to 16 blocks, and failed if any did. The search for the same mistake found a worse
case: every sixteenth segment holds the only index of the 15 before it, and every 256th that of 255.

**The fix.** A read returns the blocks before the first that fails. A segment's indexes are stored a second time, under
`topics/spare-indexes/`, and are checked by the same checksums. Rebuilding an index from the segments was rejected, as
that cannot be checked, and an abandoned history can have left other records for the same offsets. Segments that release
0.2 wrote, or that a restore copied, have no second copy of their indexes.

**What it costs.** One more small object for each segment that holds an index, and one more listing when retention
deletes segments.

**The test.** `a_lost_segment_hides_none_of_the_records_before_it`, which loses each of 34 segments in turn.
