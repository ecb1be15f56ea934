# A retry that `serve` held through the end of its wait ran again

**Who found it.** A check of [the fix to that wait](new-file-shortens-the-wait-for-retries.md) on real processes, by a model. It has
no script.

**How it showed.** A ledger with a window of 8 s started over on the same port. A retry came 7.5 s after its first copy, and a
transfer of 30 left 40 of 100.

**The cause.** `serve` listens while it waits out the window, and a node that is not ready holds a request for 2 s. So a retry from
the window's last moments was still there when the ledger began.

**The fix.** `serve` waits for 10 s more, the longest time from a request's receipt until a replica gets it.

**Its cost.** Those 10 s, if the old ledger had keys. No event's path changes.

**The test.** `a_retry_that_reaches_serve_while_it_waits_does_not_run_once_the_wait_is_over`. It was seen to fail without the fix.
