# Clients hedge after 1.5 medians, and let the losers run

**The problem.** A posted request passes one gateway. If that machine pauses or loses power, its socket says nothing, and only the
client can hide that. Before keys, `bench` kept each of its clients on one node and could not safely send again: one lost answer
made the whole recording uncheckable. `bench` (c99acac) and the two libraries now share one policy.

**The options.** They were weighed, and not timed against each other: the machine had a load average of 60 to 100.

| question | chosen | rejected |
| --- | --- | --- |
| when to hedge | after 25 ms, or 1.5 times a running median if that is longer; a third copy after four times as long again | Two copies always: it doubles the gateways' work. A fixed delay: a ledger that is slow everywhere gets everything three times, just when it has no room. |
| the copy that loses | runs on, until its own timeout | Cancelling it closes an HTTP/1.1 connection, and forgets that its node is silent. |
| which node | the one with the fewest copies under way, unless it has just failed | In turn: a silent node then gets its share of all batches, each of which pays for a hedge, and one in eight is far more than a p99 forgives. Fewest alone: a dead node that refuses at once always has the fewest. |
| what `verify` checks | the answers as the clients recorded them, and that `.posted` holds the same bytes | `.posted` alone needs Kafka, and does not show what a client was told. |

Since the losers run on, `bench` also compares their bytes with the winner's, for nothing.

**What was seen,** with `scripts/benchmark.sh` at 30,000 events/s for 10 s, two shards of two replicas, on that busy 32-core machine. Both runs verified.

| fault, for 3 s | p50 | p99 | highest | hedged |
| --- | --- | --- | --- | --- |
| one node of four paused, no Kafka | 17 ms | 55 ms | 78 ms | 11% |
| one log server killed, one broker | 13 ms | 59 ms | 84 ms | 7% |

At 250,000 events/s from two loaders the same machine did not hold the rate (p99 1.5 s, with the generator itself behind), and a third of the
events were hedged. The run verified. Hedges do deepen such an overload, so they now [have a budget](admission.md).

**An error must not claim too much.** The libraries say `NotApplied` only if every copy was refused by the ledger itself or never sent. A
refusal speaks of one copy alone, so a 403 after a broken connection is `OutcomeUnknown`, and so is a 503 that a proxy may have written.

**What catches mistakes.**
- Tallyway rejects a repeated id, which would hide a client that runs a batch twice. So the libraries are tested on the bank, whose events have no id and
  whose results count the money paid. With a fresh key for each copy planted in the libraries, that test failed at the 2nd transfer in Java
  and the 46th in Python.
- `chaos` counts all copies under one key as one sending, so any second run is a result too many. Twelve faults of keys are planted in its
  record in `tools/trials/tests/chaos.rs`.
