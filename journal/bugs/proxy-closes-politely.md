# After a minute without nodes, franz-go failed every event behind the proxy

**How it showed.** An independent test, by a model, stopped all nodes for 80 s. Two idempotent franz-go producers behind the proxy failed
14,782 and 18,074 events with "is TLS missing?". A direct producer failed none. No acknowledged event was lost.

**The cause.** The proxy read the client's first request, found no node, and closed the connection in the orderly way. franz-go takes that for
a mistake in its settings once it has gone on for a minute. It retries a reset for ever, and a closed node resets, as it leaves the request unread.

**The fix.** The proxy resets a connection that ends in an error before its first response. Until then the connection takes a third file.

**The test.** `a_proxy_resets_its_clients_connections_until_its_file_names_a_node`.
