# Where a successor begins to publish

A ledger that continues another gets new topics in an outside Kafka. If they begin too early, consumers pay twice. If they begin too late, a
result is lost. Four independent scripts showed the first, or a start at a record that the new store lacked: 200 of 200 records each time.

Only the last option was built.

| option | why not |
| --- | --- |
| Begin at the oldest record that is kept, unless the ledger has ended | This was the rule. It repeats 12 to 24 minutes of records that are known to be out. |
| Begin at the publishers' saved marks | They count what was under the high watermark. Results topics are not synced, so the power cut that takes the order log can take those records too, and they would never come. |
| Ask Kafka during `init` | The manual has the old topics deleted by then. |
| **Ask Kafka during the export, and note the counts in the old store** | Chosen. That step comes before consumers finish the old topics. |

`Beginning::of` takes the largest of three numbers for each partition: what Kafka was seen to hold, what the old ledger had itself given up or
inherited, and the oldest record in the files that are copied. It does not know whether those came from a store or a backup.

With no note, as after a failover, everything that is kept comes again, and `init` prints how many records of each topic. A backup could carry
the marks, but the disaster that calls for a failover is the likeliest to void them.

A wrong guess was that a fence may go on without the note, since nothing is lost. But a follower that died just after the end then turned a
planned move into a failover. So the follower copies a note at every end, also one with missing results, and the fence can demand it.

An independent test of this change found that the note of a complete end outlived Kafka. If the brokers lost their disks before consumers had
finished, a repeat of the end with `--accept-missing-results` changed nothing, and 100 of 100 results never came. That flag now takes the note back.
A backup that has copied the note keeps it, so in that case start over from the store.

## The loss of a follower's last second

`backup verify` still cannot report the loss of the last chunks of a follower that was killed. Take one run in which the follower is killed before
it writes them, and one in which it is killed after, and they are lost. Both leave the same files, so any refusal would strike every
healthy backup after a disaster. Neither backup claims the missing epochs: `backup list` and the fence name the earlier end. A follower that
starts again notes the files that it finds within its first second, and copies the rest anew.
