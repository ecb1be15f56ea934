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
