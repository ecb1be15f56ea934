# A power cut soon after a first start could empty every new log server

**How it showed.** In a trace of system calls, a log server and a node each made their folder, and never synced the folder above it. ext4 hides that from real cuts. A file system that keeps only what POSIX promises
could lose all new log servers' folders at once, with batches that they had acknowledged.

**The cause.** A log server synced the folder of its lanes and the one above, but not the name of that one. A node's folder was taken for a cache, though it now holds a witness of the order log.

**The fix.** A log server that claims a folder syncs every folder above it, whoever made those. A node syncs the name of each folder that it makes.

**What it costs.** A few more syncs at the first start.

**The test.** `a_new_server_syncs_the_name_of_every_folder_above_its_records`, which failed without the fix. So did `the_name_of_every_new_folder_above_the_tables_is_synced`, for the node's part.
