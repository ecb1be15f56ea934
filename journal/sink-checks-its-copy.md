# The sink checks its copy

## The problem

Independent tests found six ways to a copy that was wrong or stale in silence. In each, the sink took the absence of an error for success: a
statement that did not fail, a page without markers, an offset that could be read. The options below were weighed by reasoning, and only the chosen ones were built.

## Whether a write took effect

| option | against |
| --- | --- |
| Compare each statement's count of rows | It misses a value that a type rounds or a trigger replaces. |
| Refuse tables with triggers, partitions or other types | Most of those do no harm. |
| Read every write back | Each row is parsed and looked up twice, though a plain table cannot alter a write. |
| **Read back while the catalogue shows a trigger, a rule, a child table or another type** | One more query for each changed table. Row-level security hides rows from the read too, so it is refused. |

## Whether the copy is current

| option | against |
| --- | --- |
| Move the time after an empty page | Under load no page is empty. With a refused or disabled feed, every page is. |
| Put a time into markers | It needs a new format, and an idle ledger has no markers. |
| Run a read to learn the ledger's epoch | Each read makes an epoch and so a checkpoint, and an idle ledger would never rest. |
| **Sample the status of the nodes that make the markers** | It trusts a node that calls itself ready. The sink asks all replicas, and takes the furthest. |

A sample has the newest epoch that has begun, and the number of markers in the epochs that are done. A copy that has had that many markers is complete up
to there, which covers epochs without changes. Nodes of 0.3.0 report the same numbers, so this works during an upgrade.

The count alone is not enough: a feed that is turned off and on again on an idle ledger makes no marker. So the sink asks for a checkpoint in each
new configuration. Its marker shows the interruption.

## Whether the past is the same

A digest of the last marker was the first idea. But markers hold only counts, so two pasts with alike traffic have the same ones. A change has its row and its epoch's
time, so the sink keeps the newest change's digest too. A snapshot takes the records just before its offsets.

## Whether others have changed the copy

| option | against |
| --- | --- |
| A trigger on the ledger's columns | The owner could no longer drop or alter those columns, and each writer would need rights on the progress. |
| Keep a checksum of the rows | Each commit would read its rows before and after writing them. Only this would notice an `UPDATE`. |
| Count rows, and reload | An owner who prunes the copy on purpose would get a reload after each pruning. |
| **Count rows, and stop `current_to`** | It notices no `UPDATE`, and no delete that an insert makes up for. |
