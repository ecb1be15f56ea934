# `verify` ran out of memory on long runs

**Found by** [a benchmark](../runs/benchmarks-0.2-machines.md), where it used up 32 GB after 297 million events.

**Cause.** The serial model kept every row of `entries` in memory, at about 80 bytes an event.

**Fix.** Rows take at most a quarter of the machine's memory, and the oldest move to a temporary file. Only their index
stays, at 10 to 20 bytes an event. By that arithmetic 32 GB now suffice for about a billion events. No run of that size
was made.

**Cost.** Beyond that quarter, `verify` needs 64 bytes of temporary disk for each event, and reads the file for each old
entry that it compares.

**Test.** `rows_beyond_the_memory_are_read_and_changed_in_a_file`.
