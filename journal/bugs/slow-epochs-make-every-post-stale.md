# Slow epochs made every posted request stale

**How it showed.** In `simulate 3041 --scopes --timers --builds` at `587a07e9`, every post was called stale for a minute. We had blamed the scenario's short grace for keys.
That was wrong: with the real 30 s, 16 epochs in flight and 1.5 s for each, none of 990 requests was answered.

**The cause.** A gateway stamps a request with its last done epoch, and a lane forgets keys by its newest batch. By the time a request has run, its stamp is twice the epochs in flight behind that batch.

| option | verdict |
| --- | --- |
| Stamp with a later epoch. | It must be one that every lane has logged. It would only halve the gap. |
| Forget a key only after some number of epochs too. | It changes how old batches replay, and a quiet ledger would hardly ever forget. |
| **The leading replica lengthens the grace.** | A batch already carries it, so no format changes. |

**The fix.** The grace is at least four times as long as an epoch lately took from the log to its end, and at most four minutes on that account. It takes the shorter of two successive timings, so one stall changes nothing.
It applies only while the lane has used under a quarter of its room for keys. Below 7.5 s in flight, batches are as before.

**What is left.** Requests that are under way when epochs first become that slow may still end as unknown. A retry with the same key gets the answer.
`simulate 7200386 --change-lanes --scopes --timers --builds` at 322588fe refused two requests as stale for a minute, while a backlog of timers kept each epoch in flight for 2.5 s.
Its grace is 300 ms, and its lanes held a quarter or more of their 16 keys, so by reading the grace could not grow. No answer was wrong, and no fix was tried.

**The test.** `requests_are_answered_however_long_the_epochs_in_flight_take`.
