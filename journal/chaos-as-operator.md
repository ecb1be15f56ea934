# `chaos` as an operator, and one stage for two judges

## The problem
Hundreds of `chaos` runs had passed, and yet following the runbooks lost acknowledged events and stalled the ledger. `chaos` only broke things and
mended them with knowledge that no operator has. It waited for a log server by counting its lanes, and so never learned that `/readyz` lied. It
kept the same processes for ever, and so never met a node whose file names only log servers that are gone.

The independent check had a second copy of most faults, in Python. It ran on `local up`, and so could cut no link and fill no disk.

## Operations
An operation takes its cues only from the probes, `status` and the commands' output (c9370c6). Operations are put among the rounds by a generator of
their own, so a seed deals the same faults as before. On the code before the fixes, with seed 1:

| operation | failed with |
| --- | --- |
| `replace-log-disks` | `log-0 says that it is ready, and counts in 0 lanes of 8` |
| `replace-log-servers` | the `layout apply` that follows it never ended, and the nodes stayed `catching up` |
| `clock-ahead` | no alert. The refusals of other clients would have begun only after the window of keys, so a short run does not see them |

**Judging a trial that deletes records.** We could have let the judge excuse whatever is missing from a deleted topic, as it does after a power loss
with unsynced sources. That would also excuse a ledger that skips too much, which is the bug to look for. So the operator reads what it is about to
delete, and the judge puts that copy back in front of what is left. It leaves out only the offsets that `skip-input` named, which must then have no
result. Of a results topic it puts back only those that `topics replace` named. `an_operator_excuses_only_what_a_command_gave_up` plants six faults
just beside those excuses.

**What it found.** After `topics replace`, 36 partitions had no new result for 40 s, on a ledger that was two minutes old. Nothing was stuck. But the publisher
listed the checkpoint store and read some twenty objects for each checkpoint of each partition, and got about twenty results for that. It caught up at
three times the speed at which they had been made. It now joins the pieces of up to 32 checkpoints (40fb2fd).

**A false alarm.** Seed 4 failed `Durable`: a result that had been at offset 0 of a deleted `.posted` topic was not at offset 0 of the new one. A batch
that was under way had [reached the recreated topic](lost-topics.md), the command had deleted it, and all results had followed from offset 6. Only their numbers
are promised to stay. The judge now finds results by epoch and position in a new partition that does not begin at 0, and by offset in all others.

## Sharing the faults

| option | for | against |
| --- | --- | --- |
| A command that strikes the processes in a `cluster.json` | The independent check stays on `local up`. | `chaos` needs its relays, so there would still be two kinds of cluster and two ways to find a process. No cut links. |
| Every step moves to Rust | The least Python. | Many steps wait for that check's own clients in their middle. The rest are one line of Python each, and would be several of Rust. |
| **Python drives the stage, by named faults and by seven acts on named processes** (e40bef1) | Signals, wipes, backups, twins and lost tails exist once. The independent judge also gets cut links, full disks and the operations. | The stage has one Kafka controller where `local up` has three, and does not set `dedicated`. |

The independent check kept every step under its name, and gained 26. Its clients, record, model and judge did not change. It still garbles the files
that it aims at, and `local.py` keeps the four steps that are about `local` itself.

**A wrong guess.** We expected the Python to shrink by a third. `faults.py` halved, but the connection to the stage, `local.py` and the new steps took
all of that back. The gain is one implementation of each fault, and not fewer lines.
