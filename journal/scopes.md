# Keys that depend on data

## The problem

An event had to name every key. So an entry could not take its number from its account's row, nothing could scan, and a refund needed a read over HTTP first.
Calvin guesses such keys before the log, and aborts if the guess was stale. By then, later events of the same partition have run, which breaks input order.

## How a key is found in a row

Only the last was built. The others lost on reasoning, and have no numbers.

| option | for | against |
| --- | --- | --- |
| Look up before planning, and cut the epoch where an earlier event declares a write to that row. | Groups stay as small as the real keys allow, and rows are still forwarded. | A plan must wait for the epoch before, so planning joins the serial step, and prefetching loses its lead. An event whose pointer keeps changing cuts an epoch each time. It does not cover a key that `apply` computes, which an index needs, so rounds are needed as well. |
| `declare` looks up, and the executor declares again. | An event gets rights on single rows only. | The planner knows nothing of what follows, so every such epoch has one executor. The application says everything twice. |
| **The event declares the table, and `apply` just gets the row.** | It is the mechanism that parents need anyway, one level up. Events on other tables still run beside it. | All users of that table in the epoch form one group. |

A parent or table is one more key to the planner. A named row conflicts with the scopes around it only if somebody declares one in that epoch. So no table opts in, and older batches get the plans that they had.

**The bound on a chain** must not depend on what an executor has fetched, or a replay on another layout would give another result. The depth of a chain cannot be seen from outside `apply`.
So calls are counted, with `get_many` as one. A row that is read again counts again, or a cycle would never end.

## Rounds

A round uses a slice's payloads, but the executor keeps its rows. Ending the slice at each miss would have lent the whole epoch again each time.

Running every later event before each round finds the most misses, but multiplies the serial step by the number of rounds. So only events that read in a scope are scouted, and the rest run once.
A scout then misses the writes of those others. Three things make up for that:

- A rising scan runs on to the first row after its end. So a window over the newest rows is still covered once the epoch has appended to it.
- Equal scans add up their rows, so that all who take from one queue share a round.
- While unforeseen misses come close together, every event is scouted, over a distance that grows.

## Speed

Each refund of `examples/statements` declares whole tables, so an epoch is one group, and lending, running and taking back are all serial. At 250,000 events/s that leaves 4 µs an event.
These are single verified runs on 2 × 2, with 250,000 events/s and 5,000 pages/s offered for a million wallets. The builds had opt-level 1, and the machine's load was over 100, so they are no rates.
The unchanged code gave 155,000 and 159,000 ten minutes before the first row, so the noise is larger than any difference in events/s.

| with | events/s | an owner's ms from having an epoch's returns to starting the next executor, for 14,000 events |
| --- | --- | --- |
| short keys inside the generation's tree, and warming the places of appends | 124,000 | 16 to 21 |
| and keys learned before the loans come, keys encoded once, and appends written after the next loans | 133,000 | 15 to 20 |
| and those appends written after the next rounds | 151,000 | 5 to 7 |

Every full epoch had one round, and the executor took over half of its time. Only looking up before planning would split that group.

**A wrong guess.** Owners first put an epoch's appends in order right after lending the next epoch. But the same thread must then start the executor and answer its round. Now they wait until after the rounds.

## Memory

2,000 events that each put 9,000 rows declare 2,000 keys, so their epoch is planned, and a planned epoch was never flushed. A node of 512 MiB peaked at 1,059 MiB. Now all reserved epochs give up their cells, and it peaks at 406.
At first they then fetched their rows one loan after another. `simulate 149 --scopes` and `231` took over a minute for one epoch that way, so each slice now reserves and prefetches as a round does.

## Traps

- A later epoch may have reserved a row that a scope then writes. A fetch now fills only an empty cell, and such a write is carried from a closing generation into the open one.
- Forwarding lends the next epoch's other rows early, and nobody knows which a scope will write. So an epoch with a scope does not forward.
- A receipt leaves out a write that changes nothing. Whether an unnamed row's old value is known depends on the plan, so those writes always count.
- A poison event's trial gets the rows of the call that was held. Held at its first attempt, it would have none, and pass. So a suspect carries its round.
- Scouting decides where slices end, and slices decide which large reads wait, which receipts hash. A change to either needs a new `Planning`.
