# HTTP clients and a silent zone

**The problem.** The clients chose the node with the fewest copies under way. A silent node lost that contest only while it held more copies than the others, and only for the 10 s that a copy lasts.
Worse, a hedge went to any other node. With three of eight nodes in a dead zone, all three copies of a request can land there, and it then waits 10 s.

| option | verdict |
| --- | --- |
| Shun an overtaken node for a fixed time. | A real request pays for each new try, for as long as the zone is down. |
| Hedge to the node that answered last. | With one batch in flight that is one node, which may have died since. |
| More copies, sooner. | They come just when the ledger is electing leaders, and deepen an overload. |
| **Learn each node's zone from `/readyz`, hedge into another, and doubt an overtaken node until it answers.** | One hedge always leaves the zone, and probes pay for the tries. |

A second copy goes to the same zone only after a second, or if the client knows no other. A doubted node is still used when no other is left, since `/readyz` may fail on every node at once.

**Checked** against scripted nodes, eight in a silent zone and one outside: no hedge stays there, each silent node is asked first once at most, and the zone is used again on its return.
The longest wait under a real zone's loss has not been measured.
