# One lane came back old, and the nodes of other shards could not prove it

**How it showed.** Only the lane of shard 1 was restored from a backup, and that shard lost its disks. The node of shard 0 had run the lost epochs, and was still running. The lane took new batches for them,
and the ledger answered from two histories, or halted because "replicas disagree". With fewer lanes than shards, even whole old disks went unnoticed if only a node without lanes remembered.

**The cause.** A node's notes and its deposition named only the lanes that it reads. But an epoch has a batch of every lane, so a node that has run one is a witness of them all.

**The fix.** The notes and the deposition also name the last epoch of which the node has answered or done anything. Every replica watches the other shards' lanes, and deposes anew when one resumes.
A lane that has resumed takes no batch until every replica of every shard has named the new timelines, and its own replicas have seen that it reaches the highest of those epochs. An epoch that is missing halts the ledger, and is kept in
`losses.json`, so that emptying the witness's folder does not settle the matter. (`runtime/src/log/order/testimony.rs`)

We did not have each node check the other lanes itself, as every node would then read the whole log since the last checkpoint.

An epoch proves nothing once the lane has gone on. So a node that an operator has given up can later show only a loss in its own shard's lanes. A node that wakes may also find payloads of lost epochs in its sockets.
It gets half a second to run those before it deposes, as its notes on disk may trail by a second. If it runs them later, they differ from the new ones, and the ledger halts because "replicas disagree". That was reasoned.

**What it costs.** A lane that resumes now also waits for a crashed node of a shard without lanes, or of one whose own lanes did not resume. The second happens only with more log servers than `replication`.
Each start of a replica writes one more deposition, and each change of a lane's leader makes every node ask for that lane's history. Old notes and depositions are read as naming no epoch.
If the log resumes in the middle of the upgrade to this build, a ledger of several shards waits until every node has it.

**The test.** `a_running_node_is_a_witness_of_another_shards_lane`, which halted with "replicas disagree" without the fix, and `the_disk_of_a_node_without_lanes_is_a_witness_too`.

**The attack.** [A node without lanes ran before it had deposed](node-without-lanes-ran-unannounced.md). Otherwise it held. With all the log's disks old, and a paused or killed node without lanes as the only witness, the ledger halted and answered nothing.
Two healthy ledgers went through 90 random steps, half of them under load: changes to 1 to 3 shards and 1 to 4 lanes, wiped nodes, clean stops, and restarts of the whole log. Neither halted or stalled, and the balances were exact.
A lane that has lost nothing can take a batch just before another halts the ledger. That batch never runs, but putting its newer disks back then takes `--accept-data-loss` too, as docs/concepts/order-log.md now says.
