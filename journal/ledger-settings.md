# The ledger owns its settings

**The problem.** Each node took the retention, the idempotency window, the time before trimming and the registry from
its own file, and acted on them for the whole ledger. One outdated file
[deleted records](bugs/an-old-file-deletes-records.md), [forgot keys](bugs/an-old-file-forgets-keys.md),
[trimmed sources](bugs/an-old-file-trims-the-sources.md) or [had events rejected](bugs/an-old-file-names-another-registry.md).

| option | verdict |
| --- | --- |
| Nodes compare files, and refuse a peer that differs. | No setting could change in a rolling restart, and a lone node with an old file would still delete. |
| The settings are part of the layout. | A reconfiguration needs every node, so nobody could raise the retention during an outage. An older ledger would need one just to record them. |
| A record in the store, which only a command changes. | An operator who raises the retention by a restart, as earlier manuals said, would lose records at the old limit. |
| **That record, which a file can also change toward keeping more.** | Chosen. Only the command can lose anything. |

The record remembers the values that it has left, so one old file among several cannot undo a deliberate shortening
either. No order
says which of two registries is safer, so that changes by restarts only once every node's file agrees. The same rules
take over an older ledger's settings: each node shows its file, and nothing is deleted until all have.

A replica takes its window, registry and accepted risks when it starts, and a change starts it again. Passing each to a
running replica would have needed three more paths, for something that happens a few times in a ledger's life.

**A wrong guess.** We first let all files outvote the record whenever they agreed. But just after `settings apply`, all
running nodes still agree on the old value. So a file counts only when it has changed.
