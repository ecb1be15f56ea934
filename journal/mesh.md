# The mesh queues, and a task writes

**Problem.** An epoch takes four hops, a hundred times a second, and an executor talks to every
owner. Each message costs a system call at both ends. The engine's thread is also the one that lends
rows, which is the step that epochs wait for each other in. Who should make the call?

| option | for | against |
| --- | --- | --- |
| The engine's thread writes when the socket is idle | No wake-up on the way out. | One call per message, all on the one thread that must not wait. TLS would run there too. |
| **It appends to a queue, and the link's task writes** | Messages to one peer share a call, and peers are served in parallel. | One wake-up per burst. |

Measured with `crates/mesh/examples/measure_mesh.rs` on the mesh of a795e50, the first option as an
uncommitted ten-line change. One node sends two messages to each peer and waits for the echoes. One
run each, on a 32-core Xeon (Emerald Rapids) VM shared with builds, at a load average of 80 to 90, so
treat differences under a third as noise. Medians, direct / queued:

| nodes, body | engine's thread busy sending | until all echoes are in | CPU a message, both ends |
| --- | --- | --- | --- |
| 2, 2 kB | 97 / 142 µs | 161 / 182 µs | 52 / 58 µs |
| 8, 2 kB | 443 / 325 µs | 561 / 673 µs | 25 / 28 µs |
| 8, 50 kB | 609 / 392 µs | 811 / 864 µs | 38 / 36 µs |
| 64, 2 kB | about 1 ms / 144 µs | about 2 / 3 ms | 39 / 32 µs |

**Choice.** The queue. The guess was that the extra hop would show plainly in CPU; it does not. It
may add a few tens of microseconds to a hop, and it frees the engine's thread where the fan-out is
large. An idle node costs 0.03% of a core among 2 nodes and 0.4% among 64.

The rest was reasoned, not measured:

- **One connection each way.** It doubles the sockets, but nothing has to be settled when both sides
  dial, and a second process under one name cannot displace the first.
- **Heartbeats, not TCP keepalives.** They also notice a paused peer and a silent proxy, and a test
  can stage both. Silence is counted in the node's own ticks, so waking from a pause blames nobody.
- **The sender never hashes a body.** Named data already carries a digest, so the frame's checksum
  covers only the head, and the receiver checks the digest.
- **Inbound memory is bounded by what waits in the engine's queue,** not by what is still alive. The
  first plan was a permit that travels with each message's bytes. But the engine holds data for later
  epochs, and those permits could have kept out the message that the current epoch needs.
- **Spill files have no names and are never synced.** A restarted node recomputes what it sent, so
  there is nothing to recover or clean up. The cost: `du` does not show them; the metrics do.

**Revisited: one framing for the mesh and the order log.** Each had its own frames and hello. Both now use the mesh's, from
`crates/security/src/frames.rs`. The order log gained a checksum on the length, so a damaged one is noticed before anything is
allocated. Its checksum shrank from 64 bits to 32, as Kafka's has, and each batch still carries a 64-bit digest of its own.
