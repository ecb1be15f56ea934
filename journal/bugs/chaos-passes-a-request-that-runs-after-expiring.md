# `chaos` passed a request that ran after it was said to have expired

**How it showed.** By reading: a history in which a client is told `expired`, a later read is answered, and the request then runs, broke none of the checks. That is [a bug which the ledger has had](expired-request-runs-later.md).

**The cause.** The check took `expired` for one more unknown outcome.

**The fix.** The answer `expired` counts as a sighting of every result that the request has. So whatever begins after it must be ordered after those, or `RealTimeOrder` is broken.

**What it costs.** Nothing. With the default window, only a fault of over two minutes makes a request of `chaos` expire.

**The test.** `a_request_that_runs_after_a_read_that_followed_its_expiry_is_caught`.

**The attack.** By reading only. An id that was also sent in another way counts as a second attempt and is left out, so a healthy run is not blamed for it.
