# Busy tables kept the checkpoint store from being mended, and a large table from its image

**Who found it.** An independent test of storage, by a model.

**How it showed.** Beside six small tables that every event changed, a lost file was never written back, though the
alert said so. After a restart the table was gone. With no lost file, a later table never got an image.

**The cause.** One thread wrote images, and salvaged only once none was due. It took the first due table by its number,
each image waited for a checkpoint, and a busy table was due again after four.

**The fix.** Salvage has its own thread, at the priority of events. It copies all damaged tables and waits for one
checkpoint, and a table that fails holds up no other. The next image goes to the table whose last try is longest ago,
and up to 16 images wait for one checkpoint.

**Its cost.** One more thread, which wakes every 2 s. Up to 64 MiB more of images can wait on the disk.

**The test.** `a_lost_table_is_written_back_while_other_tables_are_always_due_for_an_image`, and
`every_mode_of_the_state_store_keeps_every_row_through_restarts_and_old_or_lost_files`.
