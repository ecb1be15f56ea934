# A deleted topic, and a copy that lacked acknowledged events

**The problem.** Deleting any topic, even an empty `refunds.posted`, stopped every node for good. The only way on was "Starting over", which exported the last
checkpoint and threw the order log away. In one reproduction 14,260 posted events had a 200, and the export had 8,610.

**How it got past the tests.** They asserted it: one was named `a_deleted_topic_stops_a_running_node_and_a_starting_one`. The test of "Starting over" sent all
its events through a source, where the new ledger finds them again, and none over HTTP. The loss was listed under "What is not promised", which made it look decided.

## Going on with a new topic

A lost topic is now only held. Its results leave memory with each checkpoint, as those of a held partition do. There were two ways to record the operator's decision.

| option | what it needs |
| --- | --- |
| A `Decision` in each lane, like `skip-input`'s | Topic ids that differ by lane and change while a replica runs. So every source position, chunk, mark and sibling's hint needs a generation, and every reader of the identity must read the order log's tail too. |
| A reconfiguration, whose boundary lane 0 records | New ids in the next identity, and a checkpoint that forgets the old offsets. Every replica restarts from that, so nothing in memory ever knows two topics. |

We chose the second (f8489a2), without building the first. It pauses the ledger for as long as a state sync takes. Four things outlast a state sync, and each needed care:

- **Batches** that other lanes cut before the boundary run after it. Their events count, but their positions and decisions do not.
- **Saved marks and trimming notes** carry the configuration since which their topic exists.
- **A node's count of released results** goes back when a topic is lost, so that the checkpoint store keeps what it still has.
- **A write under way.** Kafka fetches by topic id but produces by name, so a batch can land in a topic that was recreated a moment ago. The publisher would count on from
  its seal, and silently leave out everything before. The command deletes such batches, and the partition's results begin behind them.

A new results topic gets everything that the checkpoint store keeps, and not only what was never published, as nobody knows how far consumers had read.
A recreated source keeps its number of partitions, since adding some would part a key's later events from its earlier ones.
It does get more replicas: the first version refused a topic that had one, which is what auto-creation makes by default.

## Copying a stopped ledger

`snapshot export` and `init --from-store` now ask the nodes for a checkpoint, and if none runs, they run one replica of each shard themselves, with no input. The
alternative was a last configuration that takes no events. That would suit tables of any size, but it cannot be undone, and it needs nodes that can start.
Each replica gets a share of half the machine's memory, but at least the 512 MiB below which a node refuses to start. Reading the two changes side by side showed that without
that floor, a 16 GiB machine could not have replayed more than 16 shards.
A copy without the replay needs `--accept-missing-events`. The embedded ledger takes the same path.

**A wrong guess.** We thought that a missing topic would hold nothing once nodes stayed up. But its results counted toward two bounds that all streams share: the
publisher's backlog, which stops the sources, and `posted_backlog_events`, which turns requests away.

**What catches its kind.** `tools/cli/tests/cluster/lost_topics.rs` runs the command that `status` prints, and the commands that it finds in the text of "Starting over", with
posted events, and with Kafka dead. `crates/engine/tests/replaced_topics.rs` has the late batch.

**The replay beside other features.** A script that is not in the tree posted with keys to four real nodes and three log servers, without Kafka, for about nine minutes in all. In random
order it exported with every node killed, killed an export and repeated it, ran two at once, started the nodes during one, restarted every log server first, resized, and ran
`order-log recover --without`. Every export held at least as many events as were acknowledged before it, and nothing halted. In two of its three runs, each answer was compared with a serial model. One of those had
epochs large enough to be flushed, so that eight times a node discarded its state store. Its only find was [what a killed replay leaves behind](interrupted-exports.md).
