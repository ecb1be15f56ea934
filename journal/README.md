# Journal

Apart from the [bugs](#bugs) at its end, each entry is one decision: the problem, the options with their numbers and commits, the choice, and the wrong
guesses. It describes the code at those commits. [docs/benchmarks.md](../docs/benchmarks.md) has the current figures.

Older entries use the project's first words, which gave way to the field's:

| in older entries | now |
| --- | --- |
| archive, `[store]` | checkpoint store, `[checkpoints]` |
| store | state store |
| home; author | sequencer; its leading replica |
| era; a change, `--changes` | configuration; a reconfiguration, `--reconfigure` |
| jump | state sync |
| strand | a further executor on the same shard, which replaced it |
| data; guess; the short cut | payload; speculation; row forwarding |
| desk; errand | gateway; dispatch |
| tidying; holding | compaction and garbage collection; backpressure |

[runs/](runs) has the logs of benchmarks, with [the quorum order log](runs/benchmarks-quorum-log.md), with [sidelining](runs/benchmarks-sidelining.md), on [one server](runs/benchmarks-one-home.md), at [4, 12 and 16 shards](runs/benchmarks-scale.md) and at [400 GB](runs/benchmarks-400-gb.md), and of [fault runs](runs/fault-runs.md), commit by commit. [A few failures](runs/unexplained-failures.md) are not explained. [Native topics](runs/native-topics-check.md) had a check of their own, as had [outputs and timers](runs/outputs-check.md), and [scopes and indexes](runs/scopes-check.md). [The planted bugs](runs/planted-bugs.md) were run again after the fixes. "Version 0.1" is
commit `1909e44`. It was never released, and [nothing reads its formats](deleting-version-0.1.md) any more.

## The engine

- [why-this-design](why-this-design.md): agree on the order first, fetch rows ahead, and stand on Kafka. Start here.
- [making-room](making-room.md): the engine by role, and the lines, terms and circles of files before and after.
- [ledger-format](ledger-format.md): one version covers all that a ledger stores, and ledgers of earlier releases are opened in CI.
- [named-build](named-build.md): the order log names the one executable that answers, so that no deploy changes an answer.
- [timers](timers.md): a timer is a row, and every batch carries the time that the log servers agree on.
- [schedulers](schedulers.md): Calvin's ordered locks against conflict groups, which replaced them.
- [overlapping-the-fsync](overlapping-the-fsync.md): planning an epoch before it is durable; dropped, brought back, and deleted.
- [the-short-cut](the-short-cut.md): rows go from executor to executor, so that epochs lend ahead.
- [strands](strands.md): an executor's groups ran on several cores, until a shard got several executors.
- [decoded-rows](decoded-rows.md): the next epoch waits only while events are applied, with no rerun and no change to applications. It ends tracks.
- [planning-and-pacing](planning-and-pacing.md): forwarding with expiry and relays, packing, full epochs, and why a batch names its planning rules.
- [even-epochs](even-epochs.md): why the embedded ledger answered later, what limits its top rate, and what other loads cost.
- [tracks](tracks.md): a large conflict group runs on several cores, and what could be split off its longest chain.
- [fast-paths](fast-paths.md): which special paths pay their rent, why the planner stays, and how lanes share an epoch.
- [a-million-a-second](a-million-a-second.md): a small ledger gets more executors and ranges of slots, and keys travel with their events.
- [fresh-memory](fresh-memory.md): the stalls that we blamed on the VMs were page faults.
- [fixed-costs](fixed-costs.md): wake-ups, idle log servers, and why posted events stopped scaling with most cores idle.
- [log-servers-fixed-costs](log-servers-fixed-costs.md): one writer of receipts, fewer threads, and one fsync for all lanes.
- [commuting-credits](commuting-credits.md): splitting the largest group by letting credits commute; tried, and not kept.
- [pacing-and-lanes](pacing-and-lanes.md): when to begin an epoch, and which brokers hold what.
- [starvation](starvation.md): events waited behind abandoned reads, and a long source queue behind a short one.
- [copies-and-hedges](copies-and-hedges.md): small data goes to every replica, and large data to one, with an offer.
- [our-share-of-the-latency](our-share-of-the-latency.md): each wait on an event's path, what shortening it gained, and stalls with no fault.
- [restarts-at-400-gb](restarts-at-400-gb.md): restores that list no parts, filters kept as built, the first finished resize, and 128 nodes.
- [zones-on-separate-machines](zones-on-separate-machines.md): lost zones at 600,000 events/s, an outage of the store, and the top rate.
- [runs/benchmarks-new-features](runs/benchmarks-new-features.md): the first figures for the feed, timers, statements, TPC-C and backups.
- [fan-out](fan-out.md): relays, and the busiest node's messages in an epoch, up to 1,000 nodes.
- [write-back-rows](write-back-rows.md): changed rows wait for a checkpoint in generations.
- [resident-tables](resident-tables.md): tables that fit in memory change in place, and threads share the owner's work.
- [eras](eras.md): layouts and versions change by the same jump as recovery.
- [changing-lanes](changing-lanes.md): the number of lanes follows the shards, and partitions are dealt by load.
- [oversized-epochs](oversized-epochs.md): a few large reads killed the cluster for good; executors now run in slices.
- [spillable](spillable.md): one type checks spilled bytes, and messages' encodings are derived.
- [poison-events](poison-events.md): naming an event that hangs or crashes the application, and proving that it may be rejected.
- [posted-events](posted-events.md): requests go straight to a sequencer, and a lane remembers their keys; how one wrong clock blocked every client, and two bodies shared a hash.
- [admission](admission.md): overload waits unread behind a window that counts epochs, and even a refusal has a price.
- [expiry](expiry.md): the ledger keeps its own time, and each row its deadline.

## Logs and the network

- [kafka-client](kafka-client.md): a thin client of our own that works in whole batches.
- [native-topics-in-the-lanes](native-topics-in-the-lanes.md): how producers' batches are ordered, acknowledged and kept, and how retries once filled a slow lane.
- [native-topics-plan](native-topics-plan.md): how the nodes are to serve their own topics, and the steps that remain.
- [consumer-groups-in-lane-0](consumer-groups-in-lane-0.md): why groups' offsets are lane state, and how commits are fenced.
- [native-failover](native-failover.md): which nodes metadata names, and how long stock clients wait when a zone falls silent.
- [waits-when-a-zone-dies](waits-when-a-zone-dies.md): where the wait goes when a zone dies or returns, and why nodes looped through state syncs.
- [kafka-server](kafka-server.md): the server's side of Kafka's protocol, and why only a new librdkafka sees several brokers in a node.
- [producer-sequences](producer-sequences.md): which of a producer's batches count, and how librdkafka's two bugs are prevented.
- [topic-segments](topic-segments.md): a week of records in the checkpoint store, found without listing.
- [stock-producers](stock-producers.md): why librdkafka's events were slow, and which broker leads what.
- [kafkas-two-legs](kafkas-two-legs.md): the cost of fsynced sources, broker triples, quick fencing, and a minute's silence after a power cut.
- [unsynced-results](unsynced-results.md): fsyncing results every 5,000 records, and the tails that keep as many.
- [schemas](schemas.md): Avro and Protobuf without a value tree, and a registry that no replay needs.
- [own-topics](own-topics.md): the user's topic names, headers and dead letters, claims without labels, and managed services.
- [naming-a-slow-broker](naming-a-slow-broker.md): three nodes time requests that write nothing, and two must agree.
- [deleting-sidelining](deleting-sidelining.md): the nodes only name a slow broker, and an operator stops it.
- [slow-brokers](slow-brokers.md): a slow broker is held out of sync by Kafka's throttles, and fed one fetch at a time; a reassignment lost. `kafka lost-disk` keeps Kafka from electing an empty broker.
- [source-retention](source-retention.md): old timestamps lost events unread, and so did power cuts; the ledger now trims its own sources.
- [http-edges-review](http-edges-review.md): what an independent review of HTTP, the order log and the commands found, and what it left.
- [kafka-edges-review](kafka-edges-review.md): what an independent review of the Kafka and file edges found, and what it left.
- [exactly-once-results](exactly-once-results.md): the broker's duplicate check as a conditional append.
- [foreign-results](foreign-results.md): a steady foreign writer lost results silently; counting by seals and marks, and holding a partition.
- [forged-tickets](forged-tickets.md): a producer could make an HTTP client get another event's result.
- [batches-that-expand](batches-that-expand.md): reading a source batch of any size in bounded memory.
- [odd-batches](odd-batches.md): one odd batch stopped the ledger; reading as Java does, holding a partition, and skipping exactly.
- [not-promised](not-promised.md): every entry of "What is not promised": which were fixed, which take malice, and which cannot be fixed.
- [source-gaps](source-gaps.md): a gap in a source skipped events; holding at it, and telling it from the gaps before the start.
- [kafka-or-raft-order-log](kafka-or-raft-order-log.md): the two order logs, timed in turn on the same machines.
- [order-log-restarts](order-log-restarts.md): a new Raft id at every start, so that no old disk ever votes.
- [order-log-proofs](order-log-proofs.md): a disk that is proven whole keeps its Raft id, so that restarts need no person.
- [dropping-a-dead-voter](dropping-a-dead-voter.md): a power cut of one log server while another's zone is down.
- [changing-log-servers](changing-log-servers.md): what ready means, finding servers that have all been replaced, and going on without one.
- [witnesses](witnesses.md): a majority of restored log disks went unnoticed; timelines, and checking a lane that resumes.
- [order-log-elections](order-log-elections.md): failover from our own heartbeats, and how overload still caused elections.
- [order-log-store](order-log-store.md): raft-log's traps, and one fsync for each lane.
- [raft-libraries](raft-libraries.md): two bugs of the pinned Raft libraries, and a verdict on each of their later fixes.
- [native-topics-on-separate-machines](native-topics-on-separate-machines.md): whether the slow seconds on one machine are the ledger's own.
- [native-latency](native-latency.md): where a produced event's time goes, and loads that we had not tuned to.
- [bug-a-narrow-window-blocks-a-new-build](bug-a-narrow-window-blocks-a-new-build.md): a deploy that waited for itself.
- [store-outages](store-outages.md): checkpoints that wait on the nodes' disks.
- [silent-nodes](silent-nodes.md): how the HTTP clients get round a dead zone.
- [zones](zones.md): who knows the zones, and steps that each bear the loss of one.
- [embedded-order-log](embedded-order-log.md): telling a torn write from damage.
- [mesh](mesh.md): the engine's thread only queues, and a task writes.

## Storage

- [backup](backup.md): whole epochs in chunks, restores by the usual recovery, and an archive on demand.
- [checking-backups-and-schemas](checking-backups-and-schemas.md): two ledgers judged as one serial run, a drill that passed for a failover, and a lease that ended too easily.
- [another-region](another-region.md): a fence that records the end, a lease without agreeing clocks, and lost events without a replay.
- [one-node-watches-the-store](one-node-watches-the-store.md): requests grew as the square of the nodes; a lookout, and a cache of depositions.
- [checkpoint-completion](checkpoint-completion.md): the manifest, and not the log, marks a checkpoint complete.
- [archive-layers](archive-layers.md): layers that refer to nothing, and collection without locks.
- [archive-listings](archive-listings.md): many shards swamped the S3 server by listing each other's parts.
- [store-ingestion](store-ingestion.md): the store changes by whole files, and a label moves last.
- [lost-manifest-tails](lost-manifest-tails.md): a damaged RocksDB opened as empty tables, and passed our check.
- [paced-checkpoints](paced-checkpoints.md): spreading a checkpoint's work and lowering its priority, and why both were deleted.
- [fewer-bytes](fewer-bytes.md): compressing by columns, and merging and compacting later.
- [ordered-tables](ordered-tables.md): keys that sort, and pages that owners answer.
- [scopes](scopes.md): appends, scans and keys found in rows, by one mechanism with rounds and scouts.
- [tpcc](tpcc.md): why the standard mix runs on one thread, and what makes its events run again.
- [indexes](indexes.md): entries that the API writes, and building one between two configurations.
- [column-types](column-types.md): decimals, times, UUIDs, bytes, lists and structs, and their forms in files.
- [images](images.md): resident tables leave RocksDB, and restart from a local image.
- [overlays](overlays.md): one RocksDB key for a slot of a resident table, and less merging of what only grows.
- [inserted-tables](inserted-tables.md): saved filters, files that are written once, and what still grows with age.
- [read-cache](read-cache.md): a cache of whole slots, and a filter for the rest.
- [warming-before-replay](warming-before-replay.md): a restart waits for its cache before it replays.
- [memory-bound](memory-bound.md): one setting bounds a node, and the cache pays for it.
- [waking-node](waking-node.md): what a node that wakes from a pause asks of the brokers, and why one that woke alone stalled.
- [returning-node](returning-node.md): a node that returns stays out until it is fast.
- [large-tables](large-tables.md): making and storing billions of rows, and running beside them.

## Applications and operating

- [outputs](outputs.md): emitted records and changes are merged in lane order, after the receipts.
- [expiries-in-the-feed](expiries-in-the-feed.md): the shard that publishes a row's changes also keeps its deadline.
- [postgresql-sink](postgresql-sink.md): a command of the application's binary, which reads over HTTP and commits whole epochs.
- [application-api](application-api.md): serde types outside, and bytes inside.
- [tallyway-event-cost](tallyway-event-cost.md): what one event costs to declare and to apply.
- [key-order](key-order.md): keys declared from a `HashMap` reached each other's rows; they are now sorted, and found by value.
- [safe-versions](safe-versions.md): a new column took a stream down; old row types, kept events, and finding out that a build wraps.
- [once-per-id](once-per-id.md): a resent event paid twice; an expiring table of outcomes, and what a repeat is told.
- [renewing-certificates](renewing-certificates.md): a thread compares the files twice a second, and a bad renewal keeps the old value.
- [security](security.md): TLS, SASL and tokens, and what fuzzing found.
- [observing-cheaply](observing-cheaply.md): hot keys, rejections and lag without a cost for every event.
- [interrupted-exports](interrupted-exports.md): a killed export destroyed the one before it, and what else a kill left behind.
- [reading-input](reading-input.md): which files, bodies and stores are taken, and which are refused.
- [where-a-ledger-starts](where-a-ledger-starts.md): the documented cure applied events twice.
- [lost-topics](lost-topics.md): a deleted topic ended the ledger, and its cure dropped acknowledged events.
- [estimating-the-p99](estimating-the-p99.md): how `doctor` measures a deployment, and how good its estimate was.
- [local-processes](local-processes.md): how `local up` knows its own processes.

## Testing and measuring

- [deleting-version-0.1](deleting-version-0.1.md): what reading an unreleased version cost, and where it hid.
- [crates](crates.md): how the node crate was split, so that imports point one way.
- [prebuilt-rocksdb](prebuilt-rocksdb.md): a prebuilt RocksDB for the checks, a fast check, and test binaries side by side.
- [failures-under-load](failures-under-load.md): three tests that failed now and then, and their causes.
- [planted-switches](planted-switches.md): planted bugs became switches that one build runs, and what a run of all of them found.
- [fewer-judges](fewer-judges.md): a new feature is taught to two serial models, and simulated real nodes get small limits.
- [simulating-real-nodes](simulating-real-nodes.md): the unchanged runtime under a seed, by standing in for the C library.
- [simulation](simulation.md): the engine in a simulated world, and the bugs that this found.
- [liveness-modes](liveness-modes.md): both simulators heal only what guarantee 7 asks for, and require progress.
- [syncing-s3](syncing-s3.md): an S3 server for trials that keeps what it acknowledged through a power cut.
- [chaos](chaos.md): real processes under faults, checked from outside.
- [chaos-as-operator](chaos-as-operator.md): following the probes and the runbooks under load, and one stage for two judges.
- [whose-repeat](whose-repeat.md): how the independent check tells a producer's repeat from the ledger's.
- [reviewing-changed-tests](reviewing-changed-tests.md): which fault tests lost strictness as the system changed, mostly in their harnesses, and how it was restored.
- [following-the-docs](following-the-docs.md): what following every runbook word for word found.
- [serial-model-speed](serial-model-speed.md): a serial model that keeps up with the ledger.
- [hedging-clients](hedging-clients.md): when and where clients send a second copy, and how its effect is checked.
- [load-batching](load-batching.md): the load goes to Kafka every 10 ms, compressed.
- [busy-hosts](busy-hosts.md): measuring on VMs that lose time to their hosts, and sending brokers fewer requests.
- [one-machine-tuning](one-machine-tuning.md): brokers and nodes that share one disk.
- [one-shared-disk](one-shared-disk.md): what made the order log's fsyncs wait, and pacing the disk.
- [quorum-log-on-one-machine](quorum-log-on-one-machine.md): where a posted event's time goes, and what fsynced sources cost on one disk.

## Bugs

Each file says how one bug showed, its cause, the fix, what that costs, and the test. Those that are still open are in the README's [known issues](../README.md#known-issues).
[Three comparisons](cost-of-the-fixes.md) measure what the fixes cost together. [A fresh review](reviewing-the-fixes.md) read them again, and [a second](reviewing-the-last-fixes.md) read the last ones.
[Another](cost-of-the-seams.md) times posted events before and after the outcome frame, the second digest and the log servers' notes.

### In Kafka, and in our use of it

- [A release named a sequence that was ahead of its place](bug-a-release-names-a-later-sequence.md)
- [Aborted events ran, and committed ones vanished, on brokers that users bring](bug-aborted-events-ran-on-users-brokers.md)
- [A power cut just after formatting left a broker unable to start](bug-broker-cannot-start-after-formatting.md)
- [One flipped bit, or one old disk, erased a source on all three brokers](bug-damaged-broker-erases-a-source.md)
- [A copy with a damaged leader epoch won the election, and its partition took no more writes](bug-damaged-leader-epoch-wins-the-election.md)
- [A batch in a format of Zstandard from before 1.0 holds its partition](bug-early-zstandard-holds-a-partition.md)
- [One empty broker disk erased a whole source](bug-empty-broker-erases-a-source.md)
- [One empty controller disk brought all of Kafka down](bug-empty-controller-breaks-kafka.md)
- [`init --fix-topics` ended with 0 and left `__transaction_state` unsynced](bug-fix-topics-left-transactions-unsynced.md)
- [One flipped bit in a batch's leader epoch dropped events](bug-flipped-leader-epoch-dropped-events.md)
- [A partition stayed held on a healthy copy, after a batch had run under a damaged leader epoch](bug-high-leader-epoch-held-a-healthy-copy.md)
- [An event ran again, or not at all, after damage to a batch's leader epoch](bug-high-leader-epoch-ran-an-event-twice.md)
- [After starting over, the sources were never trimmed](bug-inherited-sources-never-trimmed.md)
- [Kafka loses acknowledged records with no crash: two bugs in `Partition.makeLeader`](bug-kafka-loses-acknowledged-records.md)
- [Aborted events ran, and committed ones vanished, on the Kafka that we install](bug-kafka-skips-transaction-markers.md)
- [librdkafka reported events as delivered that Kafka never had](bug-librdkafka-loses-its-first-batch.md)
- [`kafka lost-disk` could elect a replica that lacked acknowledged events](bug-lost-disk-elects-a-stale-replica.md)
- [After a whole triple had stopped, mended Kafka left healthy partitions without a leader](bug-mended-partitions-stay-leaderless.md)
- [An event ran again after the sign of its batch's leader epoch had flipped](bug-negative-leader-epoch-ran-an-event-twice.md)
- [A power cut erased results that were over 12 minutes old](bug-power-cut-erased-old-results.md)
- [A writer that raced under the ledger's producer id swallowed a batch of results](bug-racing-writer-swallowed-results.md)
- [A restarted broker said that it led, and refused writes](bug-restarted-broker-refuses-writes.md)
- [`kafka restore` said that no broker was sidelined, and left its records](bug-restore-trusts-a-stale-broker.md)
- [After Kafka was restored from a backup, new events were skipped](bug-restored-kafka-skipped-new-events.md)
- [`results release` reported success, and the same hold came back](bug-results-release-returned-to-its-hold.md)
- [An earlier leader's records came back, and were passed over](bug-resurfaced-records-were-passed-over.md)
- [The consumer settings that we ship skipped results after a power cut](bug-shipped-consumers-jumped-to-the-end.md)
- [A quota ended every node, and a backlog raised a critical alert](bug-legal-answers-end-a-node.md)
- [With no node running, a sideline keeps a healthy broker out of sync](bug-sideline-keeps-a-healthy-broker-out.md)
- [When a peer failed, Kafka elected the sidelined broker](bug-sidelined-broker-is-elected.md)
- [A broker that always took 3 s to answer got no results](bug-slow-broker-gets-no-results.md)
- [A broker that always took 2 s to answer held every transaction](bug-slow-broker-holds-transactions.md)
- [A results partition behind a stuck high watermark waited for ever once its node had restarted](bug-stuck-high-watermark-outlasted-a-restart.md)
- [Events ran twice where a leader epoch began without a landmark](bug-trails-that-differ-ran-events-twice.md)
- [Events ran again after two batches were damaged to claim the same leader epoch](bug-two-damaged-leader-epochs-ran-events-twice.md)
- [One unsafe topic setting kept every restarted node down](bug-unsafe-topic-kept-nodes-down.md)
- [One results partition that could not be written stopped every source of its shard](bug-unwritable-results-stopped-all-sources.md)

### In the order log, and in changes of the layout

- [`layout apply` gave up on one error from S3](bug-apply-gives-up-on-s3-error.md)
- [`layout apply` waited for ever for a node that was removed](bug-apply-waits-for-removed-node.md)
- [A timer with an old file undid a resize](bug-balance-undoes-resize.md)
- [A cancelled resize left half-loaded folders](bug-cancelled-resize-leaves-folders.md)
- [The order log drowned in copies of its own batches](bug-copies-choke-the-order-log.md)
- [Clients saw two histories while the only witness was down](bug-dead-witness-allows-two-histories.md)
- [Old folders passed for whole on the machines that a move had left](bug-moved-log-servers-leave-their-proofs.md)
- [Four faults that native topics were left with](bug-native-topics-leftovers.md)
- [A file that was edited for a resize kept the nodes down](bug-edited-file-keeps-nodes-down.md)
- [A node on an empty disk erased the only proof that the order log had lost answered events](bug-empty-disk-erases-its-deposition.md)
- [A full order log stopped the ledger for good](bug-full-order-log-stays-full.md)
- [A log server that was given up got new lanes](bug-given-up-server-gets-lanes.md)
- [Starting over from a halted ledger gave up events that the order log still held](bug-halted-log-is-not-replayed.md)
- [A balance that raced a cancel ruined the ledger](bug-impossible-layout-approved.md)
- [A lane of five copies committed on two disks](bug-lane-commits-on-two-of-five.md)
- [A replica that lagged kept its lanes](bug-lagging-replica-keeps-its-lanes.md)
- [A lane that was founded twice never resumed](bug-lane-created-twice.md)
- [A new lane waited for its dead founder](bugs/new-lane-waits-for-its-founder.md)
- [A retry sought its stored answer piece by piece](bugs/stored-answer-is-sought-piece-by-piece.md)
- [Slow epochs made every posted request stale](bugs/slow-epochs-make-every-post-stale.md)
- [A lane waited for a node that was running](bug-lane-waits-for-a-running-node.md)
- [Lanes were added on log servers that were being removed](bug-lanes-on-leaving-servers.md)
- [An old file gave new lanes too few copies](bug-lanes-with-few-copies.md)
- [A Kafka that answered late missed another lane's loss](bug-late-kafka-misses-a-lost-batch.md)
- [A log server that the nodes could not reach stalled the ledger](bug-leader-out-of-reach.md)
- [A local cluster that was stopped while it shrank never came back](bug-local-shrink-never-returns.md)
- [A power cut soon after a first start could empty every new log server](bug-new-folders-were-not-synced.md)
- [A newer log disk was overwritten by restored ones](bug-newer-log-disk-overwritten.md)
- [A node without lanes answered clients while the store said that no lane need wait for it](bug-node-without-lanes-ran-unannounced.md)
- [One lane came back old, and the nodes of other shards could not prove it](bug-old-lane-without-a-witness.md)
- [A replay could wait for ever to hear that it had reached its lane's end](bug-replay-misses-the-lanes-end.md)
- [A name that came back at another address stalled the ledger](bug-returning-name-stalls.md)
- [The export of a halted ledger ran an event that had been rejected as poison](bug-salvage-forgets-a-verdict.md)
- [A second cluster's `order-log apply` stalled the first](bug-second-cluster-stalls-first.md)
- [One log server's restart on slow disks made the ledger wait for a dead node](bug-slow-election-waits-for-a-dead-node.md)
- [A second process under a node's name stopped all trimming](bug-twin-stops-the-trimming.md)
- [A lane that was not in use held the ledger up](bug-unused-lanes-hold-the-ledger-up.md)

### In commands

- [`POST /v1/checkpoints` got no answer while the disk was full](bug-checkpoint-request-gets-no-answer.md)
- [`topics replace` and `init` gave up on a broker that was silent for five seconds](bug-commands-give-up-on-a-busy-broker.md)
- [`doctor` blamed the network of a host that stalls](bug-doctor-blames-the-network.md)
- [An embedded ledger's lost `ledgerline.toml` could not be written again](bug-embedded-file-cannot-be-written-again.md)
- [An embedded ledger that had lost its three folders started empty, in silence](bug-emptied-embedded-ledger-starts-afresh.md)
- [A binary could not load its own export](bug-export-does-not-load.md)
- [An export beside restored log disks made a recoverable loss permanent](bug-export-forks-a-restored-log.md)
- [An export lacked answered events if the store had lost `order-log.json`](bug-export-misses-events-without-the-log-mark.md)
- [Starting over lost results that a power cut had taken from Kafka](bug-export-trusts-stale-marks.md)
- [An export that could not write never ended](bug-export-waits-for-ever.md)
- [Exports from a backup of the checkpoint store ruined the real one](bug-exports-from-a-backup-trim-the-log.md)
- [`--from` a folder without tables made an empty ledger](bug-from-folder-without-tables.md)
- [A failed `init` with several locations could not be repeated](bug-init-with-locations-not-repeatable.md)
- [A repeated `init` failed with "already holds a ledger"](bug-late-request-fails-a-repeated-init.md)
- [A ledger was made in a location that held other data](bug-ledger-made-in-a-used-location.md)
- [`local down` on a moved folder reported success, and stopped nothing](bug-local-down-misses-a-moved-folder.md)
- [A node on an abandoned copy of the checkpoint store ruined the real one](bug-node-on-old-copy-of-store.md)
- [`--out` overwrote tables that were not its own](bug-out-folder-overwritten.md)
- [A build that every node would refuse could end an older ledger](bug-refused-build-ends-an-older-ledger.md)
- [Starting over lost the events that were acknowledged after its export](bug-starting-over-loses-late-events.md)
- [A keyed retry ran again on a ledger that had started over](bug-starting-over-runs-a-retry-again.md)
- [A node's status could not be read](bug-status-cannot-be-read.md)
- [`status` and `doctor` called a stopped ledger ready, when another had its port](bug-status-trusts-another-ledger.md)

### In storage, and with another build

- [One flipped bit in the newest manifest stopped every node for good](bug-corrupt-manifest-stops-every-node.md)
- [One corrupt old object stopped collection, hid other results, or ended nodes](bug-corrupt-old-object-is-in-the-way.md)
- [A cluster's node exited when it found its tables corrupt after its start](bug-corrupt-tables-stop-a-node.md)
- [A flipped bit in a large base raised no alert](bug-damaged-base-goes-unnoticed.md)
- [Small damage to the checkpoint store was hidden, or made fatal](bug-damaged-checkpoint-store.md)
- [One bad block in a spill file dropped rows from a checkpoint](bug-damaged-spill.md)
- [An edited `placed_by` hid the rows of rare keys](bug-edited-placement-hides-rows.md)
- [An embedded order log that had lost its end started in silence](bug-embedded-log-loses-its-end.md)
- [Deleting `HALTED` adopted the faulty replica's checkpoint](bug-halt-adopts-faulty-checkpoint.md)
- [A slow node called a healthy checkpoint store damaged](bug-healthy-store-called-damaged.md)
- [A build with changed logic answered a new read before its replay was refused](bug-hotfix-answers-before-its-check.md)
- [A lost `ledger.json` went unnoticed until no node could start](bug-lost-identity-goes-unnoticed.md)
- [A lost file of idempotency keys kept every node from starting](bug-lost-keys-keep-nodes-down.md)
- [A lost file of results raised no alert](bug-lost-results-go-unnoticed.md)
- [A replay went unchecked once the store had lost its count of accepted changes](bug-lost-waivers-skip-the-check.md)
- [A ledger that 61cd04c made let any later build misread its rows](bug-older-ledger-misreads-rows.md)
- [A hotfix under the same version changed answered results](bug-replay-changes-results.md)
- [A restarted node never rejoined under a load with idempotency keys](bug-restarted-node-rereads-its-keys.md)
- [A restarted node on a busy machine restored ten times before it ran](bug-slow-restore-goes-round.md)
- [A forgotten node wrote its parts into a ledger that had started over](bug-spares-reach-another-history.md)
- [A new version read old rows as other values](bug-upgrade-misreads-rows.md)
- [`results accept-changes` on a running ledger let a later hotfix change results](bug-waiver-outlives-its-start.md)

### In the HTTP API, its clients, and other ports

- [A few thousand strangers still kept `/healthz` unanswered](bug-a-flood-of-strangers-silences-the-probes.md)
- [Busy connections with the `read` token kept writers and probes out for good](bug-busy-readers-hold-every-place.md)
- [A key with an escaped comma read another row, or none](bug-comma-in-a-key.md)
- [A keyed request ran twice, as one copy had waited in the listen backlog](bug-copy-in-the-backlog-runs-again.md)
- [Unfinished bodies on `/v1/decisions` took a node to four times its memory](bug-decision-bodies-escape-the-memory-bound.md)
- [A request was said to have expired, a read found no trace of it, and then it ran](bug-expired-request-runs-later.md)
- [With Kafka down and the backlog full, requests got 504 after 30 s, and not 429](bug-full-backlog-answers-504.md)
- [The Java client said `NotApplied` of an event that was applied](bug-java-client-says-not-applied.md)
- [A line break in one result shifted the answers of its batch](bug-line-break-in-a-result.md)
- [Strangers who sent one byte kept `/healthz` unanswered](bug-one-byte-locks-out-the-probes.md)
- [Four connections with the `read` token had every post refused](bug-readers-starve-the-writers.md)
- [A large read that was refused could cost a large post a 504](bug-refused-read-takes-the-posts-share.md)
- [A stranger without a certificate deposed the order log's leaders](bug-strangers-force-elections.md)
- [Silent strangers made log servers exit, with the advice to empty their folders](bug-strangers-use-up-the-files.md)
- [Unfinished TLS handshakes took more than a quarter of a node's memory](bug-tls-strangers-outgrow-memory.md)
- [A web page could read and delete the checkpoints of `local up`](bug-web-page-reaches-local-s3.md)
- [After one clock had been ahead, every request with the right time was refused as expired](bug-wrong-clock-refuses-right-times.md)

### In the engine: poison events, time and memory

- [An event that had been answered was rejected as poison](bug-answered-event-rejected-as-poison.md)
- [Payloads that are kept for peers outran a slow disk](bug-kept-payloads-outrun-the-disk.md)
- [A new poison case could inherit the verdict of a lost one](bug-new-case-inherits-a-verdict.md)
- [An embedded ledger with checkpoints every 20 ms passed its memory](bug-piled-up-deltas-outgrow-memory.md)
- [A poison event with a backlog behind it could not be rejected](bug-poison-behind-a-backlog.md)
- [A poison event behind a slow one could not be rejected](bug-poison-behind-a-slow-event.md)
- [Of several events that hung on tracks, only the earliest could be rejected](bug-poison-on-several-tracks.md)
- [`poison reject` denied an event that `status` had just named](bug-poison-reject-during-a-start.md)
- [An event that ate all memory could not be rejected](bug-poison-that-eats-memory.md)
- [An event that ended the process was never named](bug-poison-that-ends-the-process.md)
- [A restore of rows that compress well outgrew the node's memory](bug-restore-outgrows-memory.md)
- [After a short stall of a broker, results waited for the checkpoint store](bug-short-stall-made-results-need-the-store.md)
- [An event that overflowed the stack by a little passed its trial](bug-stack-overflow-passes-its-trial.md)
- [A stall added minutes to the ledger's time, so rows expired early](bug-stall-expires-rows-early.md)
- [Large rows in one conflict group exhausted the memory of a node with many cores](bug-tracks-exhaust-memory.md)

### In the tests and checkers

- [A change of leader made the independent check blame the ledger for a producer's repeat](bug-a-change-of-leader-fails-the-independent-check.md)
- [The independent check passed with a producer that delivered nothing](bug-a-check-passes-with-idle-clients.md)
- [A test of `bench` hung in place of failing](bug-a-failed-bench-test-hangs.md)
- [After `full-disk`, the checks excused an exit however much later it came](bug-a-full-disk-excuses-any-later-exit.md)
- [`bench` ran out of files with the `--clients` that the documents advise](bug-bench-runs-out-of-files.md)
- [`chaos` called a rightly refused `kafka sideline` a broken promise](bug-chaos-condemns-a-refused-sideline.md)
- [`chaos` failed when Kafka fenced a broker under one of its own requests](bug-chaos-fails-on-a-fenced-broker.md)
- [`chaos` passed a request that ran after it was said to have expired](bug-chaos-passes-a-request-that-runs-after-expiring.md)
- [`chaos` passed a ledger that answered nothing over HTTP](bug-chaos-passes-without-http.md)
- [The test of `doctor` outran a slow broker](bug-doctors-test-outruns-a-slow-broker.md)
- [The simulation took an idle checkpoint for a log that keeps growing](bug-idle-checkpoint-fails-a-seed.md)
- [A test took a key that had outlived its window for a double run](bug-key-outlives-its-window-in-a-test.md)
- [Our tests and documents believed that librdkafka sends each event once](bug-librdkafka-repeats-events.md)
- [A seed of real nodes did not replay, though its digests were equal](bug-simulator-confuses-inodes.md)
- [`verify` condemned a correct `too_large`](bug-verify-condemns-too-large.md)
- [`verify` passed ledgers that had lost results, or everything](bug-verify-passes-wrong-ledgers.md)
- [`verify --recording` ran out of files and memory](bug-verify-runs-out-of-files.md)
- [`verify` passed a ledger that had lost everything, given an old snapshot](bug-verify-trusts-an-old-snapshot.md)
- [`wake-after-the-trim` always failed after `retire-lanes`](bug-wake-after-the-trim-fails-after-retired-lanes.md)
