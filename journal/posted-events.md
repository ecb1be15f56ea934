# Posted events go straight to a sequencer, and run once for each key

**The problem.** At 1909e44 a posted event went through its source topic, so it waited for Kafka's slowest replica before it was even ordered.
A client could not hide a slow node, since a second copy was a second event. And the route back [could be forged](forged-tickets.md).
We wanted copies of a request to run once and get the same bytes for two minutes, through any crash. At 1,000,000 events/s that is over 10 GB of
answers, and single events can bring 100,000 keys a second. Built at f05b23a; the options that lost were reasoned about, and not built or timed.

## Where a duplicate is recognised

| option | why, or why not |
| --- | --- |
| A row for each key, in a hidden table | Checkpoints and resizes come free. But the row joins a batch's 1,000 lines into one conflict group. |
| Log every copy, and let readers skip repeats | Hedging doubles the log. A batch could no longer be declared before it is durable, as its transactions would depend on the batches before it. |
| **The batch's author leaves out what has run** | Batches are hash-chained, so one counts only after exactly the batches that its author knew. The log holds each line once. |

Tickets then need not be in the log either. Each replica answers the copies that it was sent, and a gateway that hears nothing for 20 ms sends an
inquiry of some 50 bytes. Sending the events again on that timer would have doubled the traffic whenever the ledger is slow.

**Large requests** are cut into pieces over several epochs. Ordering each whole is simpler, but 50,000 lines would then override every bound on an
epoch's size. The index holds each key's pieces, so whichever replica next gets a copy goes on from the right line. Only each flow's first request in a batch is cut.

**Answers** are the results that checkpoints keep for `<stream>.posted` anyway. The index has only their numbers, in 48 bytes a key, with a small hash table
for each slot so that no resize of a table stalls an epoch. Each part of a checkpoint adds the keys that are new, and the manifest counts them, so a restore
that lacks one fails. Lanes have ranges of slots. When lanes can change, a key's entry must also name its old lane, whose partition holds its results.

## Forgetting without trusting a clock

Our first plan was a wall-clock horizon in each batch. One sequencer whose clock stepped a year ahead would then have refused every timed request for a year.
Ledger time failed too: lane 0 may cut its batch a minute before a stalled lane cuts its own, and that lane's keys would lose the minute.

So each lane keeps its own monotonic time, which decides only *when* keys go. What makes that *safe* is two marks that rise as they go: the latest
`Idempotency-Time` that was forgotten, and the epoch in which the window ended. A gateway stamps each copy with the last epoch that it knows to be logged, which
gives its age without any clock. A request without a key gets a random one, and is protected by the second mark alone.

Two races showed up on paper. At the moment of forgetting, one replica could give a late copy the old answer while the other ran it anew; so between the window's
end and forgetting, late copies are refused. And a replica that lags could say `key_reused` of a key that the lane has forgotten; so it keeps silent until it
has read as far as the copy's stamp.

## One wrong clock blocked every client

**The problem.** The first mark was not as free of clocks as we claimed. A gateway checked an `Idempotency-Time` against its own clock. One machine, with a client
and a node on it, ran eight hours ahead for 50 requests. When their keys were forgotten, the mark leapt eight hours, and the lane refused every client until then.

**How it got past the tests.** The documents admitted it. All clients of the engine's simulation shared one clock, and those of the other simulation were within 300 ms.

Once a request has run, a copy of it can be told from a new request only by its key or by its time. So either the key is kept until its time has really passed, or
that time is refused to everybody, or the request must not run in the first place.

| option | why, or why not |
| --- | --- |
| Keep such keys until their time | A clock that is a year ahead for good fills the bound on keys, and then everybody gets 429. |
| A mark for each gateway | A copy may come through any gateway, and would run again. |
| Have the sequencer check the time too | It may be the same machine. And a sequencer that is behind would refuse everybody. |
| Let the mark rise no faster than the lane's time | That time stands still in an outage, after which every true time looks as if it were ahead. |
| **Judge times by the median of the log servers' clocks (2d4cc7f)** | There are three or more, on separate machines, and a majority must be up anyway. Each already answers every node once a second, so its clock rides along. |
| **Remember spans of forgotten times, and not only the latest** | Alone, it only postpones the harm until those times come. It is kept for ledgers that have one clock, which then serve again as soon as it is put right. |

