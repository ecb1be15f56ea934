# Leads about Kafka clients, tokens and the console

"Earlier" marks a fix that was already there. It was checked by reading the code.

| lead | outcome |
| --- | --- |
| librdkafka repeats events at a plain SIGTERM | [Fixed](../bugs/stopping-node-repeats-events.md) earlier. Not tried again with a resize. |
| Transactional events never run on one broker | Not a bug. After `init --fix-topics`, two committed events ran and an aborted one did not. Without it the partition is held, and two alerts name the setting, as documented. |
| A cut link gives a group two coordinators | Not a bug. Two nodes can act as one, but a write of either fences the other: `of_two_coordinators_after_a_cut_link_only_one_confirms_commits`. |
| A token for `orders` joins groups named `orders.changes.X` | [Fixed](../bugs/readers-moved-others-offsets.md) earlier. |
| A group's lag omits partitions without a commit; the console's totals drop while a shard is down | [Fixed](../bugs/false-figures-for-operators.md) earlier. |
| A stopping node names no brokers | [Fixed](../bugs/doubtful-metadata-strands-clients.md) earlier. |
| kafka-python fails for good after a stall | [Tried and failed](../bugs/kafka-python-fails-after-a-stall.md). The cause is now known. |
| Consumers that stop reading stall another | [Fixed](../bugs/consumers-overrun-memory.md) earlier. |
| Creating 2,800 groups closes connections | [Fixed](../bugs/new-groups-hold-the-engine-up.md). |
| A full group turns away all its members | [Fixed](../bugs/full-group-turns-its-members-away.md). |
| A mass reconnection never ends | [Fixed](../bugs/a-crowd-of-logins-never-ends.md). |
| Consumers that catch up with timeouts of 400 ms starve each other | Not begun. |
| `/v1/groups` takes no room | [Fixed](../bugs/long-polls-locked-writers-out.md) earlier. |
| The search for timers starves under constant writes | Only read. The writes that it lacks count toward backpressure, which should let it catch up. |
| A timer's name of 1,019 bytes is accepted; a 431 has no body | Not bugs. Both are documented. |
| A stall of 26 s after a fault with 256 tables | Not begun. |
| A `read` token joins an unlisted group | [Impossible](../what-cannot-be-told-apart.md#a-reader-that-joins-a-group) without stopping documented consumers. |
| A token file is cut before a start | [Fixed](../bugs/token-file-cut-before-a-start.md), for a process that keeps its folder. |
| An emptied token file revokes nothing; peers' connections outlast their authority | [Fixed](../bugs/cut-and-emptied-token-files.md) earlier. Revoking a single certificate would be a feature. |
| Without tokens, a web page under a name without a dot can read | [Fixed](../bugs/web-pages-under-names-without-a-dot.md) earlier. Local programs cannot be kept out without tokens, since the documented clients are such programs. |
| The offset of the newest timestamp, and deleting a group | Not bugs. librdkafka 2.17 reports both as unsupported at once. Reading that code found [another bug](../bugs/unreadable-group-is-called-dead.md). |
| librdkafka lists each group several times | Open. In 2.17 `list_consumer_groups` lists it once, and the deprecated `list_groups` four times. No request says which of a node's ids it is meant for. A fix needs a port for each id, or one id, which [slows producers](../kafka-server.md#several-broker-ids-for-a-node). |
| franz-go's failover settings fail at a slow ledger | [Fixed](../bugs/franz-go-cannot-wait-for-a-slow-ledger.md). |
| Clients lose a ledger whose nodes are all replaced at once | Reproduced: a busy and an idle librdkafka producer that knew only the old addresses delivered nothing for 15 s. Not fixed. A leaving node names its successors, but only to clients that ask in time, and a broker cannot call a client. The guide says to move clients first. It has an expected failure. |
| Default clients wait 20 to 60 s for a silent node | Impossible from our side. The wait is the client's own timeout, at a node that can send nothing. |
| A stored batch of over 256 MiB raises no alert | Fixed earlier: `a_batch_too_large_to_fetch_holds_only_its_partition_until_it_is_skipped`. |
| A slow link between two brokers is not named | Not begun. It would be a feature. |
| A batch in an early Zstandard format holds its partition | [Tried and failed](../bugs/early-zstandard-holds-a-partition.md) earlier. No new attempt. |
| Patched Kafka elects a copy with a damaged leader epoch | [Fixed in part](../bugs/damaged-leader-epoch-wins-the-election.md) earlier. No new attempt: electing a shorter copy could lose events. |
| With a slow broker out of sync, the failure of a second stalls | Not a bug. Going on would acknowledge events on one disk. The waits of 54 and 73 s are still not traced. |
| librdkafka 2.16 crashes while partitions have no leader | Not begun. The fault is in that library. |
| A new epoch fails if it begins with a record like a recent one | [Impossible](../what-cannot-be-told-apart.md#a-new-epoch-that-begins-with-a-known-record). It now has an expected failure. |
| An HTTP reader skips records after foreign records and a power cut of Kafka | [Fixed](../bugs/http-reader-skips-moved-records.md). |
| librdkafka's consumers with a rack rebalance when a node fails | Not begun. An independent test, by a model, showed it. |
| A consumer on a slow link is cut off in the middle of a response | [Fixed](../bugs/slow-consumer-is-cut-off.md). |

## The unexplained stalls

Two runs of [the release check](../runs/release-check.md) were repeated once each, before the fixes above, at load averages of 30 to 50.
They had failed at 300 to 480, and a seed does not fix the timing, so a pass proves little.

| stall | what is known |
| --- | --- |
| A librdkafka producer kept dialling removed nodes | [Doubtful metadata](../bugs/doubtful-metadata-strands-clients.md) did just that to aiokafka, and is fixed. `groups-zones-resize` passed with its seed, 7374. |
| A Java producer had no metadata for 60 s | The cause is unknown. `groups-disks` passed with its seed, 7375. |
| Consumers were not served after a split | A [zone that kept its clients](../bugs/split-off-zone-keeps-its-clients.md), or doubtful metadata, would fit. Neither is shown to be the cause, and `timers-zones` was not repeated. |
| franz-go got no results for four minutes | Nothing new. |
| Kafka had two of three brokers when topics were created | The ledger rightly refuses to make too few copies. Why the third was missing is not traced. |
| Stock producers stopped after faults of brokers | Nothing new. They talk only to Kafka, and the check [fails on such a producer](../bugs/a-check-passes-with-idle-clients.md). |
