# Layouts and versions change by a jump into a new era

**Problem.** Shards, replicas, machines and the application's version must change under load, with no wait over 2 s,
and survive any fault in mid-change. The options were reasoned, not measured against each other.

| option | why not, or why |
| --- | --- |
| move slots between live replicas, an epoch at a time | No pause, but the planner, the exchange, kept data and checkpoints would all need two layouts at once, and recovery a second path. Versions would need a mechanism of their own. |
| put the new layout into a batch | Standbys read no log, so they could not preload, and a node that starts needs its part before it can read any. |
| have the manifest's writer switch, with no mark in the log | Old replicas would have given answers past the checkpoint, which a new version would give differently. |
| **mark a checkpoint as the era's last, then jump** | One recovery path for both changes. The engine gains one flag value and a few guards. The cost is a pause of one checkpoint and one restore. |

**Cancelling.** With one conditional create, a cancel would race with a mark that may already be in the log. So there
are two: a proposal, and a verdict that is final. Only an approved era is ever marked, and the mark needs no number.

**Found on the way.**
- A node that slept can read the new era's batches, with streams that it does not know. Batches carry their author's
  era, and such a batch makes the node jump.
- A restore dropped the cache of every slot that it touched, so following checkpoints would have left the new store
  cold at the switch. Small changes now pass through the cache.
- A part of the old layout holds results of several new homes, and no one collector could tell that all were published.
  It would have been kept for ever. Homes now share their counts, but only in a ledger that has changed.
- An embedded ledger's queued events live in the replica, and a jump would have dropped them. HTTP requests are now
  drained before the era is ended.
- The preloaded store would have doubled the cache. The two now share it by their slots.

**The longest wait,** on a 32-core Xeon (Emerald Rapids) VM shared with builds, with 3 brokers and S3Proxy on the
same machine. Every event after the warm-up counts, from its scheduled time to its result. `verify` passed after each
Tallyway run, and the orders' rows equalled their results.

| change | load | code | load average | longest wait |
| --- | --- | --- | --- | --- |
| 4 to 8 shards and back, 2 replicas | Tallyway, 4M wallets, 50,000 events/s | a draft of 434d44d | 143 | 1.62 s (median 0.15 s) |
| the same, twice more | the same | 434d44d | 105, 170 | 0.67 s, 1.59 s (medians 0.08 s, 0.28 s) |
| version 1 to 2, 4 shards of 2 | orders, 19,000 events/s over HTTP | a draft of 434d44d | 160 | 0.80 s (0.34 s before it) |

A run at 250,000 events/s on 10M wallets says nothing about the pause: the busy machine was 7 s behind before the change
began, and the load had been cut short by the time of the switch. It passed `verify`.

In the first run, the first switch took one node 0.29 s from approval to running again: 0.16 s to the last checkpoint, 0.10 s to load its
delta, and 0.03 s to connect. The second took 1.19 s, of which 0.91 s passed before the checkpoint was complete.
Not measured: separate machines, a real S3, or tables larger than memory.

**Under faults.** 12,000 seeds of `simulate --changes` pass, and so did `chaos --changes` with seeds 1 (14 rounds) and 2
(every fault). To see that the simulation can fail, each of the engine's guards was removed in turn:

| without the guard against | caught at seed |
| --- | --- |
| reading a later era's batch | 5 |
| lending rows past the last epoch | 21 |
| releasing answers past the last epoch | 1395, so the test runs 2,000 seeds and not 1,000 |

Seed 6359 once stalled, on a bug that needs no change: a sibling cut off from the log kept announcing a batch beyond
this replica's window, and so kept it from stepping in. e73fba8 fixed it.

## Shortening the wait

At 200,000 events/s on 40M wallets, the longest wait was 3.8 s. Timestamps in the nodes' logs showed where it went.

| where | how long | now |
| --- | --- | --- |
| The last part waited for its upload behind earlier parts, and those behind an ingestion that was spread over seconds on purpose. | 1.1 and 2.6 s | Uploads never wait for the store, and an ingestion hurries once the next part has come. |
| Saving and loading the last delta, which was large whenever the last of the three quick checkpoints had been slow. | 0.4 to 1 s | Checkpoints are repeated until one is quick. Both replicas upload the last. Changes are loaded in smaller pieces, which keep the cache warm. |
| Data sent before a new mesh had connected was dropped, and asked for after the usual patience. | 0.3 s | It waits for a link's first connection. |
| A broker held the fetch of one lane while the next was waiting to join it. | 0.1 s | Fetches are short until every partition has been seen at its end. |

Each run activates a version, goes from 4 to 8 shards of 2 and back, on 18 cores of the same VM, with one broker and all data on tmpfs.

| code | events/s | load average | longest wait | `verify` |
| --- | --- | --- | --- | --- |
| `8732c79` | 200,000 | 145 | 3.77 s | not run |
| a draft of `e8ce03e` | 200,000 | 55 to 90 | 0.34 s | passed |
| `e8ce03e`, with later changes to memory and the engine | 250,000 | 90 | 0.29 s; p99 of 130 ms over all 90 s | passed |

The first run had the busier machine, and the changes were not measured apart. The wrong guess was that the switch itself was slow:
the longest part came before it, in the checkpoints that were meant to prepare it. About thirty requests to the archive still follow
one another in the pause, so a store that is far away will lengthen it.

## A name that came back at another address
The independent check shrank a local cluster and grew it again, and the resize hung (seed 602). A node believes its own file about where a peer
listens, and the era only for names that the file lacks. That lets each node have its own route to a peer, but `local resize` had given a returning name other ports.
It now keeps a name's ports for ever (3fb8252). On separate machines the rule is only documented. Letting an era's *changed* address win would be
the better cure, and is not built.
