# Connections without a token filled the proxy's memory

**Who found it.** An independent test of clients, by a model.

**How it showed.** A hundred TLS connections that never logged in took the proxy to over 1 GiB. The same cost a node 8 MiB.

**The cause.** The proxy had its own, weaker guards: 16 MiB for each connection, also before its login, and no bound on the sum. Even a wrong
token raised the limit on a request's size.

**The fix.** It now uses the node's code for seats, places, shares of memory and slow peers. The same hundred connections take 30 MiB.

**Its cost.** A request waits while the proxy's share is taken. The proxy does not know a token's role, so a `read` token can use the share for
produce requests until a node refuses it.

**The test.** `strangers_hold_few_sockets_and_a_wrong_token_earns_no_room` and `all_connections_together_get_no_more_than_the_proxys_memory`.
