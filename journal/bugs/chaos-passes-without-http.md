# `chaos` passed a ledger that answered nothing over HTTP

**How it showed.** Behind a proxy that answered 503 to every posted event and read, `chaos --config` printed "passed", with 0 reads and 0 results over HTTP.

**The cause.** It demanded progress only of events that it sent through Kafka. Refusals over HTTP are allowed during a fault, and nothing ever required them to end.

**The fix.** At the end of its load, `chaos --config` requires answers to a new posted event, a new request with a key and a new read. On its own cluster, `chaos` requires the first and the last after every recovery, and the second at the end.

**What it costs.** Whoever breaks the cluster must mend it within the patience after the load's end, as before.

**The test.** `a_ledger_that_answers_nothing_over_http_does_not_pass`.

**The attack.** The first case was run again, and the test passed at a load average of about 200.
