# Splitting the node crate

**Problem.** `node` had 22,800 lines. Any part could import any other, several did so in a circle, and the test rigs stood among the
library's crates. d7bdb34 split it without changing behaviour, and `scripts/layout.sh` keeps imports pointing one way.

We planned five crates and needed nine. These were the choices:

| question | options | choice |
| --- | --- | --- |
| Where does the configuration go? | In `server`, as planned; a piece in each crate; a crate of its own. | Its own, with the identity. The checkpoint store, the mesh and Kafka's topics all read it, so it must come before them. |
| Where do sources, results and topics go? | Into `kafka`, as planned; a crate of their own. | `kafka-connector`. They import the configuration and the checkpoint store, the configuration imports the client, and the load generator needs only the client. |
| Where does the mesh go? | In `server`, as planned; a crate of its own. | Its own. The runtime starts it, and `server` imports the runtime. |
| How does a node close its HTTP API? | The runtime owns the server; the server owns the runtime. | The second. `Node::run` takes a function that drains requests, so the runtime imports no HTTP server. |
| Where do the input queue, alerts and background threads go? | In the engine; in a small crate. | `support`. They need threads and clocks, which the engine must not have. |

**What remains.** The runtime names the mesh, the state store and the logs as concrete types. It also holds the HTTP client with which
`status` asks the other nodes. The library imports `tools/local` for `local up`; the part of it that injects faults is behind the
feature `harness`, which only tests turn on.
