# A stranger without a certificate deposed the order log's leaders

**How it showed.** A recorded ClientHello, replayed on 3,000 connections, silenced a log server's heartbeats. Unfinished handshakes took it to 2 GiB.

**The cause.** The heartbeats' thread accepted every connection, and did the TLS handshake of any that claimed to be for heartbeats, for up to 16,384 at once.

**The fix.** A thread of its own accepts and does all handshakes, 512 at most and for 3 s each. Only an admitted connection moves to the heartbeats' thread or the main runtime.
The mesh's handshakes were bounded already, but the oldest always gave way, so a fast flood could unseat every peer (reasoned). Both ports now share `Strangers`. The address with the most seats gives way.
Among equals a handshake keeps its seat for some tens of milliseconds, and the newcomer is closed instead. Making the newcomer wait was rejected, since peers would then queue behind the flood in the kernel's backlog.

**What it costs.** One more thread, on which a log server's handshakes take turns. A flood can keep that thread's core busy. If it comes from a peer's own address, or from more addresses than there are seats, the peer has to dial several times.

**The tests.** `strangers_never_wake_the_thread_that_answers_heartbeats`, `a_flood_neither_keeps_out_nor_unseats_a_peer_at_another_address`, `a_flood_from_its_own_address_leaves_a_peer_time_and_holds_no_seat_for_good`.
