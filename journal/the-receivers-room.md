# The receiver sets the room

**Problem.** Seven legal loads took a node of 512 or 600 MiB to between 700 and 1,550. Some were plain backlogs. Each lane was sized for its
own node, while the hub and the owners take all lanes at once and remember ten epochs. Their bounds went by rows' or events' bytes, and several grew with the number of
keys whatever the memory was. Two of the loads killed both replicas of a shard at every replay.

**The constraint.** Such a ledger cannot finish an upgrade, so the cure had to work in format 8, beside replicas of 0.3.0. They compare
their payloads. Where a slice ends, which epochs the hub keeps and which rows it asks for all show there, so none of those could change.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| Smaller batches alone | A producer's batch cannot be split, keys are known only after ordering, and logged epochs stay as they are. It is kept as a second measure. |
| End slices by the frame's real size | That differs between replicas, and shows in the payloads. |
| Keep fewer epochs at the hub | The next epoch then needs a round, which shows too. |
| Always reduce a finished epoch to its last rows | One form fewer, but a pass over every cell of every epoch, on nodes that have room to spare. |
| **Change only the form in which a node holds things, by its own memory** | Chosen. |

## The choice

One setting, `window_bytes`, is a sixteenth of the memory. Finished epochs are measured by the capacity of their buffers. Beyond the room they
are reduced to what later epochs can ask of them, and beyond that they are spilled. Work and returns that have been spilled stay so, and are read an
event or a MiB at a time. Epochs that are yet to run can only be estimated, by their keys, and wait. [The engine's README](../crates/engine/README.md) has each bound.

The mesh read one whole message from each peer before it looked for room. Messages of over 1 MiB now share a room while they are read.

The simulator gives replicas of one shard different rooms, down to none, so their comparison of payloads checks that no form shows.

## Numbers

The largest node's peak in MiB, in single runs on four cores of a busy VM. The new code was built with little optimisation, and 8be6bd15 with all.

| load | `memory_mib` | 8be6bd15 | now |
| --- | --- | --- | --- |
| a backlog of transfers, on eight shards | 512 | 1,127 | 393 |
| a backlog of look-ups of 1.9 KB | 512 | 1,548 | 336 |
| events of 500 rows | 512 | 912 | 332 |
| 15 MB in each of 32 lanes | 512 | killed at 768 | 264 |
| eight events of 60 MB | 512 | killed at 768 | 319 |
| 16,000 events of 999 keys, embedded | 512 | 702 | 534 |
| a chain of look-ups | 600 | 1,346 | 460 |

## Wrong guesses

- Storing large returns in steps could have stalled a shard for good. One range waits for a flush, another has saved its rows for a checkpoint, and no flush
  may pass a checkpoint. So a checkpoint now waits for the slowest range's steps.
- The fourth random shape took the hub to 483 MiB. One event's 60 MB of returns lay in two buffers that had each just doubled.
- Spilling alone seemed enough for the chain of look-ups. The twelfth random shape had a table of 60 GB, and set out to spill all of it.

## What is not bounded

- One payload is received whole. A lane's early return has up to 64 MiB for each of its chunks, so a batch of over 8,000 events can be too large if
  each 2,000 of them have one event at the limit, and all write to one shard.
- One epoch's keys are in memory whole, at about 300 bytes each on a lone node.
