# Kafka's two legs: fsyncs, triples and fencing

With the order log gone from Kafka, an event still crosses it twice, and sources are now fsynced. These trials used the floor, which only copies
sources to results, at 250,000 events/s over 64 partitions. Brokers had 4 cores, on AMD EPYC VMs with shared hosts, 2 ms apart and taken as they came.
Their disks were ext4 on a loop device, where a lone fsync takes 1.2 ms.

**Most figures are one run of 8 s,** written p50 / p99 in ms, with the percentage that the worst-off broker's host stole in brackets. The floor's
results cannot be verified. Sources are fsynced unless it says otherwise. The switches that these trials used are in 22bb259.

## What an fsync costs

With 6 brokers and the settings of 1909e44, the floor alone missed the target: 87 / 159 (1) with our own producer, and **311 / 477** (4) with franz-go.
Unsynced, they had 27 / 53 (1) and 46 / 104 (0).

A request took about 50 ms. Its 11 partitions are fsynced in turn, and each fsync takes over 4 ms, as it waits for the journal commits of the followers'
threads too. A broker does not read a connection's next request meanwhile. franz-go keeps five in flight, so its events waited for five or six such rounds.

| option, on 6 brokers with 4 fetchers | own producer | franz-go |
| --- | --- | --- |
| an index entry every 1 MiB, and not every 4 KiB | 80 / 193 (6) | 242 / 492 (9) |
| and preallocated segments | 80 / 150 (2) | |
| the sparse index, and a linger of 25 ms | | 232 / 404 (2) |
| the sparse index, and 4 producers | 78 / 194 (8) | 154 / 281 (2) |
| the sparse index, and 11 or 8 producers | 76 / 176 (3) | 149 / 315 (2) |
| **4 producers, each with one request in flight** | | **67 / 183** (6) |

More producers shortened the first leg, and lengthened the second by as much. The results' copies were waiting behind the sources' fsyncs, in the
followers' fetcher threads. So we varied those, with franz-go at one request in flight:

| fetchers | 6 brokers, 1 producer | 6 brokers, 4 producers | 12 brokers, 1 producer | 12 brokers, 4 producers |
| --- | --- | --- | --- | --- |
| 4; 5 | | 67 / 183 (6) | 67 / 239 (32) | 48 / 142 (31) |
| 8 | | | 54 / 102 (8) | 54 / 142 (10) |
| **13** | | 76 / 168 (29), 85 / 185 (25) | **47 / 93** (6) | 48 / 151 (21) |
| 16 | 68 / 122 (0) | 52 / 104 (1), 55 / 100 (1) | 55 / 114 (7) | 45 / 84 (7) |
| 32 | | 62 / 151 (2) | | |
| 16, one broker of a triple leads all its results | | 57 / 92 (1) | 67 / 194 (8) | 46 / 75 (4) |
| 8, likewise | | | 72 / 118 (3) | 48 / 84 (6) |

**The choice** is 13 fetchers, the sparse index (at 256 KiB; 60 / 108 without it, against 55 / 100), and clients with one request in flight. The runs show
that 16 beats 4, but the noise hides whether 13 beats 16. We chose it by reasoning: Kafka picks a thread by the partition's number, and a lane has every
eighth, so with 4, 8 or 16 threads a lane's partitions of one topic share one or two of them.

Giving results a leader of their own halves the second leg, and was best with several producers. But the other two brokers then lead half as many
sources again, which cost a single producer 11 to 19 ms at the median, and we do not control the producers. It was removed.

Also tried, with no gain that showed: fetching sources every 2, 5 or 10 ms (80 / 180 and 83 / 163; 76 / 168 and 85 / 185; 108 / 533 and 86 / 182; 6 brokers, 22 to 42%
stolen), and a linger of 15 ms (43 / 93 (15), on 12). A linger of 30 ms with five requests in flight gave 64 / 285 (7). Fsyncing only on the followers was not tried,
as a leader that comes back short would truncate them.

