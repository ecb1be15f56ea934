# One event with a chain of look-ups read a whole table into memory

**How it showed.** An independent test of the scheduler ran one event of 40 calls of `get_many`, each with keys that followed from the rows
before. It needed 24 MB, and took a node of 600 MiB to 1,346.

**Cause.** An attempt takes missed rows for absent, so its later keys are guesses. The hub asked for all keys in their sorted order, and got
the first 8 MiB. Each answer changed the guesses, so the sure keys waited until every lower row had come. Nothing was forgotten within one event.

**Fix.** Beyond 16 MiB, answers are spilled. That changes no payload. From format 9, and always on a lone node, the keys that an answer left out come first
in the next round, so the number of rounds no longer grows with the table. Asking for the first miss first would be quicker, but an
event may make its look-ups in another order on each replica.

**Cost.** See [the design](../the-receivers-room.md).

**Test.** `an_event_that_guesses_at_a_chain_of_rows_fits` and `such_an_event_ends_however_large_the_table_is`, in `crates/config/tests/memory`.
