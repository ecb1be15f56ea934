# Every copy, or one copy and a hedge

Measured on separate 4-core AMD EPYC VMs (8 shards × 2, 11 or 12 brokers, 40M wallets, the standard load). One
TCP stream between them carries 190 MB/s, and their hosts are shared. These are single runs of 12 to 20 s, made to
choose a direction, and were not verified. Differences in p99 of less than a factor of two are noise.

## The problem

Every replica sending every piece of data to every replica is what hides a failure. It also doubles the bytes, and
they come in bursts: for an epoch of 20,000 events, the planner alone takes in and sends out about 3 MB each way.

The cluster also had a second state. After a hiccup at 600,000 events/s it stayed behind for 14 s, with half of every
CPU idle. Traces showed epochs of over 30,000 events, and 90 to 270 requests for data in each. Data was late because
the links were full, it was asked for again after 100 ms, and both replicas answered. The order log did the same: a
batch that took 100 ms was appended again by the sibling.

## Options

| option | commit | offered | p50 / p99 ms |
| --- | --- | --- | --- |
| every copy (`offer_from_bytes` huge) | `d11e451` | 600k | 68 / 251 |
| one copy and an offer | `d11e451` | 600k | 80 / 270, and 79 / 112 |
| every copy | `4c8a57d` | 900k | 297 / 2,048 |
| one copy and an offer | `4c8a57d` | 900k | 183 / 606 |
| one copy, hedged after a fixed 6 ms, epochs of up to 131k events | `1c04e00` | 500k | 110 / 1,172 |

With room to spare, every copy is about 10 ms faster, since each hop takes the better of two. Near the limit it loses.

## The choice

Data under 8 KiB goes to every replica, so a lightly loaded ledger has every copy. Larger data goes to the replica with
the sender's number, and the others get its digest as an offer. They take it after 6 ms plus 50 ns a byte, or at once if
their usual sender has already failed them. Divergence is still noticed, as offers are compared.
While epochs are small, the limit has [since become 64 KiB](our-share-of-the-latency.md).

Against the feedback:

- Timers ask again only after 400 ms. Real losses are known sooner, from a new connection or from a peer's progress.
- An epoch has at most 32,768 events.
- An author repeats its announcement while a batch is under way. A silent author is replaced after 25 ms, one that speaks
  after 100 ms, and each wrong guess of that second kind doubles the wait.

When a node is gone, its partners ask for every offer, which adds a round trip to each hop. Since da75769, one that has
missed its usual sender for 100 ms asks the other for half a second of whole copies. That is reasoned, and was not
measured apart. In three runs with it, at 500,000 and 750,000 events/s, the median did not rise while a node was down.

## What failed

- `623e098` gave an author that still speaks 500 ms. The simulation's failover test showed why not: an author that is cut
  off from Kafka speaks too, and results waited 540 ms.
- Twice, such an author's announcements kept its sibling from stepping in *for ever*: first those for an epoch that had
  long been logged (seed 757), then those beyond the sibling's window (seed 1411, fixed in `e73fba8`).
- A node that was catching up sent digests for old epochs, so its peers took it for alive, and waited for its copies at
  every hop. And it jumped again and again, as peers dropped data 3 s after a checkpoint while it started up to 6 s behind.
  `0ce8e4b` ignores old digests, and keeps data for 12 s.

## Wrong guesses

We thought of hedges as free insurance, because a duplicate is harmless. It is harmless to answers only. Any timer that
sends more bytes when things are slow must first ask whether they are slow because of bytes.
