# One node's old file created the order log on one disk

**Who found it.** An independent test, by a model, with the script `one_old_file_creates_the_log_on_one_disk`.

**How it showed.** `init` had a file with three log servers. The first node to start had a trial's file with one, and created every lane there. When that disk was lost, so were all 50
answered transfers.

**The cause.** Whichever node came first decided, by its own file.

**The fix.** Whatever creates a ledger records the servers and `replication` in `planned-log-servers.json`. A node creates the lanes only if its file has the same names and
replication. Otherwise it waits, and says so. `order-log apply` now creates a log that does not exist yet, which is the way on if the servers really changed.

| option (by reasoning) | why not |
| --- | --- |
| Create from the record, whatever the node's file says | It may be `init` that had the trial's file. The log would again be on one disk. |
| Compare addresses too | A file may name a proxy, and a server answers only to its own name and ledger. |
| Let `order-log apply` only replace the record | A node that had just read the old record could create the log after the command had reported success. |

**What it costs.** A ledger that an earlier release created and never started has no record, and goes by its first node's file.

**The test.** `a_node_with_another_list_than_init_had_creates_no_order_log_until_that_is_applied`.
