# One node watches the store

## The problem

After a restart of the log servers, 16, 32, 64 and 128 nodes opened 284, 1,094, 4,338 and 17,647 connections to the store, and the last did not come back.
Every node read every other's deposition four times a second, and looked for every other's token. Any number of nodes might read all parts to make one manifest.

A proxy also counted an idle node's requests, in a ledger of 2 shards of 2 replicas, over a minute.

| requests a second for each node | before | after |
| --- | --- | --- |
| looking for a halt | 2.00 | 0.25 |
| the log servers' record, and proposals | 1.07 | 0.09 |
| its own token, build and deposition | 0.73 | 0.05 |
| reading files back, manifests, and the rest | 3.85 | 0.05 |
| **all** | **7.65** | **0.45** |
| of which listings | 2.89 | 0.16 |

That minute held no reading back, which now rests for ten minutes after each pass. Spread over the rest, it adds about 0.1. The watcher's 1.7 a second are
shared by all nodes, so with only two the gain is about sevenfold.

## The halt

| option | why not, or why |
| --- | --- |
| Poll more slowly when idle | The first event after a rest could be answered from a forked history many seconds after the halt. |
| The halting node tells its peers | It may be cut off from them, and one that halts as it starts has no mesh yet. |
| Log servers poll, and tell their clients | It changes the order log's protocol for something that is not its business. |
| **One node polls, and vouches; silence makes the others poll** | No message needs to arrive. A failure costs requests, and at worst about two seconds more. |

A word counts only from a node whose token was found in the listener's own store. Equal addresses would not do, as one address can lead to two stores.

The same word carries a digest of four listings. Each task that polled now waits until the digest changes, and polls as before while there is none.
So no task's argument changed, only its delay, which grows by the period of its listing: 4 to 10 s.

## Depositions

A gatherer could publish its verdict that everybody has spoken. That verdict would outlive a later deposition, and needs an argument of its own. Instead the gathered
object is only a cache: every node still lists the folder, and uses a copy only for a path and time that the listing shows. A node of rank r waits log2(r + 1) seconds for
somebody else to gather. Requests are then constant for each node, but their bytes still grow with the cluster.

## Tokens

A node compares with the lowest node that it hears. If only that lowest one compared back, a node that hears only a middle one would go unnoticed on the other side.
So each notice names its sender's reference, which compares in turn. A node may now learn of a split only from the store's notes, so it reads them before each trim.

## Readiness without Kafka

Failing `/readyz` whenever Kafka is lost was tried before, and [sent clients nowhere](kafka-edges-review.md) in an outage. A node is now unready only if
a sibling says that it does reach Kafka, for 7 s on end, since two replicas notice one outage at different moments.

## What would break next

Notices go from every node to every other twice a second, over a mesh that connects all pairs. A start of an application with `placed_by` keys reads each node's build.
The last checkpoint of a configuration is still joined by every node that finds it whole, because events wait for it.
