# The promises that 0.2.0 weakened

A model compared the documents of 1421f433 with the requirements, with each other, and with
[an older list of promises](runs/older-promises.md). It found 14 exceptions to the requirements, 21
contradictions, and 33 promises that were weakened or dropped. This is what came of each.

*Kept* means that the system was changed and keeps the promise. *Stays* means that we know no fix, for the reason
given. That is reasoning unless it links to an attempt. *Open* means that a fix may exist, and nobody has tried it.

## Exceptions to the requirements

| exception | what came of it |
| --- | --- |
| Restored log disks go unnoticed without a witness. | Stays: [two runs leave the same bytes](limits-of-the-order-log.md). |
| The checkpoint store has no second copy. | Kept for one lost [document, or file of results or keys](second-copies.md). A lost store needs a backup, which cannot have the last moments unless every answer waits for it. |
| The application must be deterministic. | Stays: [code may differ only on its thousandth run](not-promised.md). |
| A poison event stalls the ledger. | Stays. A time limit would make an outcome depend on a machine's speed, and replicas would disagree. A guessed row no longer makes an event poison. |
| An outside Kafka must be patched. | Stays: the event [vanishes before any node reads it](bugs/kafka-loses-acknowledged-records.md). The patch now covers librdkafka's losses too. |
| Nobody may delete unread events. | Stays. Their bytes are gone, and the partition is held. |
| What an operator waives | Stays. `allow_event_loss_on_power_cut` no longer repeats events, but for one case among the known issues. |
| A resent event without a key or id runs twice. | Stays: two equal events can both be meant. |
| A failover loses the backup's lag, and needs a lease. | A suspended machine no longer outlives its lease, and an old region that can read the backup stops. The rest stays: one that is cut off cannot tell a failover from a dead follower. |
| Adding lanes might lose events. | [Kept](bugs/rival-founders-overwrite-a-lane.md). |
| There is no bound on time. | Stays while a fault lasts. The stalls that we could not explain are known issues. |
| A rollback or lost keys need an operator. | Kept, for the rollback and for [lost keys](bugs/lost-keys-halt-the-ledger.md), unless both copies of two files are lost. |
| Some old ledgers do not open. | Kept for `bank` and `orders`. Open for the prototype without log servers, whose order log was in Kafka. |
| Records do not outlast their retention, and `acks=0` loses a batch. | The first stays, as one dead consumer would fill the store. Such a batch now waits 5 minutes for the registry. Its producer cannot be told to retry, and memory is bounded. |

## Contradictions

| subject | what came of it |
| --- | --- |
| Resuming unaided | The rollback and lost keys are fixed. Open: an embedded ledger with a corrupt `store/` waits for a person. |
| Availability | The guarantees list what else makes events wait. |
| Adding lanes; stored data | Fixed, as above. |
| Restoring any moment | The guide says at its top that there are exceptions. Both moments are open. |
| Whether a restore writes; waiting for the follower | The guide names the takeover and the lease. Without those, two ledgers could answer. |
| A slow Kafka and HTTP | Only events from source topics wait, and the runbook says so. |
| What rejects an event | See [the leads about values](leads/values.md). A registry's denial [stays](what-cannot-be-told-apart.md). The limit of 64 new ids in a batch [rejects nothing now](bugs/many-schemas-reject-events.md). |
| The registry at a restart | A replay needs none. The guide says when an id counts as new. |
| Whether a result can change | The guarantees name `results accept-changes` and the failover. |
| What the runbooks' states can lose | They name the checkpoint store too. |
| A disagreeing build | One that has disagreed is refused everywhere. One that had nothing to be compared on stays unnoticed, since a hotfix looks the same. |
| A cancelled timer; a kill and SIGTERM; the console's page; trimming sources; the id's limit; Kafka's versions | The pages now agree. |
| The error for a large response | Open. A batch whose results never fit gets 504 at every retry, and runs once. |
| Web pages | [Fixed](bugs/web-pages-under-names-without-a-dot.md), short of `allow_insecure_network`. |

## Weakened

| promise | what came of it |
| --- | --- |
| A lane resumes once its servers run. A Kafka outage delays no posted event. An export needs no Kafka. | All three stay weaker after the log servers lose power together: [a witness that is away may be the only one](limits-of-the-order-log.md). |
| Events survive on any brokers. Transactions are read rightly from any version. | Both stay weaker, as the faults are inside Kafka. The 16 s until the alert are stated again. |
| A dead broker stalls its partitions for a second. | Stays at 3 s, which Kafka's controller takes. See [why the nodes no longer move leaders](deleting-sidelining.md). |
| Every node refuses unsafe topic settings. | Stays an alert. A refusal would let one changed topic keep all streams down. |
| Odd batches run as Java reads them. | Stays: [the old decoders are unsafe](bugs/early-zstandard-holds-a-partition.md), and the others would break the bound on memory. The partition is held, and nothing is lost. |
| Adding lanes loses nothing. | Kept. |
| One wrong clock fires no timer early. | [Kept](bugs/a-slow-clock-of-two-sets-timers-early.md). Refusals after a clock was far ahead are a known issue. |
| A read after `expired` tells the outcome. | Stays weaker for a request without a time, whose late copy is the same as a new request. |
| Any node restores itself. | Open, while the store is down and for an embedded ledger's corrupt `store/`. |
| Only an event's own size rejects it. A disagreeing build exits alone. Every moment can be restored. A registry that is down rejects nothing. | As above. |
| Old ledgers open whole, stopped or killed. | Kept from 61cd04c on. `checks/old-ledgers` has killed ones. |
| Two ledgers never both answer. | As above, and see [the leads about backups](leads/backups.md). |
| Clients wait under a second for a lost zone. An index is added with no pause. | Open. Both are matters of speed. |

## Dropped

These are stated again, after a look at the code or a test: results that an idle ledger rewrites; a log server's
refusal of another ledger; racing `init`s; an embedded ledger's refusal of a strange folder; no secret in an error and
no panic from the network; that nodes leave brokers alone; an export's folder; librdkafka and confirmed commits on
native topics; the keys of a refused index; a request that a broker lacks; and waived promises in `status`. Pinned
checkpoints are in [the store's own page](../crates/checkpoints/README.md).

These are still not stated, as nobody has checked them on today's code: that `order-log recover --without` is safe to
repeat, that one of two log servers of one name stops, that a consumer far behind does not slow the ledger, that an
event whose keys keep changing finishes, that a refused restore gives the backup's range, and that 128 nodes come back
from a restart.
