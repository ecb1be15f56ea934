# A few thousand strangers still kept `/healthz` unanswered

**How it showed.** A stranger kept 3,500 silent connections open to each of two HTTP ports with TLS, and replaced every one that was closed. A node with 512 MiB answered none of 6 probes and none of 4 posts
within 5 s, which is the timeout in our Kubernetes files. A log server answered 3 of 6 probes, just in time.

**The cause.** [Sweeps](one-byte-locks-out-the-probes.md) leave each connection about two seconds. That node has 341 places, so a probe at the end of the listen backlog waited for ten rounds of them.

**The fix.** Once strangers have lost a quarter of the places within two seconds, and somebody still waits, a stranger keeps its place only for half a millisecond for each place of the port, and at least 100 ms.
A full backlog then takes about two seconds. The same flood now delays probes and posts by 0.3 to 1.8 s. The short tenure is not the rule at all times, since a burst of real clients on a busy machine needs longer. (`server/src/http/floods.rs`)

**What it costs.** During a flood, a real client must finish its handshake and send a request's head within that tenure, which is 170 ms on the smallest node with TLS. A flood that is larger than the backlog
has the kernel drop new connections at random, which no server can prevent.

**The test.** `a_probe_gets_through_a_backlog_that_is_full_of_strangers`.

**The attack.** By reading only. A connection is dropped only before any of its requests has passed the check of its token, so no event is cut off. Healthy clients meet the short tenure only if the port is full and a quarter of its places have just been taken from silent connections.
