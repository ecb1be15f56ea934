# An overloaded order log must not add to its own load

**The problem.** On 24 machines the ledger [finished 900,000 events/s](where-the-time-goes.md#the-hub-on-24-machines), while each log server sent 300 to 400 MB/s.
That is seven copies of every byte that it wrote, where four were meant. One lane's term reached 25.

**Reproducing it.** 4 shards × 2 ran on one machine, with each of three log servers in a network namespace behind `tc tbf` at 60 Mbit/s each way, with 60 ms of queue.
They were offered 200,000 events/s, about twice what those links carry. These are single runs of 6 to 8 s, at load averages of 50 to 95. Bytes are for all three servers.

| | events/s | bytes sent / received an event | new terms | bytes in vain an event, before compression |
| --- | --- | --- | --- | --- |
| before, default epochs | 0 | | 113 in the whole run | not counted |
| after | 45,000 | 270 / 485 | 2 handovers, and 2 back | 74 |
| before, `epoch_events = 4096` | 1,400 | 16,000 / 13,000 | 8 | not counted |
| after | 91,000 | 157 / 237 | 0, and one handover as it ended | 4 |

The last row fills the links with the least that Raft needs: three copies in, and two out. In the second a batch takes 300 ms to cross, and doubles with each epoch at first, so siblings still
gave up on it. Only that run was verified.

## Five causes

We changed them together, so what each gains alone is known only where a test counts it.

| cause | cure |
| --- | --- |
| After 40 ms of silence a reader subscribed to a second server, and then a third. Each sent it everything. A full network is silent all the time. | Only one server sends a reader large records. Spares send digests, and replace that one only if its bytes have stopped. |
| A hedged copy was appended. If its answer came first by chance, the node hung up and sent its whole window again, through a follower. | Records are numbered, and a leader answers a repeat without appending it. That answer also tells the node that the way there works. A record is late only at three times the usual wait. |
| The engine appended its window again after 400 ms without *reading* any of it, though it was committed. | The shell drops a repeat of a large record that it has yet to read. |
| A sibling that heard nothing for 25 ms appended a rival to every batch in flight. | It appends one, and waits to see who wins. While announced batches still come out of the log, it waits twice their usual gap, up to 200 ms. |
| Heartbeats queued behind batches, and 50 ms of silence began an election. Each had all windows sent again. | A leader may be silent for six round trips, or while any lane that it leads commits. |

**Our wrong guess** was that repeated appends explained most. They can explain only the bytes written. By our reading, the three extra copies on the wire were the readers' spares, which we had not thought of as a hedge.

## Fewer copies

A batch went to the leader, to two followers and to two readers. Now its author also sends it to its siblings through the mesh, and readers get only a digest. The nodes have eight times the servers' bandwidth.
A reader that lacks a record asks for it, which costs one round trip, and gets whole records until it has known eight in a row.

| option | verdict |
| --- | --- |
| The answer to an append names its offset, and the author's reader skips that | It saves one copy of four. A restored server can repeat an offset and a term, but not a digest. |
| The leader refuses rivals, by their place in the chain | It would have to know which batches count, also those from before its election. A mistake stalls a lane. |
| The author sends its batch to the followers too, and the leader replicates digests | Servers would send almost nothing, but still take in every byte, which is now the larger half. More servers cut both. |
| A budget of bytes for spares, as for hedges | A digest costs nothing, so it needs no budget. |

**What is left.** A leader that holds two lanes beside others with one is slower than they are, and may hand one over. What is in flight at a change of leader is still appended twice.
On six shards, each of the hub's nodes took in about 90 bytes an event and sent 65, against a log server's 70 and 47. So that is likely to be the next limit.
