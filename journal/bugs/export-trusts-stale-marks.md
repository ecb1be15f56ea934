# Starting over lost results that a power cut had taken from Kafka

**How it showed.** A broker lost the last 50 of 100 results in a power cut. The export ended with status 0 and no warning, and the runbook then had the topic deleted.

**The cause.** The replay counted published results by the marks in the checkpoint store, which were saved before the cut. So it stopped before its publisher
had looked. And if it did know of unpublished results, it only warned.

**The fix.** It reads each partition's last batch from the broker, whose seal gives the count. A saved mark counts only for records that retention or a deleted
topic has taken since. `--final` fails while any result may be missing, unless `--accept-missing-results` is given. It checks before the end, while nodes can
still cure the cause, and again after it. A plain export still warns, as its ledger publishes them when it next runs.

**What it costs.** A few requests for each results partition. Without Kafka, `--final` waits a minute before it fails. A power cut between the export and
the moment at which consumers have read the topics can still take results, until `--final` is repeated.

**The test.** `a_ledger_does_not_end_without_results_that_kafka_has_lost_since_they_were_counted`.

**The attack.** A power cut after the end lost results for good: no node may run then, and a repeated `--final` returned at once with status 0.
Now a repeat checks Kafka again, and publishes what it lacks. So once the topics are deleted a repeat may fail, where a plain export still works. The test's last step shows this,
and failed without it. The test also fails if saved marks are trusted again.
