# A web page under a name without a dot could read a ledger without tokens

**Who found it.** The project's threat model listed it.

**How it showed.** It was found by reasoning. Somebody on the local network can own such a name, and point it at
loopback.

**The cause.** The guard on `Host` accepted those names, because proxies and containers use them.

**The fix.** They are refused in requests with `Accept-Language`, which browsers always send and pages cannot remove.
`Sec-Fetch-Site` would not do, as browsers send it only to secure origins.

**What it costs.** A browser, or Node.js's `fetch`, must use `localhost`, an IP address or a node's configured host.

**The test.** `a_browser_cannot_ask_under_a_name_that_somebody_on_the_local_network_may_own`.
