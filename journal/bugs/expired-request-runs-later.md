# A request was said to have expired, a read found no trace of it, and then it ran

**How it showed.** After an outage that outlasted the idempotency window, a retry got 504 with `"expired": true`. The client read the tables, as the
documents say, and found nothing. Then the first copy ran. A client that sent the payment anew paid twice. With two log servers paused, that happened to 17 of 40 requests.

**The cause.** A gateway said `expired` from its clock alone, and a lane said it from its own place in the log. Each spoke only for the copy in hand. An earlier copy could still
wait in a lane's queue, in a batch under way or in a paused node, and reads overtake all of those.

**The fix.** Every path to `expired` now first has the request's lane order a *seal* of its key and time, and waits until that epoch is done. Batches are hash-chained, so the author
of any later batch knows the seal, and leaves the request out. A lane keeps a seal among its keys, so checkpoints and changes of lanes carry it, and when it is forgotten its time is refused for good.
Seals pass backpressure as reads do. The clients' `OutcomeUnknown` no longer suggests that a read settles it.

A deadline for waiting copies was the other option. It needs every clock to be right, and a pause between the check and the append defeats it. Sealing a span of time, and not one key,
would let one gateway's wrong clock refuse other clients.

**What it costs.** While the order log is stalled, nobody is told `expired`: an old request gets a plain 504 after about 15 s. Without a write that every later read follows, nothing could
make that answer true. An expired request takes an epoch and a key's memory, and a keyed request one more lookup in a hash table, which was not timed. A batch may end in a list of seals, and the mesh has a new message
and version, so all nodes must be upgraded together. Older logs and checkpoints are read as before.

**The test.** `a_request_that_was_said_to_have_expired_never_runs_even_if_a_copy_gets_past_a_gateway` and `no_request_is_said_to_have_expired_while_the_order_log_is_stalled` run real processes.
`no_line_of_a_request_runs_once_its_client_may_know_that_it_has_expired` races seals with copies in the simulation, under faults and changes of lanes.

**The attack.** The stall was repeated with the log servers resumed by a timer, since nobody is now told `expired` during it. That still showed the bug at 61cd04c, in 19 of 40 requests, and in none after the fix.
For 90 s, with a window of 5 s and one restart, 80,000 requests with times from 1970 to the far future left no correct request refused. A time that lies ahead gets no seal. The independent check passed, with 62 expired copies.

**Why `expired` cannot be said during a stall.** The first script of this bug waits for `expired` while the log is stalled, so it now ends without a verdict. We looked for a sound way to say it, and found none. An earlier copy may be in a batch
that lies in a paused log server's socket, and whose author has died since. That batch counts once the server wakes, so the answer can be true only if every later read, on any node, is ordered after it or rules it out.
Promises in the nodes' memory or on their disks go with a restart or a wipe. A seal in the checkpoint store would have to be looked up by every read. Reads that end all requests older than the window would rely on the reader's clock,
and let one that is wrong refuse other clients. A plain 504 is the true answer.

A second search came to the same end. The best scheme puts the seal into the checkpoint store, and has every node promise to hold its reads until the seal is ordered. But a gateway cannot tell a paused majority from one that
is only out of its reach, and two processes may run under one name. The one that made no promise can then answer a read, and order the old copy after it. Only the order log can rule that out.

**Other stagings.** Each had 40 clients whose first copy was let in just before its window ended, and who read as soon as they were told `expired`. The table counts the requests that ran after a read had found no trace of them.

| fault | 61cd04c | 9a852df |
| --- | --- | --- |
| two of three log servers are paused for 15 s | 25 of 40 | 0 of 40 |
| the same for 55 s | | 0 of 40 |
| the same for 15 s, and a node is killed and restarted at the end | | 0 of 40 |
| a shard is paused for 15 s | | 0 of 40 |
| for 90 s, log servers, shards and nodes are paused or killed at random | 122 of 688 | 0 of 659 |

**A last check that the bug is cured, and not hidden.** The gateway turns an expiry into `expired` in one place only, after its seal is done, and every keyed request passes there. The first script was staged anew with a timer that resumed the log servers after 27 s.
All 40 clients were told `expired` by both builds, so the answer has not just gone away. At 61cd04c, 25 requests ran after a read had found no trace of them. At 8a69512, 32 were not found, and none of those ran later.
Two stagings that paused the first copy's node showed nothing on either build, as every request had run before it expired.
