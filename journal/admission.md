# Overload waits in the clients' sockets, behind a window that counts epochs

**The problem.** At 8287bdd a gateway read, hashed and forwarded every request that fitted its memory, and a lane called itself busy only once a request had waited for 2 s.
A ledger that was offered more than it could run therefore finished less: 233,000 events/s of 1,000,000, where it had kept up with 400,000.

All figures here are from one 32-core AMD EPYC VM with no stolen time: 2 shards × 2 with each node pinned to one core, 2M wallets, and posted events unless it says otherwise.
**Builds and other tests shared those cores,** so rates varied by a factor of two between equal runs. Single runs of 8 to 25 s chose the direction, and were not verified.
The steadiest measure was the CPU of the I/O threads, divided by that of the engine and its jobs. It is 0.42 to 0.44 at the top rate with no hedging.

## Where the time went

Offered 600,000 events/s for 10 s by 6,000 clients that hedge without a budget, 8287bdd fell from about 275,000 events/s to under 50,000, and took 90 s to recover.
The I/O threads had 67% of the CPU, mostly to read bodies that were then refused. There were three more causes.

- Every copy went whole to both replicas of its lane, and took room in their queues.
- A replica passed every request that had waited 100 ms on to its sibling, and again each time that wait tripled. In an overload that is every request.
- A lane with a full queue dropped requests, and their gateways asked again ever more seldom. So new requests overtook old ones, which starved.

## The options

Commit efa1947 has a switch for each, in environment variables that begin with `X_`. Commit 639b855 deletes them.

| question | chosen | rejected |
| --- | --- | --- |
| how large the window is | What 12 epochs hold: the 8 in flight, and 4 to spare. Beside a backlog in Kafka (one broker, fsynced), posted events got 36,000 to 67,000 a second and Kafka's 19,000 to 62,000. | What was answered in the last 300 ms. A backlog makes every epoch long, so that window shrank to nothing: posted events got 1,000 to 16,000 a second, and Kafka's 90,000 to 154,000. |
| a request that does not fit | It waits for up to 1 s, unread. With all log servers paused for 600 ms at 60,000 events/s, none was refused. | It is refused at once. With the window of 300 ms, the same pause turned away 10.5% of the run's events. |
| how fast to refuse | At a bounded rate, holding the rest for up to 3 s. The 6,000 clients then got about 175,000 events/s. | As soon as a request has waited 100 ms. They got 20,000 to 50,000, no better than before. |
| copies | Once answers are 80 ms late, a gateway inquires first, and a lane lends a copy the events of its twin. Siblings pass nothing on. With 768 careless clients the measure above was 0.55. | Sending and passing on every copy: 0.61. At 8287bdd it was 0.99. |
| discarding a refused body | Through the HTTP library's buffer of 16 KiB. | A buffer of 256 KiB gained nothing: 0.91 against 0.76. |

A request that a lane's leading replica lacks needs no passing on, since the sibling that has it takes the lane over after 100 ms.

Two choices were reasoned, and not measured apart. While it refuses, a gateway admits the newest request first, because the oldest has been held for 3 s and its client may be about to give up.
And it does not rank requests by `Idempotency-Time`, though that would serve retries first: a client with a slow clock would then outrank everybody.

## What it does at 639b855

The goal is nine tenths of the top rate when twice that is offered by clients that hedge without a budget. **These runs do not show it.** The machine's load average was 90 to 170 throughout,
and the nodes got only 65 to 90% of their cores. Each run had a base rate of 50,000 events/s, or 60,000 if embedded, and nine times that for 6 s. The rates are results a second in the 7 s after the backlog had formed.
The embedded ledger had two cores, and got all three copies of each batch.

| ledger | clients | results/s in each run | I/O CPU for the engine's | verified |
| --- | --- | --- | --- | --- |
| 2 × 2 | 768, no hedging: the top rate | 162,000; 157,000; 184,000 | 0.43; 0.48; 0.37 | no |
| 2 × 2 | 768, no budget | 155,000; 149,000 | 0.55; 0.60 | both |
| 2 × 2 | 3,000, no budget | 190,000; 148,000 | 0.62; 0.56 | the first |
| 2 × 2 at 8287bdd | 768, no budget | 136,000; 103,000 | 0.66; 0.61 | no |
| 2 × 2 at 8287bdd | 3,000, no budget | 125,000 | 0.63 | no |
| embedded | 768, no hedging: the top rate | 231,000; 234,000 | 0.16; 0.19 | no |
| embedded | 768, no budget | **120,000; 129,000** | 0.33; 0.31 | the first |
| embedded at 8287bdd | 768, no budget | 96,000 | 1.16 | no |

- The cluster kept about nine tenths of its mean top rate, but equal runs differ by more than that tenth. With 6,000 clients and a longer burst it kept about half, 73,000 against 137,000, before `bench` ran out of file descriptors.
  Each connection is refused at least every 3 s, so a node's 8,192 connections can cost it a third of a core. That matters on one core, and should not on four.
- **The embedded ledger kept only 54%.** Its I/O threads explain about a tenth. The engine's and the allocator's threads also took more CPU for each event, and we did not find out why.
- In the two runs without a budget whose backlog cleared before the load ended, the p99 of each second was under 150 ms within 2 s of that.
- 8287bdd also starved its checkpoints of CPU at saturation, and then stalled for up to 9 s until one was complete. That was mended separately, in 89797f3, so not all of the gain over 8287bdd is the window's.

## Wrong guesses

**We took a refusal to be free** once nothing was hashed or forwarded. It costs 100 to 200 µs on a busy core, because the body of 160 KB must still leave the socket, and a careless client
answers it with another. Our first window therefore collapsed as badly as no window. Only time slows such a client: one that waits for its answer sends nothing.
Answering at once and discarding slowly would not do, since the client then opens another connection.

**We first gave each waiting request a timer.** With thousands waiting, their wake-ups are a load of their own. One task now watches them all.

**A client that hung up used to free its request's room,** while its events stayed in the lane. Clients with short timeouts would have slipped past the window that way, so a request now keeps its place until it has run.

## The clients' budget

A hedge or retry spends one of 100 tokens, and each request earns a fifth of one. That is twice the share that is hedged in a healthy run. A spent budget only delays a copy by a second, and never fails it.
The first retry after a node's failure is free, so that an empty budget does not make a crash visible.

## Revisited: with more cores for each node

These runs are of `3a2b80e`, on a 32-core Xeon VM whose other cores were building and testing. There were 10M wallets, events were posted, and none was verified. Each run had a burst of 8 s at 1.8 to 2 times the top rate.
The rates are the mean results a second while the backlog lasted, and the runs with and without hedging took turns on one ledger.

| ledger | no hedging: the top rate | hedging without a budget | that is |
| --- | --- | --- | --- |
| 2 × 2 with its log servers on ten cores; 1,000 clients for each stream | 502,000; 483,000 | 465,000; 483,000 | 93%; 100% |
| embedded on four cores, which got all three copies of each batch; 256 clients for each stream | 670,000 | 588,000; 584,000 | **88%; 87%** |

So the cluster keeps nine tenths, and the embedded ledger just misses that. Where the load outlasted the backlog, the p99 was under 150 ms again within two seconds.
With 1,000 clients and three copies, `bench` ran out of file descriptors against the embedded ledger.
