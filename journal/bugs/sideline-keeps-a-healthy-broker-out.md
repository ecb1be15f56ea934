# With no node running, a sideline keeps a healthy broker out of sync

This is fixed for starting over. **It is open while the nodes are merely down.**

**How it showed.** In the check of the promises (seed 43032), a broker was sidelined, the nodes were stopped to start over, and another broker of the triple restarted.
Three source partitions had one replica in sync for six minutes, with all brokers up. Producers got `NotEnoughReplicas`, and `init --start export` failed eleven times with `OffsetNotAvailable`.
So no node could start and end the sideline. `kafka restore` ended it in 9 s. Nothing was lost.

**The cause.** The leaders' throttle, which [keeps the sidelined broker out](../slow-brokers.md#sidelining-it), holds for every follower that is out of sync. A running node ends the sideline as soon as a second
copy is missing. But a sideline is recorded in the source topics, so it outlived its ledger, and nobody looked after it.

**The fix.** `snapshot export --final` does what `kafka restore` does, once the ledger has ended. So does `init`, for a ledger that could not be ended. It does so after it has claimed the results topics,
which shows that no other ledger runs on these sources, and before it reads the sources' ends. Deleting the results topics does not hide a sideline, as its claim is in a source.
Both commands first look whether there is anything to undo, which needs no further right. If Kafka is gone or a right is missing, they name the command in a warning, and go on.

**What it costs.** A broker that is still slow delays its triple again, until you or the new ledger's nodes sideline it. Either command can wait a minute for it to catch up, and the export waits 5 s more for a Kafka that is gone.
These times are read from the code. No format changes.

**What is left.** While the nodes are only stopped or dead, nothing of ours runs. Kafka cannot limit a leader's throttle to one follower: its list names the leader's own replica.
The follower's throttle alone lets the sidelined broker back in after each window, and each return stalls the triple. So we did not change how a broker is kept out.

**The tests.** `tools/cli/tests/sidelining/starting_over.rs` has one for each command, and both fail without the fix. They check that the throttles are gone, and do not stage the stall.
The expected failure `sideline_keeps_a_healthy_broker_out` stages it with no node running.