**What remains.** On 12 brokers the fsyncs add about 16 ms to the median and 33 to the p99: unsynced, the floor was 32 / 60 (18). Six such brokers are too few.

## Triples

Each lane's sources and results now lie on one of several disjoint triples. This replaced choosing leaders by their fetcher threads, which served
the order log. With 12 brokers and franz-go, one broker was paused for 3 s:

| placement | its partitions' longest wait | the others' worst second | no fault |
| --- | --- | --- | --- |
| Kafka's | 807 | 127 | 39 / 78 (12) |
| **triples** | 430 | 97 | 48 / 151 (21), 45 / 84 (7) |

Triples are no faster without a fault, and may be slower. They are kept because a broker then touches a quarter of the partitions, where under Kafka's
placement it holds the source or the results of up to half, and because no request mixes its partitions with others.

## Fencing, and the controllers

A session of 300 ms gave waits of 430 to 613 ms for a paused broker, and 732 for one that was cut off. (Most of the pauses, the one above included, ran while results had a leader of their own.) The worst second of a broker that lost power had a p99 of 770.

- **franz-go's consumer waited 1.4 s** when the leader of its results was paused, in both runs. It asks a new leader whether the log was truncated, and
  sleeps a fixed second if that fails. With the check turned off, by capping the request's version, it waited 430 ms.
- **A failed controller fenced healthy brokers,** in three of four changes of leader, for up to 1.9 s. A new controller gives every broker one session, and brokers were
  still waiting, for up to a second, on their last request to the old one. Our first trial was the one that passed, and we nearly stopped there. Brokers now give up after 90 ms,
  which needs a controller that writes a no-op record every 30 ms. At full load, one of six changes then stalled a triple, for 609 ms. At a light load none of five did, though two seconds reached 350 ms.
- **A slow disk is not solved.** At 100 operations a second, a broker stayed leader and its triple's p99 was 3 to 4 s. The other triples did not notice. Moving its leaderships
  away needs rights over the cluster and a judgement of "slow", and was not tried.

Our own client gives a broker up only once the cluster has fenced it, but began to ask only after 400 ms. It now asks after 100.

### Why a failed controller still fenced brokers

We paused the active controller on one machine, with five idle brokers, and logged when each broker's first heartbeat reached the successor. A broker first
waits out a fetch from the old controller, sometimes twice, and then up to two heartbeat intervals. That left a session of 300 ms no margin.
We also found that **Kafka 4.4 gives up on a heartbeat's answer after one interval,** and not after half the session, as we had thought. At 30 ms, every hiccup
cost a broker its connection, and one that was over 30 ms away from the controller could not keep any.

| heartbeat interval; session, in ms | the last of five brokers found the new controller after | changes that stalled a triple, of ten | longest wait with a paused broker |
| --- | --- | --- | --- |
| 30; 300 | 102 to 278 | one, for 560 | 517, 583 and 615 |
| **75; 450** (`e0bc90a`) | 157 to 373 | none: no partition waited over 130 | 647, 656 and 659 |
| 75, with a backoff of 40 ms and a fetch timeout of 400 on the brokers | 189 to 481 | | |

The last two columns are from one triple on separate machines, at 62,500 events/s through franz-go, fsynced and not verified, with 8% stolen in the second row and 18% in the first.
An S3 server that was paused for 40 s in the second row's run made no partition wait over 130 ms.

### Timeouts that were too short

Our client settings gave a request 120 to 200 ms. With a leader 25 to 65 ms away and nobody to demote it, franz-go and Java soon **got no more results for some of its partitions,** for as long as the
runs lasted. We infer the cause from the cure: a backlog makes a request too large to finish in time on a new connection, and it is then sent again. With 500 ms (`99d057f`), all three clients had every result, at p99s of 0.8 to 1.0 s.
Those were runs of 12 s at 35,000 events/s, on brokers of two cores, not verified. Smaller batches might also have helped, but they limit the size of an event.

