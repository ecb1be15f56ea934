# Long polls locked writers and probes out

**Who found it.** An independent test of the guards, by a model.

**How it showed.** With 1,500 readers waiting for a change feed, posts and `/healthz` took up to 10 s
(`long_polls_lock_writers_out`).

**The cause.** A sweep let each request under way finish, and a long poll waited out its time. Any request kept its
connection from the sweeps if its token could write, or if the ledger had no tokens. `/v1/groups` took no room, though
each call made up to a hundred reads.

**The fix.** A connection that must close ends its long poll with an ordinary page. Only writes keep a connection from
the sweeps. Readers count toward their own flood, in which each keeps its place only briefly, so a backlog of them is passed as
quickly as one of strangers. A `read` token's request gets one more second. Calls of `/v1/groups` take room, and share
one listing at a time.

**What it costs.** Readers reconnect more often while a node is out of connections. A request costs two more atomic
writes.

**The test.** `readers_that_hold_every_place_make_room_for_a_writer`.
