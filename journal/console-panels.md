# What the console shows of groups, outputs and timers

The console knew nothing of zones, log servers, consumer groups, outputs, timers or backups. The overview already had the first two and the last. The others needed figures that no node reported, and none of them may cost an event anything.

| figure | choice | what lost |
| --- | --- | --- |
| a group's lag | `GET /v1/groups` reads the committed offsets through the order log, and takes each partition's end from the nodes' statuses. | Putting it into the overview, which must answer while the ledger is stalled. Reporting from the coordinators' memory, which lacks just the groups whose consumers have died. |
| an output's records | Each shard's counts of done epochs, which it keeps for checkpoints anyway. | The native topics' ends, which a ledger with an outside Kafka lacks. |
| pending timers | Those in memory, marked "at least" if the state store may have more, and how overdue the earliest is. | An exact count, which would need a read before each write of a far timer. |

No metric has a group's lag, since each scrape of each node would read every group. Stock Kafka exporters can ask for it.
None of these was timed, as they run only when somebody asks.
