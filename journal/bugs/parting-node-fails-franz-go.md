# A node that sent its clients away failed new franz-go producers for good

**Who found it.** An independent test of clients, by a model.

**How it showed.** Producers with default settings started, sent and closed, while nodes were restarted in good order. Some failed all their events
with "is SASL missing?". A flood that made a node lag failed 43,074 events.

**The cause.** The node closed in good order with InitProducerId unanswered. Until some broker has answered it, franz-go takes that for a
mistake in its settings. [The proxy](proxy-closes-politely.md) had been taught this, and the node had not.

**The fix.** A node that parts resets a connection that has had answers only to its greetings, and is owed no verdict. Answering
InitProducerId with an error would have missed a request that was still on its way.

**Its cost.** Without tokens, a connection holds a second file descriptor until its first answer.

**The test.** `a_node_that_parts_resets_a_connection_whose_first_request_it_leaves_unanswered`.
