# A failed `init` with several locations could not be repeated

**How it showed.** `init` failed because its second location was wrong. Once that was corrected, it refused the first for good, as "another ledger's".

**The cause.** Each attempt drew an id, and wrote it to one object, `LOCATION`, in every location. The next attempt took that for another ledger's mark.

**The fix.** Whose a location is now follows from its [claim](ledger-made-in-a-used-location.md), which a repeated attempt shares. The mark of its place
is `locations/ATTEMPT`, so one attempt's is in no other's way. All locations are checked before any is claimed.

**What it costs.** The `LOCATION` of an existing ledger is still read, at one more request. An older binary refuses a new store of several locations.
If a failed attempt had claimed its locations and the correction makes another one the first, they must be emptied; the error names each.

**The test.** `an_init_that_failed_can_be_repeated_with_corrected_locations`, which failed without the fix.

**The attack.** The script was run again, and the claims were read for a crash at each step. Nothing broke.
