# Of several events that hung on tracks, only the earliest could be rejected

**How it showed.** `status` named three events of one large group. Rejecting the last one failed, as no node came to it in its replay.

**The cause.** The first held call stopped every track of its group.

**The fix.** A job that meets a held call runs each other track until that is held too, or waits for a row. Nothing comes of their outcomes.

**What it costs.** Nothing, unless a call is held. If the replay runs the group serially, as on a node with fewer cores, the earliest event must still go first, and the refusal now says so.

**The test.** `a_held_event_keeps_no_other_track_from_coming_to_its_own`, in `engine/tests/held_calls.rs`.

**The attack.** The test above gave the same result in 200 runs, and fails without the fix. But tracks that met a held call never gave way to a serial run. The first run may have done so, or may have had fewer cores,
and then answered the slices before the event. The replay did not get as far, so the event could not be rejected. Such tracks now give up as any others do: if one is full, or all together are.
`tracks_get_as_far_before_a_held_event_as_a_serial_run` failed without each half of that.

**The second attack** only read that change, and found nothing. Jobs take the tracks' locks in one order, and only one of them can take the slices for the serial run.

**Sometimes only the first event is named, and that is right.** The script of this bug ends without a verdict unless two events hang at once, and now and then they do not. Its first event writes the row that all others read.
If that event's thread loses its core for a moment, the other tracks' jobs wait in vain and end, as they should. The last job then hangs in the second event, and nothing has begun the later two.
The code of tracks and of the watchdog is the same as at 9a852df. We counted the threads that slept in the application beside the events that `status` named, on three cores of a busy machine. They matched in every run.

| the batch | runs | events that hung, and were named |
| --- | --- | --- |
| as in the script | 53 | three in 52 runs, and one in 1 |
| the first event takes 200 ms | 20 | one in every run |
| the shared row is written last, so no track waits at its start | 40 | two in every run, as the third is behind one of them on its track |

We followed one run with a single name to its end. Rejecting that event named the other two, the later of those was rejected first, and the ledger went on with the right rows.
To make all three hang every time, idle jobs would have to stay for as long as any event runs, so we left that alone.
