# Secondary indexes

## The problem

A customer could be found only by id. A second table that is kept by hand is wrong as soon as one handler forgets it, and a new version had no way to fill one from existing rows.

## Who writes the entries

The API does, when the event ends, from each changed row as it was and as it is. To the engine an index is an ordered table with [scopes](scopes.md), so checkpoints, expiry and resizing needed no change.
The other options lost on reasoning, and have no numbers.

| option | why not |
| --- | --- |
| write them at each `put` | Two rows could not swap their unique values, and which fault an event gets would depend on the order of its puts. |
| a function from row to value | It cannot be compared between builds, as `placed_by` shows. Named columns go into the fingerprint. |
| events name the values that they may write | Every existing handler would break when a version adds an index. That is now an optional promise, which keeps such events apart. |
| entries that copy their row | An HTTP page would be one scan, at one point of the order. But every write of a row would write every index. |

## Adding one to a table that has rows

| option | for | against |
| --- | --- | --- |
| fill it by events in the log, in a configuration between the two versions | no pause | It needs old logic with new tables, a new kind of input, and a way to drop tables when it is cancelled. Not built. |
| build it beforehand, and apply the last delta at the switch | a short pause | A delta lacks the old rows, so the builder needs its own copy of the table, and must outlive the command. Not built. |
| **build it from the last checkpoint, before that has its manifest** | No manifest names a partial index. Starting tables use the same code. | Events wait for as long as the table is large. |

The command builds it once as a trial, which finds duplicates and measures the pause. A duplicate can still come after the approval, which cannot be withdrawn.
So the builders decide by one conditional write, and on a refusal the ledger goes on in a copy of the old configuration.

Two traps were found by reading. A delta counts as a layer of every table, so a node that catches up would have taken the cheaper way, and found the index empty. The manifest now says where each such index begins.
And a replica that took its own last part into its state store would have had nothing left to restore. It no longer does at such a switch.

## What was checked

- `simulate --indexes` failed 8 of its first 240 runs. While a transaction had given a unique value to two rows, a look-up returned them in the order of the writes, and not of their keys. With that cured, the new model proved wrong there too: it sorted text keys as numbers.
- `added_indexes` adds three indexes under load, to an embedded ledger and to a cluster. It slips a duplicate in after the trial, and kills every node in the middle of the build.
- On six busy cores, in a build with little optimization, two indexes of 3 million rows took 7 s in the trial, and paused 2 shards of 2 replicas for 12 s. Half the rows had one value. Nothing larger was tried.
- Both traps were planted. That test caught the first, and missed the second in its one run, probably because a replica ends before it has stored its last part. So no test guards that one.
