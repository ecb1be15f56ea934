# With our failover settings, franz-go could not start or commit at a slow ledger

**Who found it.** The project's own trials of failovers. It was a known issue of 0.2.0.

**How it showed.** While the ledger needed over 150 ms, every commit and every request for a producer id timed out.

**The cause.** franz-go has one timeout for those and for metadata. Our settings keep it short, since a request for
metadata may go to a silent node.

**The fix.** The settings wrap the connections. A request that waits for the ledger gets twice the time that the last such
request took or was allowed, from 150 ms to 10 s. A longer fixed timeout would have slowed every failover.

**What it costs.** While the ledger is slow, a client with a commit under way leaves a silent coordinator later. Failover
times were not measured again. TLS goes into the settings' dialer, as franz-go refuses `DialTLSConfig` beside one.

**The test.** `franz_go_with_the_failover_settings_waits_for_a_slow_ledger` runs `native_test.go`, which failed without the fix.