A longer timeout costs nothing when a broker fails, since Kafka takes as long to fence it. With a paused broker the longest waits were then 596, 681 and 721 ms with franz-go, 637 with Java, and 411 with librdkafka.

## Where a broker's time goes

One triple of 4-core VMs took its share of the main job, 62,500 events/s over 16 partitions, and wrote straight to the machines' disks (`e0bc90a`). A broker was about 60% busy. Request handlers
and network threads took 0.6 to 0.9 cores, fetchers 0.55, and the VM's network tunnel 0.9, each with some 10,000 wake-ups a second. It made about 1,400 fsyncs a second, and paused for garbage collection for 8 to 19 ms every 6 s.

Nothing that we changed showed above the stolen time, so the settings stayed. Each figure is the floor's p50 / p99 in one run of 11 s, with the worst-off broker's stolen percentage.

| brokers | linger of 5 ms | linger of 12 ms | busiest broker |
| --- | --- | --- | --- |
| 13 fetchers | 43 / 80 (11) | 41 / 76 (11) | 62% |
| 3 fetchers | 39 / 67 (4) | 36 / 63 (4) | 56% |
| 61 fetchers, so that few partitions share one | 34 / 59 (0) | 35 / 82 (8) | 65% |
| 5 fetchers, and a heap of 3 GB for rarer pauses | 42 / 132 (19) | 42 / 75 (22) | 53% |

With the ledger running, lingers of 0, 5 and 10 ms, and 2, 4 and 8 producers, all had events acknowledged in 15 to 20 ms at the median. **What does matter is a warm Java machine:** a new broker needs
about 45 s of load, and until then the p99 is 1.5 to 2 times as high.

## The minute of silence after a power cut

After power cuts of all servers, the independent check's librdkafka producers once had nothing acknowledged for a minute. We guessed at dead connections.
A broker that loses power sends no reset until it is sent something, and an idempotent producer with five requests in flight sends nothing more.

A plain cut of 6 brokers and 3 controllers at 10,000 events/s did not reproduce it: every client was back in 12 to 15 s. Pausing the brokers for a second before the cut did,
as that fills every connection. Five clients shared each run:

| client | p99 until acknowledged |
| --- | --- |
| librdkafka with its default timeouts | **61.1 s**; it logged `Timed out ProduceRequest in flight (after 61754ms)` |
| the same, with only `socket.timeout.ms=5000` | 13.8 s |
| librdkafka, franz-go and Java, with [our settings](../docs/how-to/outside-kafka.md#configuring-clients) | 12.9, 11.7 and 11.8 s |

The original runs kept no client log, so that they had this cause is inferred from the same minute. Their HTTP clients sat out a 40 s timeout, which fits.

**A consumer stalled too.** After a real power cut of every machine at 60,000 events/s (`be23215`), franz-go delivered nothing for 35 s, and then only part of the results. The
topics' timestamps showed that the ledger had published all of them on time, and `verify` passed. The cut had taken the results' last records, and we suspect franz-go's reset of
an offset that is out of range. With `NoResetOffset` it logged that error, waited, and had every result 15 s after the cut. Each setting was run once.

## Kafka 3.9

Our client needed no change. Against 3.9.1, 96 of the 97 tests that `scripts/check-kafka-3.9.sh` then chose passed, among them `chaos` with killed brokers, TLS and SASL, and
`local up` with quick fencing. `a_deposed_leader_gets_back_in_sync_...` failed while setting its scene: it pauses the last in-sync replica and expects another to lead, which
takes Kafka 4's eligible leader replicas. The script skips it, and docs/how-to/outside-kafka.md states the difference. We have no timings for 3.9.

## Wrong guesses

- We expected the index files to be two thirds of an fsync's cost. They were a tenth at most.
- We expected the followers to be the limit. The client's own pipeline mattered more.

## What catches a relapse

`a_broker_that_stays_silent_holds_up_no_partition_but_its_own` pauses a broker that Kafka never fences, so anything that waits for it hangs the test. Each stock client
is run, with the documented settings, through a paused and a killed broker, and must send every event once. No test checks a time.
