# A group of three drops a dead voter, and the store settles who goes on

**Problem.** With one zone down, a reboot, new pod or power cut of a second log server stopped the ledger until an operator ran `order-log recover --without`, once for the server and once for the zone's nodes.
Call the servers A, B and C, with C dead and B rebooted. A has run all along, but cannot know that B and C never committed anything without it, and B's disk may be old.

**The idea** was [sketched earlier](order-log-proofs.md#not-built-dropping-a-dead-voter): take C's vote, so that every commit is on A. A founding that includes A then needs neither C nor a new timeline.

**What the sketch missed.** It put the price at the moments in which C rejoins. The price is larger: if B dies for good while C is dropped, and C then returns, A and C are a majority of whole disks, and cannot go on.
That is promised, and the cluster simulator's liveness mode stages it with a sleeper of 70 s.

| option | verdict (all by reasoning) |
| --- | --- |
| Drop, and let an operator mend that case | It trades one need of a person for another, and weakens a fault test. |
| Also let a whole voter found the group with the dropped server | Unsafe. B and C go on while A is cut off. C dies, and B's disk is restored. To A that looks just like the first case, and one bad disk loses commits. No rule among the three can allow both. |
| **Allow both, and let a conditional create in the checkpoint store choose one** | It is asked only at such a founding, so an outage of the store stops no commit. Before, that founding waited for the store as a witness anyway. |

**Details that matter.**

- *The question is named by the two voters' ids.* Our first name was the membership's log id. But the leader adds the returning server as a learner, so the two voters can hold different memberships, and would have asked different questions.
- *The ruling names the id that was whole.* So the other voter's note, left on an old machine, cannot stand for a whole log later.
- *Heirs.* A founding retires every id before it begins, which forgets who was whole. A copy that stands down passes that on in memory. If it is killed just then, the lane begins a timeline as before.
- *Both others must have missed the server,* so a bad link costs no vote, and every lane drops the same one.
- *20 s,* and not the sketch's minute. With both ways open a drop costs little, and the time before it is the gap that remains.
- *An id can now outlive a timeline,* as a dropped server is not retired by a founding. A leader had cached its timeline for the life of its id.

**What is left.** A second fault within the 20 s, or in the milliseconds of a joint membership as the voter is dropped or taken back, still needs the dead server or an operator.
If both voters lose power, the lane resumes without C, but waits for the dead zone's nodes. Groups of five drop nobody: with a zone of two dead, three voters would commit on two disks.

## A check from outside

Three clients posted keyed transfers to two nodes and three log servers of ff81a7ff, and retried until they were answered. A power cut was a kill and the loss of the notes.
At the end both nodes were wiped, the balance was compared with the answers, and every request was sent again. No event was lost or doubled, and no answer changed.

| faults | answered |
| --- | --- |
| After a drop, a voter came back old, empty, and with its peer's old lanes. Then it died as the dropped server returned old. | 3,215 |
| An old voter ran beside the dropped server, and rightly waited. A second server died while the first rejoined. | 2,730 |
| The store's folder was gone during a drop and a reboot. Then both voters lost power. | 2,430 |
| All were killed, and one's `lanes/shared` was torn, damaged or missing, also after a drop. | 4,028 |

**One thing is unexplained.** In the first run, a log server vanished during a pause of 0.1 s, with no message, and its exit status was not kept. Over 120 further pauses did not repeat that.
