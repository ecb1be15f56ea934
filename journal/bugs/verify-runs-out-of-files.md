# `verify --recording` ran out of files and memory

**How it showed.** It failed on a right ledger whose recording had 6,144 files, under a limit of 4,096. Larger recordings also took it past 16 GB.

**The cause.** It opened every client at once, each with two files, a thread and about a megabyte.

**The fix.** Clients are first merged by their results' places, 32 at a time, into temporary files, until each stream has 32 histories at most. A merge keeps each client's own order, so a client whose places fall is still caught.

**What it costs.** A recording of over 32 clients for a stream is read and written once more, and one of over 1,024 twice, in up to twice its size of temporary space. A finding in it names the stream and the place, and not the client's file.
We have not repeated the largest benchmarks' checks.

**The test.** `a_recording_of_many_clients_needs_few_files_and_each_clients_order_is_still_checked`.

**The attack.** The recording of 6,144 files passes. Reading found no order or missing result that the merge hides.
