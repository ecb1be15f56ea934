# One unsafe topic setting kept every restarted node down

**How it showed.** A source got a week's retention. Running nodes raised an alert and went on, but restarted ones exited 42 times in 20 s, so posted events and reads failed too.
A partition that was reassigned to one replica did the same to restarted nodes, while running ones only said that its brokers were down.

**The cause.** A node's start used the check of `init`, which fails. So did a denial by ACL. The audit every 5 s looked at settings, and not at replicas.

**The fix.** A starting node raises the alert that a running one does, reads its sources, and looks again every 5 s. It withholds only what could give a wrong answer: it does not begin to
publish to a topic whose settings, or whose brokers' producer expiry, could double a result. Those results wait in the checkpoint store, as a deleted topic's do. A node that is denied
a topic waits, unready, and serves what needs no Kafka. The audit also counts replicas. Only a wrong `topic_prefix`, which is the node's own fault, still stops it.

**What it costs.** A node now runs on topics that can lose records, so somebody must act on the alert. Withheld results take room in the checkpoint store.

**The test.** In `kafka_log/topics.rs`: `a_starting_node_makes_the_same_checks_and_reads_on_though_a_source_is_unsafe`, `a_starting_node_withholds_results_only_where_and_while_they_could_be_doubled`
and `a_partition_that_loses_replicas_raises_an_alert_on_a_running_node_and_a_starting_one`.

**The attack.** Nodes and log server were all restarted beside a source with finite retention, and beside a results topic that was withheld, then unwritable, then deleted. Posts were answered within 2 s each time, and every result came once.
