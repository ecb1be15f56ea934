# Journal

Each entry records one design decision: the problem, the options with their numbers and commits, the choice, and the
wrong guesses. It describes the code at those commits, perhaps in [older words](#older-words).

- **Start with** [why-this-design](why-this-design.md).
- **Fixed bugs** have [an index of their own](bugs/README.md).
- **Logs of benchmarks and fault runs** are [at the end](#runs). [The manual](../docs/reference/benchmarks.md) has the current figures.

## The design

- [why-this-design](why-this-design.md): agree on the order first, fetch rows ahead, and stand on Kafka.
- [hub](hub.md): the scheduler as it was built, what it measures, what deleting the planner showed, and what it lacks.
- [hub-design](hub-design.md): the rules and interfaces of the next data path, in which private events run in their lane and the rest on a hub.
- [between-jobs](between-jobs.md): what a key costs on its way through lanes, owners and the hub, the forms that made that cheaper, and what did not help.
- [results](results.md): storing results compact, what a receipt sums, and compressing nothing twice.
- [where-the-time-goes](where-the-time-goes.md): each stage on 24 machines, beside the limit, and what the machines waited for.
- [schedulers](schedulers.md): Calvin's ordered locks against conflict groups, which replaced them.
- [making-room](making-room.md): the engine by role, and the lines, terms and circles of files before and after.
- [crates](crates.md): how the node crate was split, so that imports point one way.
- [sql-in-the-engine](sql-in-the-engine.md): where a ledger keeps its SQL, how commands find it, and what an event costs beside Rust.
- [sql-steps](sql-steps.md): flat steps in place of trees, which halved the serial work of a SQL event.
- [sql-deploy](sql-deploy.md): how a running ledger gets a version that no binary holds.
- [sql-evaluator](sql-evaluator.md): one interpreter declares and applies SQL events, and what PostgreSQL does that no evaluator can copy.
- [ledger-format](ledger-format.md): one version covers all that a ledger stores, and ledgers of earlier releases are opened in CI.
- [starting-over-is-a-restore](starting-over-is-a-restore.md): a new ledger continues a checkpoint or loads bare tables, and the user names which.
- [deleting-version-0.1](deleting-version-0.1.md): what reading an unreleased version cost, and where it hid.
- [weakened-promises](weakened-promises.md): the exceptions, contradictions and dropped promises of 0.2.0, and what came of each.
- What came of each lead without a script: [backups](leads/backups.md), [clients](leads/clients.md), [values](leads/values.md), [deploys](leads/deploys.md) and [loosened checks](leads/checks.md).
- [not-promised](not-promised.md): every entry of "What is not promised": which were fixed, which take malice, and which cannot be fixed.

## Running epochs fast

- [the-short-cut](the-short-cut.md): rows go from executor to executor, so that epochs lend ahead.
- [frames](frames.md): rows stay in their stored form while events are applied, and a table may skip reading each back. It ends decoded rows.
- [decoded-rows](decoded-rows.md): the next epoch waits only while events are applied, with no rerun and no change to applications. It ends tracks.
- [planning-and-pacing](planning-and-pacing.md): forwarding with expiry and relays, packing, full epochs, and why a batch names its planning rules.
- [pacing-and-lanes](pacing-and-lanes.md): when to begin an epoch, and which brokers hold what.
- [fast-paths](fast-paths.md): which special paths pay their rent, why the planner stays, and how lanes share an epoch.
- [a-million-a-second](a-million-a-second.md): a small ledger gets more executors and ranges of slots, and keys travel with their events.
- [even-epochs](even-epochs.md): why the embedded ledger answered later, what limits its top rate, and what other loads cost.
- [strands](strands.md): an executor's groups ran on several cores, until a shard got several executors.
- [passes](passes.md): events with scopes on several threads doubled TPC-C, on a branch that is not merged.
- [tracks](tracks.md): a large conflict group runs on several cores, and what could be split off its longest chain.
- [commuting-credits](commuting-credits.md): splitting the largest group by letting credits commute; tried, and not kept.
- [overlapping-the-fsync](overlapping-the-fsync.md): planning an epoch before it is durable; dropped, brought back, and deleted.
- [oversized-epochs](oversized-epochs.md): a few large reads killed the cluster for good; executors now run in slices.
- [spillable](spillable.md): one type checks spilled bytes, and messages' encodings are derived.
- [starvation](starvation.md): events waited behind abandoned reads, and a long source queue behind a short one.
- [fresh-memory](fresh-memory.md): the stalls that we blamed on the VMs were page faults.
- [fixed-costs](fixed-costs.md): wake-ups, idle log servers, and why posted events stopped scaling with most cores idle.
- [our-share-of-the-latency](our-share-of-the-latency.md): each wait on an event's path, what shortening it gained, and stalls with no fault.

## The network between nodes

- [mesh](mesh.md): the engine's thread only queues, and a task writes.
- [unsequenced-batches](unsequenced-batches.md): producers without idempotence are refused where a copy would do harm.
- [proxy](proxy.md): clients with default settings leave a silent node, as a process beside them moves their connections.
- [copies-and-hedges](copies-and-hedges.md): small data goes to every replica, and large data to one, with an offer.
- [fan-out](fan-out.md): relays, and the busiest node's messages in an epoch, up to 1,000 nodes.
- [security](security.md): TLS, SASL and tokens, and what fuzzing found.
- [renewing-certificates](renewing-certificates.md): a thread compares the files twice a second, and a bad renewal keeps the old value.

## Features for applications

- [application-api](application-api.md): serde types outside, and bytes inside.
- [key-order](key-order.md): keys declared from a `HashMap` reached each other's rows; they are now sorted, and found by value.
- [column-types](column-types.md): decimals, times, UUIDs, bytes, lists and structs, and their forms in files.
- [once-per-id](once-per-id.md): a resent event paid twice; an expiring table of outcomes, and what a repeat is told.
- [finding-the-first-outcome](finding-the-first-outcome.md): retries that no longer parse, or differ in nested members that are ignored.
- [stopping-ledger-time](stopping-ledger-time.md): how the time by which rows expire notices an outage, also in an idle ledger.
- [reused-ids](reused-ids.md): an id that came again with other values answered `applied`; comparing values so that no honest retry fails.
- [expiry](expiry.md): the ledger keeps its own time, and each row its deadline.
- [one-rule-for-clocks](one-rule-for-clocks.md): a node counts on by its uptime, an operator confirms corrections, and what a reboot hides.
- [timers](timers.md): a timer is a row, and every batch carries the time that the log servers agree on.
- [ordered-tables](ordered-tables.md): keys that sort, and pages that owners answer.
- [scopes](scopes.md): appends, scans and keys found in rows, by one mechanism with rounds and scouts.
- [scopes-on-the-hub](scopes-on-the-hub.md): what is serial in an epoch with scopes, and appends that stay in their lane.
- [indexes](indexes.md): entries that the API writes, and building one between two configurations.
- [outputs](outputs.md): emitted records and changes are merged in lane order, after the receipts.
- [expiries-in-the-feed](expiries-in-the-feed.md): the shard that publishes a row's changes also keeps its deadline.
- [postgresql-sink](postgresql-sink.md): a command of the application's binary, which reads over HTTP and commits whole epochs.
- [sink-as-a-replica](sink-as-a-replica.md): the sink bypasses or refuses foreign keys, reloads beside queries, and reports its lag.
- [sink-checks-its-copy](sink-checks-its-copy.md): the sink reads doubtful writes back, asks the nodes how far the ledger is, and notices another past.
- [refusing-known-losses](refusing-known-losses.md): `init` refuses unpatched brokers, and `layout apply` keeps change feeds.
- [schemas](schemas.md): Avro and Protobuf without a value tree, and a registry that no replay needs.
- [tpcc](tpcc.md): why the standard mix runs on one thread, and what makes its events run again.
- [tallyway-event-cost](tallyway-event-cost.md): what one event costs to declare and to apply.

## HTTP

- [posted-events](posted-events.md): requests go straight to a sequencer, and a lane remembers their keys; how one wrong clock blocked every client, and two bodies shared a hash.
- [admission](admission.md): overload waits unread behind a window that counts epochs, and even a refusal has a price.
- [fairness](fairness.md): flows take turns, and a flooded lane keeps its pipeline short while a light client is there.
- [hedging-clients](hedging-clients.md): when and where clients send a second copy, and how its effect is checked.
- [silent-nodes](silent-nodes.md): how the HTTP clients get round a dead zone.
- [forged-tickets](forged-tickets.md): a producer could make an HTTP client get another event's result.
- [http-edges-review](http-edges-review.md): what an independent review of HTTP, the order log and the commands found, and what it left.

## Native topics

- [native-topics-in-the-lanes](native-topics-in-the-lanes.md): how producers' batches are ordered, acknowledged and kept, and how retries once filled a slow lane.
- [kafka-server](kafka-server.md): the server's side of Kafka's protocol, and why only a new librdkafka sees several brokers in a node.
- [producer-sequences](producer-sequences.md): which of a producer's batches count, and how librdkafka's two bugs are prevented.
- [consumer-groups-in-lane-0](consumer-groups-in-lane-0.md): why groups' offsets are lane state, and how commits are fenced.
- [topic-segments](topic-segments.md): a week of records in the checkpoint store, found without listing.
- [native-failover](native-failover.md): which nodes metadata names, and how long stock clients wait when a zone falls silent.
- [native-latency](native-latency.md): where a produced event's time goes, and loads that we had not tuned to.
- [native-tail](native-tail.md): cutting bursts into even epochs, a consumer that starved partitions, and what made a cluster answer later.
- [native-topics-on-separate-machines](native-topics-on-separate-machines.md): whether the slow seconds on one machine are the ledger's own.

## An outside Kafka

- [kafka-client](kafka-client.md): a thin client of our own that works in whole batches.
- [exactly-once-results](exactly-once-results.md): the broker's duplicate check as a conditional append.
- [unsynced-results](unsynced-results.md): fsyncing results every 5,000 records, and the tails that keep as many.
- [foreign-results](foreign-results.md): a steady foreign writer lost results silently; counting by seals and marks, and holding a partition.
- [own-topics](own-topics.md): the user's topic names, headers and dead letters, claims without labels, and managed services.
- [kafkas-two-legs](kafkas-two-legs.md): the cost of fsynced sources, broker triples, quick fencing, and a minute's silence after a power cut.
- [stock-producers](stock-producers.md): why librdkafka's events were slow, and which broker leads what.
- [naming-a-slow-broker](naming-a-slow-broker.md): three nodes time requests that write nothing, and two must agree.
- [slow-brokers](slow-brokers.md): a slow broker is held out of sync by Kafka's throttles, and fed one fetch at a time; a reassignment lost. `kafka lost-disk` keeps Kafka from electing an empty broker.
- [deleting-sidelining](deleting-sidelining.md): the nodes only name a slow broker, and an operator stops it.
- [source-retention](source-retention.md): old timestamps lost events unread, and so did power cuts; the ledger now trims its own sources.
- [source-gaps](source-gaps.md): a gap in a source skipped events; holding at it, and telling it from the gaps before the start.
- [odd-batches](odd-batches.md): one odd batch stopped the ledger; reading as Java does, holding a partition, and skipping exactly.
- [batches-that-expand](batches-that-expand.md): reading a source batch of any size in bounded memory.
- [lost-topics](lost-topics.md): a deleted topic ended the ledger, and its cure dropped acknowledged events.
- [where-a-ledger-starts](where-a-ledger-starts.md): the documented cure applied events twice.
- [kafka-edges-review](kafka-edges-review.md): what an independent review of the Kafka and file edges found, and what it left.

## The order log

- [kafka-or-raft-order-log](kafka-or-raft-order-log.md): the two order logs, timed in turn on the same machines.
- [order-log-restarts](order-log-restarts.md): a new Raft id at every start, so that no old disk ever votes.
- [order-log-proofs](order-log-proofs.md): a disk that is proven whole keeps its Raft id, so that restarts need no person.
- [witnesses](witnesses.md): a majority of restored log disks went unnoticed; timelines, and checking a lane that resumes.
- [dropping-a-dead-voter](dropping-a-dead-voter.md): a power cut of one log server while another's zone is down.
- [order-log-elections](order-log-elections.md): failover from our own heartbeats, and how overload still caused elections.
- [changing-log-servers](changing-log-servers.md): what ready means, finding servers that have all been replaced, and going on without one.
- [order-log-store](order-log-store.md): raft-log's traps, and one fsync for each lane.
- [log-servers-fixed-costs](log-servers-fixed-costs.md): one writer of receipts, fewer threads, one fsync for all lanes, fewer lanes, and one epoch for a burst.
- [raft-libraries](raft-libraries.md): two bugs of the pinned Raft libraries, and a verdict on each of their later fixes.
- [embedded-order-log](embedded-order-log.md): telling a torn write from damage.

## Checkpoints and backups

- [checkpoint-completion](checkpoint-completion.md): the manifest, and not the log, marks a checkpoint complete.
- [archive-layers](archive-layers.md): layers that refer to nothing, and collection without locks.
- [archive-listings](archive-listings.md): many shards swamped the S3 server by listing each other's parts.
- [one-node-watches-the-store](one-node-watches-the-store.md): requests grew as the square of the nodes; a lookout, and a cache of depositions.
- [store-outages](store-outages.md): checkpoints that wait on the nodes' disks.
- [paced-checkpoints](paced-checkpoints.md): spreading a checkpoint's work and lowering its priority, and why both were deleted.
- [saving-rows](saving-rows.md): only the uploader sorts, why files stay sorted, a quicker compression, and what is known of a backup's cost.
- [fewer-bytes](fewer-bytes.md): compressing by columns, and merging and compacting later.
- [interrupted-exports](interrupted-exports.md): a killed export destroyed the one before it, and what else a kill left behind.
- [reading-input](reading-input.md): which files, bodies and stores are taken, and which are refused.
- [one-heir](one-heir.md): only a ledger's first backup takes over unaided, and what no lease or token can detect.
- [cold-starts](cold-starts.md): why a ledger that was down for a minute waits for its backup.
- [where-a-successor-begins](where-a-successor-begins.md): it skips only what Kafka was seen to hold, and why the marks will not do.
- [every-moment](every-moment.md): restoring the moments after a hotfix or accepted changes, and before an added index.
- [backup](backup.md): whole epochs in chunks, restores by the usual recovery, and an archive on demand.
- [console-panels](console-panels.md): where the console gets the lag of groups, and the counts of outputs and timers.
- [another-region](another-region.md): a fence that records the end, a lease without agreeing clocks, and lost events without a replay.

## A node's tables and memory

- [write-back-rows](write-back-rows.md): changed rows wait for a checkpoint in generations.
- [resident-tables](resident-tables.md): tables that fit in memory change in place, and threads share the owner's work.
- [rows-in-memory](rows-in-memory.md): handles as hints, resident rows inline, prefetches back to back, and ordered tables in memory.
- [images](images.md): resident tables leave RocksDB, and restart from a local image.
- [overlays](overlays.md): one RocksDB key for a slot of a resident table, and less merging of what only grows.
- [inserted-tables](inserted-tables.md): saved filters, files that are written once, and what still grows with age.
- [row-sums](row-sums.md): replicas compare the rows in a checkpoint's files with their own, without a second sort.
- [cheaper-saving](cheaper-saving.md): bit planes, fewer images and larger checkpoints, and what a billion entries cost.
- [row-files](row-files.md): tables that are mostly inserted into append their rows, and RocksDB merges only an index.
- [read-cache](read-cache.md): a cache of whole slots, and a filter for the rest.
- [store-ingestion](store-ingestion.md): the store changes by whole files, and a label moves last.
- [lost-manifest-tails](lost-manifest-tails.md): a damaged RocksDB opened as empty tables, and passed our check.
- [label-and-seal](label-and-seal.md): RocksDB lists the labels that describe it, so that an old one is refused.
- [large-tables](large-tables.md): making and storing billions of rows, and running beside them.
- [the-receivers-room](the-receivers-room.md): the hub and the owners bound the sum of all lanes' epochs, and no payload changes.
- [open-files-and-room](open-files-and-room.md): files that follow the size and not the age, and restores that look at the disk.
- [memory-bound](memory-bound.md): one setting bounds a node, and the cache pays for it.

## Deploys, resizes and failures

- [idle-builds](idle-builds.md): comparing a new build on samples, and why no check notices every change.
- [named-build](named-build.md): the order log names the one executable that answers, so that no deploy changes an answer.
- [rolling-upgrades](rolling-upgrades.md): a release rolls out and back as one more build, and one number covers all formats.
- [safe-versions](safe-versions.md): a new column took a stream down; old row types, kept events, and finding out that a build wraps.
- [eras](eras.md): layouts and versions change by the same jump as recovery.
- [changing-lanes](changing-lanes.md): the number of lanes follows the shards, and partitions are dealt by load.
- [poison-events](poison-events.md): naming an event that hangs or crashes the application, and proving that it may be rejected.
- [zones](zones.md): who knows the zones, and steps that each bear the loss of one.
- [waits-when-a-zone-dies](waits-when-a-zone-dies.md): where the wait goes when a zone dies or returns, and why nodes looped through state syncs.
- [an-epochs-messages](an-epochs-messages.md): fewer threads for the mesh, returns that ride along, and longer epochs on many shards.
- [congestion-collapse](congestion-collapse.md): five ways in which a slow order log got more to carry, and three copies of a batch in place of five.
- [partial-failures](partial-failures.md): waits timed on a simulated clock, hedged appends, quicker reconfigurations, and what an epoch costs.
- [planned-changes](planned-changes.md): a resize or an activation takes 20 requests in a row, and not 80, on the same one recovery path.
- [zones-on-separate-machines](zones-on-separate-machines.md): lost zones at 600,000 events/s, an outage of the store, and the top rate.
- [restarts-at-400-gb](restarts-at-400-gb.md): restores that list no parts, filters kept as built, the first finished resize, and 128 nodes.
- [warming-before-replay](warming-before-replay.md): a restart waits for its cache before it replays.
- [waking-node](waking-node.md): what a node that wakes from a pause asks of the brokers, and why one that woke alone stalled.
- [returning-node](returning-node.md): a node that returns stays out until it is fast.

## Curing kinds of bug

- [backup-as-a-witness](backup-as-a-witness.md): a backup acts only on positive evidence.
- [deriving-layouts](deriving-layouts.md): one derivation of a layout.
- [leaping-offsets](leaping-offsets.md): never using an offset again.
- [ledger-settings](ledger-settings.md): the ledger owns its settings.
- [limits-of-the-order-log](limits-of-the-order-log.md): which losses and stalls of the order log cannot be fixed.
- [naming-histories](naming-histories.md): naming histories, so that no reader skips a record.
- [one-memory-budget](one-memory-budget.md): keeping oversized batches within the memory budget.
- [rules-of-a-batch](rules-of-a-batch.md): fixing how events are read, without changing an answer.
- [running-time](running-time.md): ageing records by running time.
- [one-home-for-a-pair](one-home-for-a-pair.md): a pair of voters obeys only one copy of the checkpoint store.
- [second-copies](second-copies.md): stores and backups keep a second copy of every decision.
- [stalls-and-idempotent-producers](stalls-and-idempotent-producers.md): idempotent producers during a stall.
- [what-cannot-be-told-apart](what-cannot-be-told-apart.md): wrong answers whose two cases cannot be told apart.

## Tools for operators

- [observing-cheaply](observing-cheaply.md): hot keys, rejections and lag without a cost for every event.
- [estimating-the-p99](estimating-the-p99.md): how `doctor` measures a deployment, and how good its estimate was.
- [local-processes](local-processes.md): how `local up` knows its own processes.
- [packaging-a-release](packaging-a-release.md): what `ledgerline new` depends on, the wheel's tag, and checking both quickly.
- [rewriting-the-manual](rewriting-the-manual.md): where each kind of text went, and how the site links to source files.

## Testing

- [simulation](simulation.md): the engine in a simulated world, and the bugs that this found.
- [simulating-real-nodes](simulating-real-nodes.md): the unchanged runtime under a seed, by standing in for the C library.
- [liveness-modes](liveness-modes.md): both simulators heal only what guarantee 7 asks for, and require progress.
- [planted-switches](planted-switches.md): planted bugs became switches that one build runs, and what a run of all of them found.
- [fewer-judges](fewer-judges.md): a new feature is taught to two serial models, and simulated real nodes get small limits.
- [chaos](chaos.md): real processes under faults, checked from outside.
- [chaos-as-operator](chaos-as-operator.md): following the probes and the runbooks under load, and one stage for two judges.
- [whose-repeat](whose-repeat.md): how the independent check tells a producer's repeat from the ledger's.
- [checking-backups-and-schemas](checking-backups-and-schemas.md): two ledgers judged as one serial run, a drill that passed for a failover, and a lease that ended too easily.
- [following-the-docs](following-the-docs.md): what following every runbook word for word found.
- [reviewing-changed-tests](reviewing-changed-tests.md): which fault tests lost strictness as the system changed, mostly in their harnesses, and how it was restored.
- [reviewing-the-fixes](reviewing-the-fixes.md): a fresh review of the fixes of bugs.
- [reviewing-the-last-fixes](reviewing-the-last-fixes.md): a second review, of the later fixes.
- [failures-under-load](failures-under-load.md): three tests that failed now and then, and their causes.
- [syncing-s3](syncing-s3.md): an S3 server for trials that keeps what it acknowledged through a power cut.
- [prebuilt-rocksdb](prebuilt-rocksdb.md): a prebuilt RocksDB for the checks, a fast check, and test binaries side by side.
- [scheduling-the-check](scheduling-the-check.md): where the check's time goes, single tests scheduled by weight, and what is compiled only once.
- [isolating-the-tests](isolating-the-tests.md): cores, namespaces and a deadline for each test, and one rig for signals.

## Measuring

- [serial-model-speed](serial-model-speed.md): a serial model that keeps up with the ledger.
- [load-batching](load-batching.md): the load goes to Kafka every 10 ms, compressed.
- [busy-hosts](busy-hosts.md): measuring on VMs that lose time to their hosts, and sending brokers fewer requests.
- [one-machine-tuning](one-machine-tuning.md): brokers and nodes that share one disk.
- [one-shared-disk](one-shared-disk.md): what made the order log's fsyncs wait, and pacing the disk.
- [quorum-log-on-one-machine](quorum-log-on-one-machine.md): where a posted event's time goes, and what fsynced sources cost on one disk.
- [cost-of-the-fixes](cost-of-the-fixes.md): what the fixes of bugs cost together, in three comparisons.
- [cost-of-the-seams](cost-of-the-seams.md): posted events before and after the outcome frame, the second digest and the log servers' notes.

## Runs

| Log | Has |
| --- | --- |
| [benchmarks-0.2](runs/benchmarks-0.2.md) | one machine at 0.2, and PostgreSQL and TigerBeetle, with [how those were set up](other-databases.md) |
| [benchmarks-before-0.2](runs/benchmarks-before-0.2.md) | a summary of all earlier figures |
| [benchmarks-new-features](runs/benchmarks-new-features.md) | the first figures for the feed, timers, statements, TPC-C and backups |
| [benchmarks-400-gb](runs/benchmarks-400-gb.md) | 400 GB of tables |
| [benchmarks-scale](runs/benchmarks-scale.md) | 4, 12 and 16 shards |
| [benchmarks-one-home](runs/benchmarks-one-home.md) | one machine |
| [benchmarks-sidelining](runs/benchmarks-sidelining.md) | slow brokers, and ordinary Kafka clients |
| [benchmarks-quorum-log](runs/benchmarks-quorum-log.md) | the order log on Raft |
| [benchmarks-0.1](runs/benchmarks-0.1.md) | the order log in Kafka |
| [earlier-runs](runs/earlier-runs.md) | runs before those |
| [small-measurements](runs/small-measurements.md) | clients' tuning, Kafka's floor, formats and large tables |
| [fault-runs](runs/fault-runs.md) | fault runs, commit by commit |
| [unexplained-failures](runs/unexplained-failures.md) | failures whose cause is unknown |
| [native-topics-check](runs/native-topics-check.md) | the check of native topics |
| [outputs-check](runs/outputs-check.md) | the check of outputs and timers |
| [scopes-check](runs/scopes-check.md) | the check of scopes and indexes |
| [release-check](runs/release-check.md) | the check of version 0.2, where its features meet |
| [new-seeds](runs/new-seeds.md) | new seeds of both simulators, with random sets of flags |
| [planted-bugs](runs/planted-bugs.md) | the planted bugs, run again after the fixes |
- [first-fixes-of-0.2](runs/first-fixes-of-0.2.md): what the first fixes after 0.2.0 cost, and what independent tests found.
- [later-fixes-of-0.2](runs/later-fixes-of-0.2.md): the same for the fixes of memory, hangs and tokens.
- [smaller-fixes-of-0.2](runs/smaller-fixes-of-0.2.md): the same for events with schemas, and for timers.
- [cost-of-the-cures](runs/cost-of-the-cures.md): the main job before and after those cures, in turns.
- [first-timing-of-the-hub](runs/first-timing-of-the-hub.md): the hub, the planner and b4edeaf4 in turns, in one process and on 2 × 2.
- [every-load-on-both-schedulers](runs/every-load-on-both-schedulers.md): the same three on all of `bench`'s loads, the statements example and TPC-C.
- [the-hub-alone](runs/the-hub-alone.md): the hub as the only scheduler and b4edeaf4 in turns, with 40 million wallets.
- [benchmarks-0.3](runs/benchmarks-0.3.md): release 0.3.0 in turns with b4edeaf4, and with the first baseline.
- [proof-on-separate-machines](runs/proof-on-separate-machines.md): four trials of faults at 600,000/s in three zones, which all failed, and eight shards against one.
- [checks-of-the-cures](runs/checks-of-the-cures.md): what independent tests of the cures for files, clocks and starting over found.
- [last-check-of-the-fixes](runs/last-check-of-the-fixes.md): the release check, new seeds and the cost of all those fixes.
- [last-check-0.3](runs/last-check-0.3.md): independent tests of 0.3.0, the scripts of earlier bugs, and a verdict for each old lead.
- [first-fixes-of-0.3](runs/first-fixes-of-0.3.md): what the first fixes after 0.3.0 cost, what independent tests found, and what is open.
- [older-promises](runs/older-promises.md) and [promises-0.2.tsv](runs/promises-0.2.tsv): two earlier lists of promises, with their verdicts.

## Older words

| in older entries | now |
| --- | --- |
| archive, `[store]` | checkpoint store, `[checkpoints]` |
| store | state store |
| home; author | sequencer; its leading replica |
| era; a change, `--changes` | configuration; a reconfiguration, `--reconfigure` |
| jump | state sync |
| strand | a further executor on the same shard, which replaced it |
| data; guess; the short cut | payload; speculation; row forwarding |
| planner; executor; row forwarding; relay | gone: the [hub](hub.md) replaced them |
| desk; errand | gateway; dispatch |
| tidying; holding | compaction and garbage collection; backpressure |

"Version 0.1" in those entries is commit `1909e44`. It was never released, and [nothing reads its formats](deleting-version-0.1.md) any more.
