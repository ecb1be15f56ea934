# A backup acts only on positive evidence

Nine bugs of backups had one cause: silence, a missing file or the newer of two logs passed for the truth. The fixes
needed three decisions. No option was timed, as none changes the rate of a healthy ledger.

## When the ledger's log has gone back

| option | verdict |
| --- | --- |
| Follow the ledger, and let a restore prefer the longer stretch | A ledger that runs on soon has the longer one, and nobody has chosen between the two histories. |
| Have the follower halt the ledger | It would catch a loss that no node remembers. But a follower with a wrong file could then stop a healthy ledger, and an embedded ledger has no command that lifts the halt. |
| Wait until the epochs are back, or a loss is accepted | Chosen. Both histories survive, and the alert fires. |

A flag of `backup follow` to accept the loss was dropped, because it would stay in a unit file and accept the next one too.

## Where the lease is checked

| option | verdict |
| --- | --- |
| Withdraw waiting appends at the lapse | A record that a log server holds already can still be committed later. |
| Stop the engine's thread | Its inputs would pile up without a bound. |
| Hold the outputs that reach clients | They pile up too, if only this node lacks the lease. |
| Hold those, and the order log's records | Chosen. To the replica it is a cut link to the log servers, which the simulators cover. |

## The checkpoint from which a hotfix started

Nobody knows beforehand whether two builds agree, so a backup cannot just list the moments after each change as lacking.
Copying that checkpoint into the archive would copy all tables at every deploy. A pin needs a process that renews it, and
a hotfix restarts every node. So the checkpoint gets a lasting mark, within the archive's limits.
