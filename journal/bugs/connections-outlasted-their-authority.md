# Peers' connections outlasted their certificate's authority

**Who found it.** The project's own review of [renewals](../renewing-certificates.md).

**How it showed.** Changing the mesh's authority is the way to revoke a certificate. But a peer that was connected stayed
so until a restart.

**The cause.** Certificates are checked only in the handshake.

**The fix.** A connection between peers fails at its next read or write once any authority that it began with has left
the `ca` file. Peers with a certificate from another authority connect again at once.

**What it costs.** One atomic load for each read and write under TLS. Removing an authority interrupts every connection
among nodes and log servers once.

**The test.** `a_peers_open_connection_outlasts_a_renewal_but_not_its_authority`.
