# A takeover and a copy could share a history's name

A takeover chose an even second and a copy an odd one. But a name is then raised until its producers' ids differ from the last history's, and that
could raise both to the same name, in about one second of 30. A test that used the real clock failed once in a full check.

The parity is now part of that search. `a_takeover_and_a_copy_never_share_a_name_and_run_little_ahead_of_the_clock` tries 10,000 seconds.
