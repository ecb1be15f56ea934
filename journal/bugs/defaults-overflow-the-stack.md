# A file that `check` accepted overflowed a node's stack

**Found by** an independent test of SQL applications, by a model.

**How it showed.** Each of 6,000 domains called a function whose default was of the domain before. One event aborted the node.

**The cause.** A parameter's default was copied into a call without its depth.

**The fix.** That depth counts in a new file. A column's default cannot nest so, since no check can insert a row.

**The cost.** None. A ledger that has such a file already still needs its poison event rejected.

**Tests.** `the_checks_in_a_default_count_toward_the_depth`.
