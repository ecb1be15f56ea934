# Under repeatable read, a user's new row missed the sink's cascade

**Found by** an independent test of the sink's [rule for foreign keys](sink-lets-keys-act-on-the-ledgers-rows.md), by a model.
It showed in `repeatable_read_misses_a_cascade`.

**How it showed.** A row that was committed while the sink waited for a lock referred to the wrong parent after a trade.

**Cause.** The sink took the server's default isolation, so it made up for a dropped key from an old snapshot.

**Fix.** Its session always uses read committed.

**Cost.** None.

**Test.** `the_sink_keys_act_on_what_is_committed`, which was seen to fail. It checks the level, and only the script has the race.
