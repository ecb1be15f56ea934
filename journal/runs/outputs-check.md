# The independent check of outputs, the change feed and timers

These had been tested only by their authors, and never under real power cuts. [PROMISES.md](../../checks/independent/PROMISES.md#outputs-and-time) lists what they promise, and `outputs.py` checks it.
All runs were on six cores of an overloaded machine, so they say nothing of speed.

## What was found

| fault | how | now |
| --- | --- | --- |
| A repeat that cannot be declared lacked `body_differs`. | by reading, and then on `orders` | [Fixed.](../once-per-id.md#an-event-that-cannot-be-declared) |
| A feed on an expiring table took a node of 512 MiB to 1,242. | by hand | [Fixed.](../expiries-in-the-feed.md#bounding-the-copy) |
| One timestamp in the year 0 ended `sink postgres`, at every start. | each column's extreme values, by hand | Fixed: it is written as 1 BC. |
| The sink waited for ever once all its first nodes had been replaced. | by reading, and then `nothing@move` | Fixed: it looks the nodes up again after failures. The check had hidden this, by restarting the sink in every step. |
