# `deploy` is an activation whose proposal carries the text

**Problem.** A ledger refused any text but its own, so changing a rule meant starting over. `version activate` needs a binary that
holds both versions, and no binary holds a file that has yet to be written.

| Question | Options | Choice |
| --- | --- | --- |
| How a process gets a version | Swap the application in each component; compile in `Identity::version_in` | The latter. Nodes, exports, restores and the sink already call it for each configuration, so a replay across versions needed no change. |
| What a configuration stores | Every earlier text; its own text and the previous numbering | The latter. With every text, 1,000 deploys of a 10 KB file would store 5 GB of identities, and every old text would have to compile for ever. |
| Which texts a process may compile | Any that it meets; only relatives | Those with the same hash of version 1. Otherwise `--from-store --tables-only` with another file would copy stored rows under other columns. |
| What is a change | Compare texts; compare compiled code | Compiled code, so that layout and comments are free, and a changed function within a `CHECK` shows. |
| Added columns | Rewrite the rows; let a row end early | It ends early, and reads the column's default, which no version may change. A row with only its key was one zero, which an added `integer` would have read as 0. It is now `0x80`, with which no column can end. |
| Added tables | Add them to an open state store; reopen it | Reopen it, by the code that a new Rust binary uses. The store has a fixed array for each table's cache, filter and files. **The cost is a cold cache.** Carrying the cache over is the next step. |

**What we had overlooked.** Four places found a version by its number in the binary: the comparison of timers at a node's start, the sink,
the rebuilding of old indexes, and `poison reject`'s trial. That trial had run a SQL ledger's event on the built-in Tallyway.
A node's samples also had room only for the streams that it started with.
