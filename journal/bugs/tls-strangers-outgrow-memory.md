# Unfinished TLS handshakes took more than a quarter of a node's memory

**How it showed.** Strangers sent 64 kB of a ClientHello on each connection to the HTTP port of a node with 512 MiB. Its peak grew by 193 MiB, and by 449 MiB if 4,000 of them waited in its backlog while it was paused.
docs/reference/limits.md allows a quarter beyond `memory_mib`.

**The cause.** The number of places assumed the buffers of a plain connection, and a handshake can hold four times as much. After a pause only the limit on files bounded how many were taken from the backlog.

**The fix.** With TLS a node has a third as many places. After a pause any port takes at most a quarter more than its places, and closes the rest unread. The peak now grows by 116 and 117 MiB, with 4,000 strangers.

**What it costs.** With TLS, a node of 512 MiB serves 341 connections at once, and it takes 12 GiB to have all 8,192. More wait, so a smaller flood than before delays the others.
A client whose connection is closed after a pause gets no 503, and retries as after any broken connection.

**The test.** `strangers_hold_at_most_a_quarter_of_a_nodes_memory_even_after_a_pause` checks the arithmetic. The memory itself was measured by hand, before and after.

**The attack.** It was only by reading, and found nothing. A connection that finds no place after a pause is closed unread, so none of its events runs.
