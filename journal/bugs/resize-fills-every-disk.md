# A resize filled every disk, and nodes stayed out after it was cancelled

**Who found it.** An independent run at 400 GB, by a model.

**How it showed.** To give away a seventeenth of its rows, each node downloaded the rest again. All 32 disks filled. Three nodes fell behind,
and kept the abandoned copy through `layout cancel` and a restart. An export from a backup also filled its disk, and then waited for ever.

**The cause.** No restore looked at the disk. Only a running replica deleted an abandoned copy, and deleting one began by writing its label.

**The fix.** A restore for a resize or a command measures its first pieces, and fails as soon as the rest will not fit. A resize leaves a reserve for
serving, and `layout apply` cancels it and names the room that each node needs. A node that is starting on a short disk frees all other
tables first, which needs no room. [The options](../open-files-and-room.md).

**What is left.** A node that only gives rows away still loads the rest again, so such a resize is refused where it could fit.

**The test.** `a_resize_that_would_take_the_room_for_serving_is_refused_and_one_that_fits_is_not`.

**The fix's own bug.** An independent test of it, by a model, had a resize cancelled that fitted six times over. A tenant of one row was loaded first, grew tenfold as a sorted
file, and was taken as the measure. Now a table's pieces speak for the rest only once they are an eighth of it, and never for growth
(`only_a_fair_part_of_a_table_speaks_for_the_rest_and_never_for_growth`).
