# A lost segment of release 0.2, or of a restore, still hid intact records

**Who found it.** A model, while it fixed [`lost_segment_hides_intact_records`](lost-segment-hides-intact-records.md).

**How it showed.** Such a segment had no second copy of its indexes, so its loss hid up to hundreds of intact ones.

**The cause.** The copy was written only together with a new segment.

**The fix.** A replica that starts follows its catalogs in the background, and reads each segment whose indexes lack the
copy. A segment's pieces carry their own lengths, so the copy is the same as a new segment would get. Tall catalogs
leave a mark, so that they are walked only once.

**What it costs.** After an upgrade or a restore, each segment that holds an index is read once. Until then it is as
exposed as before. Later starts make one or two small requests.

**The test.** `segments_of_an_earlier_release_or_a_restore_get_the_same_spare_indexes_as_new_ones`.
