# Four connections with the `read` token had every post refused

**How it showed.** Each sent the head of a `POST /v1/reads` that declared 8 MiB, and no body. Every posted event then got 429.

**The cause.** A read reserved what it declared before its own limit of 1 MiB was checked, and from the same pool as posts. The earlier check alone would only have raised the number of connections to 32.

**The fix.** Reads have a pool of their own, and too large a read is refused before it reserves anything.

**What it costs.** Reads in progress get five eighths of the room that they could take before, and a node may use that much more memory: 20 MiB on the smallest.
Readers can still crowd out each other.

**The test.** `readers_that_take_all_their_room_leave_the_writers_theirs`.

**The attack.** Posts were served beside 1,100 connections with the `read` token that each left a request unfinished. The places for connections and the room for unusually large answers were still shared, which is [a bug of its own](busy-readers-hold-every-place.md).