No decision that keeps a request from running twice reads a clock. The same comparison raises `wrong_clock`, and a suspect time raises `client_clock`.

**Relatives.** The ledger's time for expiry, and each lane's for forgetting, come from monotonic clocks, so a wrong wall clock never reaches them. A monotonic clock that leaps,
which takes a faulty hypervisor or kernel, still adds up to a minute. Results topics are stamped by the brokers. Trimming and garbage collection go by the checkpoint store's times.

**What catches its kind.** `simulate --wrong-clock` fails if a request from a right clock is refused within its window, and a planted bug undoes each half of the fix.
`one_machines_wrong_clock_hurts_only_its_own_clients_and_raises_alerts` gives real processes a wrong clock. The simulation of real nodes sets one machine's a year ahead, and
checks answers and expiry as usual. The simulation's first failure, seed 383, was its own: it gave an
embedded ledger's twin a second clock.

**Not solved.** With one clock, times that got in while it was ahead are refused when they really come. Avoiding that means keeping their keys without bound. The same follows
if a node starts while only two log servers run, and shares its wrong clock with one of them.

## Two bodies shared a fingerprint

Bodies were compared by a seeded XXH3 of 64 bits. In a short body, a first word that equals XXH3's public secret plus the seed hides the second word. So another body got
the first one's 200, and never ran. No test tried, as the documents admitted it. The fingerprint is now the first 128 bits of a SHA-256, as the hash of the key always was. 64 bits
would have left collisions at 2^32 tries. An index entry grows from 40 to 48 bytes, and requests without a key are not hashed (5dd0a9f).
OpenSSL hashes 1.4 GB/s on our VM, so a keyed event of 154 bytes should cost its gateway about 110 ns.
`a_key_is_refused_with_a_body_that_was_made_to_collide` sends that pair.

**Relatives.** Row keys are hashed to find slots and cells, but are then compared whole. Files and frames use XXH3 against damage only. Batches and payloads are named by
XXH3 digests, and do hold clients' bytes. A collision there matters only between two rival batches for one epoch, during a takeover. A client would have to make both, knowing
all else that each holds. That takes malice and a race, and a cryptographic hash of every payload would slow every event, so they stay.

## Refusing overload

A sequencer cannot say "no effect", since its sibling or a doubled message may still order the request. So a busy lane only tells the gateway, which then sends new
requests as inquiries first. An inquiry cannot run, so 429 is true of it, and it still fetches the answer of a known key. Most overload is now [refused before that](admission.md).

A Kafka outage first held posted events at the publisher's bound of 128 MiB, which is two seconds at 250,000 events/s. Their records now leave memory with each
checkpoint, and are recalled from it. The bound is a count, and stands in the engine, where it also covers a node that has never reached Kafka.

## What the simulation found

- **A replica that had been cut off said that its lane was busy.** It still took itself for the leader, and its queue was old. Gateways gave 429 while the real
  leader was idle. Its word now counts only if it has read as far as the gateway.
- **A leader that hears no peer, but still reaches the log, starved posted requests** for 320 ms, until its window of epochs was full. We had assumed that passing
  the request on to it would do. A follower now takes over once more batches have left a request out than can have been under way. With any one replica lost,
  no hedged request waited 200 ms in 150 runs.

Six planted bugs are each caught within 45 seeds: a key forgotten early, or in recovery; a late copy, or a forgotten time, that runs again; a hedge cut beside its twin;
and a 429 for events that had been sent.

**Not measured:** the rate and latency on a quiet machine, and how long a restore of millions of keys takes. A restore reads them all, at every state sync too.
