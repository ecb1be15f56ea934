# A lane that resumes is checked against its witnesses

**Problem.** With the nodes down, a majority of the log servers' disks was restored from a backup. The servers cannot tell that from a power cut, and the
nodes knew only their checkpoint. So the ledger went on from the short log, and an acknowledged deposit vanished. The publisher then counted the lost
history's 21 results in `.posted` as its own, and never published the first 21 of the next 30 posted events.

**How it got past the tests.** It did not: we knew of it, and listed it under "What is not promised". The one test of restored disks kept a node running,
whose subscription named the last record that it had seen. The comparison with Kafka existed, but only in `order-log recover`, and only by epoch.

**Options.** A witness may return long after the log has grown past its epoch and been trimmed, so something must be kept to judge it by.

| keep | why not, or why |
| --- | --- |
| Every batch's digest, in the checkpoints. | About 70 MB a day for each lane, for ever, or else a limit on how late a witness may be. |
| The digests of some thousands of epochs after each resumption. | It needs a guess at how much can have been lost. |
| Every Raft leader's first offset, like Kafka's leader epochs. | It is exact, but grows with every election, and is copied with every snapshot. |
| **The offset and a random id of each resumption.** | Only founding a group again can fork a lane. It takes 16 bytes for each, in the Raft snapshot, so it outlives trimming. |

**Choice** (`e90b87f`). Each founding begins a *timeline*, named by the founder's Raft id, which is random and never used again. A timeline and an offset name a record
and all before it. A witness keeps that pair: a node in the file `last-read`, and a batch of results in a header. The log holds the record exactly if
its own list puts that offset in that timeline. The engine knows nothing of this. A checkpoint names its last batch by digest, which is read and compared.

- *Only a proof halts.* A reader's `at_end` may come from a follower that lags, so it proves nothing. The list is asked for after the testimony, from a
  leader that a majority confirms. A resumption that lost only Raft's own entries loses no record, and passes.
- *The publisher writes to a partition only after its last result has been checked.* Otherwise new results would bury the evidence. So the last batch
  of a partition speaks for all before it, and a broker that is down holds only its own partitions.
- *A lane that has resumed waits one second,* whether or not Kafka is up. That lets the witnesses that run speak before any client is answered. Waiting
  for all of them would make an outage of Kafka, or one dead node, stop the ledger.
- *`order-log recover` uses the same judge.* Without a flag it only lifts the halt, once the newer disks are back. The record that halted the ledger is kept
  in the checkpoint store, so wiping that node does not settle the matter. `--accept-data-loss` raises a count there that is part of each note's checksum,
  which silences the disks of nodes that are down too.
- *An export that replays the order log is a relative.* Its replicas run in empty folders, so it would have called a short log complete. They now begin with
  the notes of every node whose folder is on that machine.

**What no witness can show.** Records are missed if every node that read them has lost its disk, and no result or checkpoint came of them. A result also depends
on the other lanes' batches of its epoch, but names only its own lane's record. The others are checked by epoch, which a late Kafka can no longer disprove
once they have grown.

**A backup's uncommitted tail.** A timeline and an offset turned out not to be enough. A backup can hold records that were never committed, a later leader of the same timeline
can commit others at their offsets, and a founding from that backup then commits the first ones. A witness whose last record lay among those offsets was believed. So a witness
now also names the leader that appended its record, and each timeline keeps the first offsets of its last eight leaders. That is Raft's own proof of equal logs, kept only for the
tail, which is all that can be uncommitted. `a_backups_uncommitted_tail_does_not_pass_for_the_records_that_replaced_it` builds such a backup.

**Wrong guess.** We first took every verdict on a poison event for proof of its epoch, as `order-log recover` did. A verdict on *declaring* an event can name a
batch that never won its place in the log, and would have halted a sound ledger.

**Found by reading the code afterwards.** A result's epoch was parsed by one struct for both kinds of record, with an optional member `result` for a posted event's. An
application's output is merged into its result, so one with a field named `result` made every record unreadable. Its `.results` topics were then no witness, for
the order log or for `poison reject`, and each replica's start searched every partition to its beginning before it published. No application in the tests has such
a field. `crates/kafka-connector/tests/kafka_log/witness.rs` now has.

**What catches its kind.** `tools/cli/tests/witnesses` has each witness halt a restored log by itself, early and late, follows the runbook, and
requires that old, torn and empty notes halt nothing. Each of those tests has been seen to fail, with the judge made to believe everything, or the notes' checksum ignored.
`kafka_log/witness.rs` fails if the publisher writes to a partition that is not checked yet. Both the cluster simulator and `chaos` restart majorities, and fail on any halt.
