# No kind of input starves another

**Problem.** Engine seed 74417 at `9f36eb2` ordered no event for 30 simulated seconds, while epochs and checkpoints went on. Its
nodes differed in memory, and thousands of reads that their clients had given up on were still queued. There were three causes.

- Each sequencer compared the fullest node with its *own* bound. So the lanes of roomy nodes went on ordering reads, which kept a
  small node over its bound. That node alone held back its events, and it was not protected either.
- Reads go on up to a quarter past the bound at which events wait, so they can use up the room that each checkpoint makes.
- A read stayed queued until it ran, however old it was.

**How it got past the tests.** It takes unequal nodes, tiny bounds and a long outage together. The tests run 2,000 seeds, and no
test of backpressure had a peer.

| option | verdict |
| --- | --- |
| Hold reads as soon as events | An outage of the checkpoint store would stop reads needlessly early. |
| Tell the lanes when a client gives up | It takes a new message, which can be lost. |
| **Nodes tell each other their bounds, and every lane goes by the smallest** | Chosen. |
| **Every complete checkpoint gives every lane one batch, full or not** | Chosen. It holds whatever fills the memory, and costs one batch. |
| **Drop a read after 16 s, when its gateway has given up** | Chosen. |

**The wrong guess** was that the first two were enough. The events then ran, and the abandoned reads took another 280 s to drain.

## Relatives

A lane serves its shortest source queues first, and a batch's last event may overfill it. So a partition with a steady supply of
large events took every batch, and one with a backlog got none. A queue that was left out now goes first in the next batch.

These were read and found sound. Reads take at most half of a batch, and posted events leave the sources half. Each of the three
gets at least one place. Decisions always go into the next batch. Unpublished posted results do not count toward the backlog that
holds the sources. A deferred read comes back through another lane.

**What catches its kind now.** `crates/config/tests/backpressure.rs` drives one replica by hand, with a test for each of the four
causes. None depends on a seed.
