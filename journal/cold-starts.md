# A cold start waits for the backup

A power cut, a truthful failover and a supervisor were enough for two ledgers to spend the same money, if the old nodes could not read the
backup when they returned. Only the last option was built.

| option | why not |
| --- | --- |
| A lease by default | Every ledger would stall when its follower dies. |
| Every start waits for the backup | A node's restart would depend on a second region, and many nodes have no access to the backup at all. |
| Go by the age of the newest checkpoint | An idle ledger takes none, and a replay for an export takes one. It serves only where the note is missing. |
| Go by a file in the node's folder | A new node has none, though its peers run. |
| **Running nodes keep a note in the ledger's store, and a start waits only if that is a minute old** | Chosen. |

A node compares the note with its own clock, in either direction. If the clocks disagree it waits, and goes on when the note changes, which needs no
clock. The operator's word is the same note, so it expires by itself, and no runbook can leave it in place.

The follower's reports seemed to be proof enough that it sees no fence. But it reports only progress, and after a power cut the order log waits for the very
nodes that would wait for a report. So it notes each sighting apart.

The previous release keeps no note. So a ledger of format 8 starts as before, or the first node of a rolling upgrade could wait. At first that held only
while there was no note, but [a try that is rolled back leaves one](bugs/a-second-upgrade-waits.md).

## What remains

A failover that is done, and an old node that is back, within the minute. Nodes that were only paused or cut off do not start at all, and
[only a lease stops them](one-heir.md#what-cannot-be-done). A clock that resumes where it stood at the power cut makes the outage look short.
