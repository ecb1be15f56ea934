# Strangers who sent one byte kept `/healthz` unanswered

**How it showed.** 1,024 connections without a token each sent one byte to a node or a log server. No probe got in for two minutes, which is long enough for Kubernetes to kill the pod.

**The cause.** The sweep of idle connections closed them gracefully, and the HTTP library counts the first byte of a first request as a request under way. An unfinished TLS handshake was not swept at all.
And any request counted as use, so a stranger could also keep a place by asking for `/healthz`.

**The fix.** Only a request that passes the check of its token counts as use. The sweep covers handshakes too. A connection that has never been used gets a quarter of a second to finish, and is then dropped.

**What it costs.** While every place is taken, a new client must begin a request within a second or two, and a probe's connection is not kept alive. A stranger who kept the listen backlog full
could still delay a probe for too long, which is [a bug of its own](a-flood-of-strangers-silences-the-probes.md).

**The test.** `strangers_give_up_their_places_whether_they_dawdle_or_keep_asking`.

**The attack.** A stranger kept 2,200 connections open, and replaced each that was closed. Probes were answered in 2 to 4 s. But [the new measure of a request's age](copy-in-the-backlog-runs-again.md) refused every post, which is mended.
