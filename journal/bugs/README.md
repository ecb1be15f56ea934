# Bugs

Each file says how one bug showed, its cause, the fix, what that costs, and the test. The open ones are among the
[list of open bugs](../../checks/known-bugs/README.md). [Three comparisons](../cost-of-the-fixes.md) measure what the fixes cost together.

## In Kafka, and in our use of it

- [A release named a sequence that was ahead of its place](a-release-names-a-later-sequence.md)
- [Aborted events ran, and committed ones vanished, on brokers that users bring](aborted-events-ran-on-users-brokers.md)
- [A power cut just after formatting left a broker unable to start](broker-cannot-start-after-formatting.md)
- [One flipped bit, or one old disk, erased a source on all three brokers](damaged-broker-erases-a-source.md)
- [A copy with a damaged leader epoch won the election, and its partition took no more writes](damaged-leader-epoch-wins-the-election.md)
- [A batch in a format of Zstandard from before 1.0 holds its partition](early-zstandard-holds-a-partition.md)
- [One empty broker disk erased a whole source](empty-broker-erases-a-source.md)
- [One empty controller disk brought all of Kafka down](empty-controller-breaks-kafka.md)
- [`init --fix-topics` ended with 0 and left `__transaction_state` unsynced](fix-topics-left-transactions-unsynced.md)
- [One flipped bit in a batch's leader epoch dropped events](flipped-leader-epoch-dropped-events.md)
- [A partition stayed held on a healthy copy, after a batch had run under a damaged leader epoch](high-leader-epoch-held-a-healthy-copy.md)
- [An event ran again, or not at all, after damage to a batch's leader epoch](high-leader-epoch-ran-an-event-twice.md)
- [After starting over, the sources were never trimmed](inherited-sources-never-trimmed.md)
- [Kafka loses acknowledged records with no crash: two bugs in `Partition.makeLeader`](kafka-loses-acknowledged-records.md)
- [Aborted events ran, and committed ones vanished, on the Kafka that we install](kafka-skips-transaction-markers.md)
- [librdkafka reported events as delivered that Kafka never had](librdkafka-loses-its-first-batch.md)
- [`kafka lost-disk` could elect a replica that lacked acknowledged events](lost-disk-elects-a-stale-replica.md)
- [After a whole triple had stopped, mended Kafka left healthy partitions without a leader](mended-partitions-stay-leaderless.md)
- [An event ran again after the sign of its batch's leader epoch had flipped](negative-leader-epoch-ran-an-event-twice.md)
- [A power cut erased results that were over 12 minutes old](power-cut-erased-old-results.md)
- [A writer that raced under the ledger's producer id swallowed a batch of results](racing-writer-swallowed-results.md)
- [A restarted broker said that it led, and refused writes](restarted-broker-refuses-writes.md)
- [`kafka restore` said that no broker was sidelined, and left its records](restore-trusts-a-stale-broker.md)
- [After Kafka was restored from a backup, new events were skipped](restored-kafka-skipped-new-events.md)
- [`results release` reported success, and the same hold came back](results-release-returned-to-its-hold.md)
- [An earlier leader's records came back, and were passed over](resurfaced-records-were-passed-over.md)
- [The consumer settings that we ship skipped results after a power cut](shipped-consumers-jumped-to-the-end.md)
- [A quota ended every node, and a backlog raised a critical alert](legal-answers-end-a-node.md)
- [With no node running, a sideline keeps a healthy broker out of sync](sideline-keeps-a-healthy-broker-out.md)
- [When a peer failed, Kafka elected the sidelined broker](sidelined-broker-is-elected.md)
- [A broker that always took 3 s to answer got no results](slow-broker-gets-no-results.md)
- [A broker that always took 2 s to answer held every transaction](slow-broker-holds-transactions.md)
- [A results partition behind a stuck high watermark waited for ever once its node had restarted](stuck-high-watermark-outlasted-a-restart.md)
- [Events ran twice where a leader epoch began without a landmark](trails-that-differ-ran-events-twice.md)
- [Events ran again after two batches were damaged to claim the same leader epoch](two-damaged-leader-epochs-ran-events-twice.md)
- [One unsafe topic setting kept every restarted node down](unsafe-topic-kept-nodes-down.md)
- [One results partition that could not be written stopped every source of its shard](unwritable-results-stopped-all-sources.md)

## In the order log, and in changes of the layout

- [`layout apply` gave up on one error from S3](apply-gives-up-on-s3-error.md)
- [`layout apply` waited for ever for a node that was removed](apply-waits-for-removed-node.md)
- [A timer with an old file undid a resize](balance-undoes-resize.md)
- [A cancelled resize left half-loaded folders](cancelled-resize-leaves-folders.md)
- [The order log drowned in copies of its own batches](copies-choke-the-order-log.md)
- [Clients saw two histories while the only witness was down](dead-witness-allows-two-histories.md)
- [Old folders passed for whole on the machines that a move had left](moved-log-servers-leave-their-proofs.md)
- [Four faults that native topics were left with](native-topics-leftovers.md)
- [A file that was edited for a resize kept the nodes down](edited-file-keeps-nodes-down.md)
- [A node on an empty disk erased the only proof that the order log had lost answered events](empty-disk-erases-its-deposition.md)
- [A full order log stopped the ledger for good](full-order-log-stays-full.md)
- [A log server that was given up got new lanes](given-up-server-gets-lanes.md)
- [Starting over from a halted ledger gave up events that the order log still held](halted-log-is-not-replayed.md)
- [A balance that raced a cancel ruined the ledger](impossible-layout-approved.md)
- [A lane of five copies committed on two disks](lane-commits-on-two-of-five.md)
- [A replica that lagged kept its lanes](lagging-replica-keeps-its-lanes.md)
- [A lane that was founded twice never resumed](lane-created-twice.md)
- [A lane waited for a node that was running](lane-waits-for-a-running-node.md)
- [Lanes were added on log servers that were being removed](lanes-on-leaving-servers.md)
- [An old file gave new lanes too few copies](lanes-with-few-copies.md)
- [A Kafka that answered late missed another lane's loss](late-kafka-misses-a-lost-batch.md)
- [A log server that the nodes could not reach stalled the ledger](leader-out-of-reach.md)
- [A local cluster that was stopped while it shrank never came back](local-shrink-never-returns.md)
- [A power cut soon after a first start could empty every new log server](new-folders-were-not-synced.md)
- [A newer log disk was overwritten by restored ones](newer-log-disk-overwritten.md)
- [A node without lanes answered clients while the store said that no lane need wait for it](node-without-lanes-ran-unannounced.md)
- [One lane came back old, and the nodes of other shards could not prove it](old-lane-without-a-witness.md)
- [A replay could wait for ever to hear that it had reached its lane's end](replay-misses-the-lanes-end.md)
- [A name that came back at another address stalled the ledger](returning-name-stalls.md)
- [The export of a halted ledger ran an event that had been rejected as poison](salvage-forgets-a-verdict.md)
- [A second cluster's `order-log apply` stalled the first](second-cluster-stalls-first.md)
- [One log server's restart on slow disks made the ledger wait for a dead node](slow-election-waits-for-a-dead-node.md)
- [A second process under a node's name stopped all trimming](twin-stops-the-trimming.md)
- [A lane that was not in use held the ledger up](unused-lanes-hold-the-ledger-up.md)
- [A new lane waited for its dead founder](new-lane-waits-for-its-founder.md)
- [A retry sought its stored answer piece by piece](stored-answer-is-sought-piece-by-piece.md)
- [Slow epochs made every posted request stale](slow-epochs-make-every-post-stale.md)

## In commands

- [`POST /v1/checkpoints` got no answer while the disk was full](checkpoint-request-gets-no-answer.md)
- [`topics replace` and `init` gave up on a broker that was silent for five seconds](commands-give-up-on-a-busy-broker.md)
- [`doctor` blamed the network of a host that stalls](doctor-blames-the-network.md)
- [An embedded ledger's lost `ledgerline.toml` could not be written again](embedded-file-cannot-be-written-again.md)
- [An embedded ledger that had lost its three folders started empty, in silence](emptied-embedded-ledger-starts-afresh.md)
- [A binary could not load its own export](export-does-not-load.md)
- [An export beside restored log disks made a recoverable loss permanent](export-forks-a-restored-log.md)
- [An export lacked answered events if the store had lost `order-log.json`](export-misses-events-without-the-log-mark.md)
- [Starting over lost results that a power cut had taken from Kafka](export-trusts-stale-marks.md)
- [An export that could not write never ended](export-waits-for-ever.md)
- [Exports from a backup of the checkpoint store ruined the real one](exports-from-a-backup-trim-the-log.md)
- [`--from` a folder without tables made an empty ledger](from-folder-without-tables.md)
- [A failed `init` with several locations could not be repeated](init-with-locations-not-repeatable.md)
- [A repeated `init` failed with "already holds a ledger"](late-request-fails-a-repeated-init.md)
- [A ledger was made in a location that held other data](ledger-made-in-a-used-location.md)
- [`local down` on a moved folder reported success, and stopped nothing](local-down-misses-a-moved-folder.md)
- [A node on an abandoned copy of the checkpoint store ruined the real one](node-on-old-copy-of-store.md)
- [`--out` overwrote tables that were not its own](out-folder-overwritten.md)
- [A build that every node would refuse could end an older ledger](refused-build-ends-an-older-ledger.md)
- [Starting over lost the events that were acknowledged after its export](starting-over-loses-late-events.md)
- [A keyed retry ran again on a ledger that had started over](starting-over-runs-a-retry-again.md)
- [A node's status could not be read](status-cannot-be-read.md)
- [`status` and `doctor` called a stopped ledger ready, when another had its port](status-trusts-another-ledger.md)

## In storage, and with another build

- [A deploy waited for itself](a-narrow-window-blocks-a-new-build.md)
- [One flipped bit in the newest manifest stopped every node for good](corrupt-manifest-stops-every-node.md)
- [One corrupt old object stopped collection, hid other results, or ended nodes](corrupt-old-object-is-in-the-way.md)
- [A cluster's node exited when it found its tables corrupt after its start](corrupt-tables-stop-a-node.md)
- [A flipped bit in a large base raised no alert](damaged-base-goes-unnoticed.md)
- [Small damage to the checkpoint store was hidden, or made fatal](damaged-checkpoint-store.md)
- [An expired row in the cache hid the next row under its key](expired-row-hides-its-successor.md)
- [An old label made a table read as empty](old-label-empties-a-table.md)
- [Busy tables kept the checkpoint store from being mended, and a large table from its image](busy-tables-starve-repair.md)
- [A mended checkpoint store still stopped a start](mended-store-stops-a-start.md)
- [A checkpoint store was mended only by chance, or forgot its damage](store-is-mended-by-chance.md)
- [A bit that flipped during a merge was saved](merge-saves-a-flipped-bit.md)
- [A replay that no build could match named no way on](a-stopped-replay-names-no-way-on.md)
- [One bad block in a spill file dropped rows from a checkpoint](damaged-spill.md)
- [An edited `placed_by` hid the rows of rare keys](edited-placement-hides-rows.md)
- [An embedded order log that had lost its end started in silence](embedded-log-loses-its-end.md)
- [Deleting `HALTED` adopted the faulty replica's checkpoint](halt-adopts-faulty-checkpoint.md)
- [A slow node called a healthy checkpoint store damaged](healthy-store-called-damaged.md)
- [A build with changed logic answered a new read before its replay was refused](hotfix-answers-before-its-check.md)
- [A lost `ledger.json` went unnoticed until no node could start](lost-identity-goes-unnoticed.md)
- [A lost file of idempotency keys kept every node from starting](lost-keys-keep-nodes-down.md)
- [A lost file of results raised no alert](lost-results-go-unnoticed.md)
- [A table with rising keys kept one more file open with each checkpoint](journal-uses-up-the-open-files.md)
- [Many tables used up the open files](many-tables-use-up-the-open-files.md)
- [With 250 tables, one checkpoint stopped all events for 40 s](many-tables-stall-a-checkpoint.md)
- [A resize filled every disk, and nodes stayed out after it was cancelled](resize-fills-every-disk.md)
- [Corrupt tables took the room that their restore needed](corrupt-tables-block-their-restore.md)
- [A replay went unchecked once the store had lost its count of accepted changes](lost-waivers-skip-the-check.md)
- [A ledger that 61cd04c made let any later build misread its rows](older-ledger-misreads-rows.md)
- [A hotfix under the same version changed answered results](replay-changes-results.md)
- [A restarted node never rejoined under a load with idempotency keys](restarted-node-rereads-its-keys.md)
- [A restarted node on a busy machine restored ten times before it ran](slow-restore-goes-round.md)
- [A forgotten node wrote its parts into a ledger that had started over](spares-reach-another-history.md)
- [A new version read old rows as other values](upgrade-misreads-rows.md)
- [`results accept-changes` on a running ledger let a later hotfix change results](waiver-outlives-its-start.md)

## In the HTTP API, its clients, and other ports

- [A few thousand strangers still kept `/healthz` unanswered](a-flood-of-strangers-silences-the-probes.md)
- [Busy connections with the `read` token kept writers and probes out for good](busy-readers-hold-every-place.md)
- [A key with an escaped comma read another row, or none](comma-in-a-key.md)
- [A keyed request ran twice, as one copy had waited in the listen backlog](copy-in-the-backlog-runs-again.md)
- [Unfinished bodies on `/v1/decisions` took a node to four times its memory](decision-bodies-escape-the-memory-bound.md)
- [A request was said to have expired, a read found no trace of it, and then it ran](expired-request-runs-later.md)
- [With Kafka down and the backlog full, requests got 504 after 30 s, and not 429](full-backlog-answers-504.md)
- [The Java client said `NotApplied` of an event that was applied](java-client-says-not-applied.md)
- [A line break in one result shifted the answers of its batch](line-break-in-a-result.md)
- [Strangers who sent one byte kept `/healthz` unanswered](one-byte-locks-out-the-probes.md)
- [After a minute without nodes, franz-go failed every event behind the proxy](proxy-closes-politely.md)
- [Groups stood still while only the proxy could not reach their coordinator](proxy-strands-groups.md)
- [No new consumer group formed while others were deleted](deleting-groups-keeps-new-ones-out.md)
- [A node that sent its clients away failed new franz-go producers for good](parting-node-fails-franz-go.md)
- [A node that had missed a deploy answered 404 for a row that existed](stale-node-denies-new-names.md)
- [A producer with librdkafka's default settings could pay twice](default-librdkafka-pays-twice.md)
- [A short pause made librdkafka resend batches, and both copies ran](a-short-pause-makes-librdkafka-resend.md)
- [A proxy that missed the replacement of all nodes never found the new ones](proxy-reads-its-file-once.md)
- [Behind the proxy, a consumer with a rack got nothing after its node's pause](proxy-starves-rack-consumers.md)
- [An orderly stop of the proxy ran events twice](proxy-stops-at-once.md)
- [Connections without a token filled the proxy's memory](strangers-fill-the-proxy.md)
- [The proxy sent events to another ledger](proxy-serves-another-ledger.md)
- [Four connections with the `read` token had every post refused](readers-starve-the-writers.md)
- [A large read that was refused could cost a large post a 504](refused-read-takes-the-posts-share.md)
- [A stranger without a certificate deposed the order log's leaders](strangers-force-elections.md)
- [Silent strangers made log servers exit, with the advice to empty their folders](strangers-use-up-the-files.md)
- [Unfinished TLS handshakes took more than a quarter of a node's memory](tls-strangers-outgrow-memory.md)
- [A web page could read and delete the checkpoints of `local up`](web-page-reaches-local-s3.md)
- [After one clock had been ahead, every request with the right time was refused as expired](wrong-clock-refuses-right-times.md)

## In the engine: poison events, time and memory

- [A page of an index lacked a row](index-page-lacks-a-row.md)
- [Schemas dropped members, and let small records grow large](schemas-drop-members.md)
- [The change feed had an update that changed nothing](update-that-changes-nothing.md)
- [A restore added a marker to the change feed](restore-adds-a-marker.md)
- [An event that had been answered was rejected as poison](answered-event-rejected-as-poison.md)
- [Small payloads held large buffers](small-payloads-held-large-buffers.md)
- [Payloads that are kept for peers outran a slow disk](kept-payloads-outrun-the-disk.md)
- [A new poison case could inherit the verdict of a lost one](new-case-inherits-a-verdict.md)
- [An embedded ledger with checkpoints every 20 ms passed its memory](piled-up-deltas-outgrow-memory.md)
- [A poison event with a backlog behind it could not be rejected](poison-behind-a-backlog.md)
- [A poison event behind a slow one could not be rejected](poison-behind-a-slow-event.md)
- [Of several events that hung on tracks, only the earliest could be rejected](poison-on-several-tracks.md)
- [`poison reject` denied an event that `status` had just named](poison-reject-during-a-start.md)
- [An event that ate all memory could not be rejected](poison-that-eats-memory.md)
- [An event that ended the process was never named](poison-that-ends-the-process.md)
- [A restore of rows that compress well outgrew the node's memory](restore-outgrows-memory.md)
- [After a short stall of a broker, results waited for the checkpoint store](short-stall-made-results-need-the-store.md)
- [An event that overflowed the stack by a little passed its trial](stack-overflow-passes-its-trial.md)
- [A stall added minutes to the ledger's time, so rows expired early](stall-expires-rows-early.md)
- [While two zones were parted, one replica's producers waited for the whole split](parted-replicas-duel.md)
- [Large rows in one conflict group exhausted the memory of a node with many cores](tracks-exhaust-memory.md)
- [A flood's window grew while the flood was shut out](a-flood-that-is-shut-out-widens-its-window.md)
- [On one node, a look-up missed the writes of the epoch before](a-look-up-missed-the-epoch-before.md)
- [An ordinary backlog took the hub to twice its memory](a-backlog-fills-the-hubs-memory.md)
- [Look-ups of small rows took the hub to three times its memory](small-look-ups-fill-the-hubs-memory.md)
- [The largest batches of all lanes ended both replicas of the hub, at every start](all-lanes-overrun-the-hub.md)
- [Eight large events ended both replicas of their rows' owner](all-lanes-overrun-an-owner.md)
- [A burst of events with many keys took a node past its memory](a-burst-of-keys-overruns-its-owner.md)
- [One event with a chain of look-ups read a whole table into memory](a-chain-of-look-ups-reads-the-table.md)

## In the tests and checkers

- [The simulator's clients asked removed nodes for ever, and blamed the ledger](simulated-clients-ask-removed-nodes.md)
- [A change of leader made the independent check blame the ledger for a producer's repeat](a-change-of-leader-fails-the-independent-check.md)
- [The independent check passed with a producer that delivered nothing](a-check-passes-with-idle-clients.md)
- [A test of `bench` hung in place of failing](a-failed-bench-test-hangs.md)
- [After `full-disk`, the checks excused an exit however much later it came](a-full-disk-excuses-any-later-exit.md)
- [`bench` ran out of files with the `--clients` that the documents advise](bench-runs-out-of-files.md)
- [`chaos` called a rightly refused `kafka sideline` a broken promise](chaos-condemns-a-refused-sideline.md)
- [`chaos` failed when Kafka fenced a broker under one of its own requests](chaos-fails-on-a-fenced-broker.md)
- [`chaos` passed a request that ran after it was said to have expired](chaos-passes-a-request-that-runs-after-expiring.md)
- [`chaos` passed a ledger that answered nothing over HTTP](chaos-passes-without-http.md)
- [The test of `doctor` outran a slow broker](doctors-test-outruns-a-slow-broker.md)
- [The simulation took an idle checkpoint for a log that keeps growing](idle-checkpoint-fails-a-seed.md)
- [A test took a key that had outlived its window for a double run](key-outlives-its-window-in-a-test.md)
- [Our tests and documents believed that librdkafka sends each event once](librdkafka-repeats-events.md)
- [A simulated broker created topics in a dry run](simulated-broker-creates-in-a-dry-run.md)
- [A seed of real nodes did not replay, though its digests were equal](simulator-confuses-inodes.md)
- [`verify` condemned a correct `too_large`](verify-condemns-too-large.md)
- [`verify` passed ledgers that had lost results, or everything](verify-passes-wrong-ledgers.md)
- [`verify --recording` ran out of files and memory](verify-runs-out-of-files.md)
- [`verify` passed a ledger that had lost everything, given an old snapshot](verify-trusts-an-old-snapshot.md)
- [`wake-after-the-trim` always failed after `retire-lanes`](wake-after-the-trim-fails-after-retired-lanes.md)

## Found in 0.2.0

- [A balance with an old file undid later changes](a-balance-undoes-changes.md)
- [A clock that had been ahead disarmed the guard against leaps](a-corrected-clock-disarms-the-guard.md)
- [An embedded ledger that started with a fast clock deleted its records](a-fast-clock-at-a-start-deletes-records.md)
- [One lost file kept a ledger of 0.2.0 from starting](a-lost-file-keeps-an-upgraded-ledger-down.md)
- [A build that had been refused took over, and its rollback left the ledger down](a-refused-build-takes-over.md)
- [A reload of the sink's copy deleted the user's own data](a-reload-deletes-the-users-rows.md)
- [A restart during a stall let rows expire](a-restart-in-a-stall-lets-rows-expire.md)
- [A restore forgot the retention](a-restore-forgets-the-retention.md)
- [A restore forgot the streams' settings](a-restore-forgets-the-streams.md)
- [A return to a former registry by restarts decoded events wrongly](a-return-to-a-registry-is-ignored.md)
- [`layout apply` took a schema's id from a former registry](a-schema-from-the-former-registry.md)
- [Raising the retention a second time by restarts was ignored](a-second-raise-deletes-records.md)
- [With a log server down, one slow clock stopped the time](a-slow-clock-and-a-dead-server.md)
- [One slow clock of two set timers too early](a-slow-clock-of-two-sets-timers-early.md)
- [One fast clock of two kept a restarted node from ever being ready](fast-clock-of-two-holds-a-restart.md)
- [A slow load stopped the sink](a-slow-load-stops-the-sink.md)
- [One wrong clock deleted every record of the native topics](a-wrong-clock-deletes-all-records.md)
- [A wrong clock skipped the wait of starting over](a-wrong-clock-skips-the-wait.md)
- [Accepted changes dropped the records of later transactions](accepted-changes-drop-later-outputs.md)
- [`results accept-changes` let results change under their old history](accepted-changes-reach-further-back.md)
- [`version activate` checked one build and activated another](activation-checks-another-build.md)
- [A version was activated that could not parse the pending timers](activation-ignores-timers.md)
- [aiokafka's producer hung after an oversized record](aiokafka-hangs-after-a-refused-batch.md)
- [Activating a version with an old file turned schemas off](an-activation-drops-schemas.md)
- [An embedded ledger that started over ran a retry again](an-embedded-start-over-runs-a-retry.md)
- [One outdated file deleted the records of native topics](an-old-file-deletes-records.md)
- [One outdated file made retries run again](an-old-file-forgets-keys.md)
- [One outdated file had valid events rejected](an-old-file-names-another-registry.md)
- [One outdated file trimmed an outside Kafka's sources](an-old-file-trims-the-sources.md)
- [An older version of an import hid a Protobuf field](an-older-import-drops-a-protobuf-field.md)
- [An unknown schema id held its partition again and again](an-unknown-schema-id-holds-its-partition-again-and-again.md)
- [A resize that 0.1 had begun could not be resumed](an-upgrade-cannot-resume-a-resize.md)
- [`order-log apply` hung beside a dropped voter](apply-hangs-beside-a-dropped-voter.md)
- [`order-log apply` did not end if it replaced both voters beside a dropped one](apply-hangs-if-both-voters-are-replaced.md)
- [`order-log apply` succeeded before any lane had moved](apply-returns-before-lanes-move.md)
- [A key that is an array was recorded as its first byte](array-keys.md)
- [Avro's decimals and defaults were misread and miswritten](avro-decimals-and-defaults.md)
- [Avro schemas that registries accept were unusable](avro-names-and-references.md)
- [A union's record changed its shape when a branch was added](avro-union-changes-shape.md)
- [A backup was called current while it lacked answered events](backup-claims-more-than-it-has.md)
- [A binary batch ran as fragments if one of them looked like JSON](binary-batch-with-braces.md)
- [A burst wedged a default producer](burst-wedges-a-producer.md)
- [Kafka clients that reconnected together kept each other out](a-crowd-of-logins-never-ends.md)
- [With our failover settings, franz-go could not start or commit at a slow ledger](franz-go-cannot-wait-for-a-slow-ledger.md)
- [An event with a byte-order mark was rejected without a hint](byte-order-mark-in-an-event.md)
- [A cancelled resize let an unchecked version through](cancel-skips-a-versions-checks.md)
- [A build with another default changed stored rows](changed-default-changes-rows.md)
- [`POST /v1/checkpoints` waited five minutes for another shard](checkpoint-request-hangs.md)
- [Peers' connections outlasted their certificate's authority](connections-outlasted-their-authority.md)
- [Many consumers took a node past its memory, and a few could stall the rest](consumers-overrun-memory.md)
- [A consumer on a slow link was cut off in the middle of every response](slow-consumer-is-cut-off.md)
- [A cut token file became the token, and an emptied one revoked nothing](cut-and-emptied-token-files.md)
- [A token file that was cut before a start became the token](token-file-cut-before-a-start.md)
- [A damaged spill file of outcomes could pass for a divergence](damaged-outcomes-pass-for-a-divergence.md)
- [A consumer that died with its coordinator stayed a member](dead-consumer-stays-a-member.md)
- [A product that fitted was rejected as an overflow](decimal-product-overflows.md)
- [One denied topic stopped all sources](denied-topic-stops-all-sources.md)
- [A node that was leaving or cut off made its clients forget the others](doubtful-metadata-strands-clients.md)
- [A drill's ledger passed for the takeover while the backup was unreadable](drill-passes-for-the-takeover.md)
- [A dropped voter that returned on an empty disk was ignored](dropped-voter-returns-empty.md)
- [After an outage of the store, nodes offered records that retention had deleted](earliest-offset-lags-after-an-outage.md)
- [Errors repeated the credentials in a server's refusal](errors-repeated-credentials.md)
- [Two examples refused their own ledgers of 0.1](examples-refuse-their-older-ledgers.md)
- [A later version refused an earlier one's export](export-of-a-dropped-version.md)
- [A restore that fell back ran a rejected poison event](fallback-restore-runs-a-poison-event.md)
- [The console and the metrics showed false figures](false-figures-for-operators.md)
- [A follower's fast clock hid the backup's lag](fast-clock-hides-the-lag.md)
- [A follower trusted a stale note of an embedded log's end](follower-trusts-a-stale-end.md)
- [Garbled outcomes on disk passed for a divergence](garbled-outcomes-pass-for-a-divergence.md)
- [Giant batches of an outside Kafka escaped the memory bound](giant-source-batches-overran-memory.md)
- [A node that was given up could go on with old log servers](given-up-node-goes-on-with-old-servers.md)
- [Giving up two of three log servers left answers on one disk](giving-up-servers-leaves-one-disk.md)
- [A hotfix's checkpoint lapsed before the archive did](handover-lapses-before-the-archive.md)
- [The moments after a hotfix could not be restored](hotfix-makes-moments-unrestorable.md)
- [Records lost the ledger's headers over HTTP](http-hides-headers.md)
- [HTTP readers went on at an offset of another history](http-readers-skip-records.md)
- [An HTTP reader skipped records that a power cut of Kafka had moved](http-reader-skips-moved-records.md)
- [Another writer's records gave an empty page, though records followed](foreign-records-give-an-empty-page.md)
- [An idempotent producer's events ran twice after a stall](idempotent-events-repeat-after-a-stall.md)
- [An idle ledger overlooked lost rows, and their repair](idle-ledger-overlooks-damage.md)
- [One slow listing paused a short retention for minutes](one-slow-listing-pauses-the-retention.md)
- [An idle ledger asked its store more after each resize](resized-idle-ledger-lists-every-folder.md)
- [The remains of an interrupted restore made retention delete new records](interrupted-restore-wipes-new-records.md)
- [A double in a JSON event could be off in its last bit](json-doubles-miss-their-last-bit.md)
- [A JSON number reached a decimal through a double](json-numbers-through-doubles.md)
- [A lagging registry rejected valid events](lagging-registry.md)
- [A registry's denial, or a batch's size, rejected valid events](a-denial-rejects-valid-events.md)
- [A node without a count spread wrong clocks](a-node-without-a-count-spreads-wrong-clocks.md)
- [Replacing every node forgot the time](replacing-every-node-forgets-the-time.md)
- [A takeover and a copy could share a history's name](a-takeover-and-a-copy-shared-a-name.md)
- [A resize fired timers twice](a-resize-fired-timers-twice.md)
- [A follower took its own copy for a whole write](a-follower-took-its-own-copy-for-a-whole-write.md)
- [A ledger answered after its lease had lapsed](lapsed-lease-still-answers.md)
- [An older copy of a backup got a hole, if it was mounted under a running follower](an-older-copy-of-a-backup-got-a-hole.md)
- [A late follower took another history for a gap](late-follower-takes-another-history.md)
- [`layout apply` took away what a restore had kept](layout-apply-undoes-a-restore.md)
- [A lease was renewed without its backup](lease-renewed-without-its-backup.md)
- [A node's check of its links could make the ledger halt twice](link-check-adds-a-batch-before-a-halt.md)
- [A log server ended with no message](log-server-ends-without-a-word.md)
- [Long polls locked writers and probes out](long-polls-locked-writers-out.md)
- [Replicas disagreed after one had started without lost keys](lost-keys-halt-the-ledger.md)
- [Losing the manifest of a resize ended the ledger](lost-manifest-of-a-resize.md)
- [A lost manifest stopped every node](lost-manifest-stops-every-node.md)
- [A lost file of results or keys needed a backup](lost-results-need-a-backup.md)
- [A lost segment and an outage of the store stopped a shard](lost-segment-and-an-outage.md)
- [A lost segment hid intact records](lost-segment-hides-intact-records.md)
- [Losing the newest settings brought back a shorter retention](lost-settings-bring-back-older-ones.md)
- [Moving the checkpoint store left the log servers with two arbiters](moved-store-forks-the-order-log.md)
- [Moving or starting over left records behind](moves-leave-records-behind.md)
- [A new backup got a gap](new-backup-gets-a-gap.md)
- [A newcomer with another assignor evicted a group after a failover](newcomer-evicts-a-group.md)
- [A full consumer group turned its own members away](full-group-turns-its-members-away.md)
- [A group whose offsets could not be read was described as dead](unreadable-group-is-called-dead.md)
- [Thousands of new consumer groups made a node send its clients away](new-groups-hold-the-engine-up.md)
- [kafka-python's producer failed for good after a long stall](kafka-python-fails-after-a-stall.md)
- [Old log disks set the backup back](old-log-disks-set-the-backup-back.md)
- [A lost segment of release 0.2, or of a restore, still hid intact records](old-segment-hides-intact-records.md)
- [One damaged file in a backup blocked a takeover](one-damaged-file-blocks-a-takeover.md)
- [One lost document could keep a ledger down, or undo a decision](one-lost-document-undoes-a-decision.md)
- [Oversized batches overran a node's memory, at every start](oversized-batches-overran-memory.md)
- [A planned move published outputs a second time](planned-move-repeats-outputs.md)
- [Remembered producers took a node past its memory, and kept new ones waiting](producers-overrun-memory.md)
- [A broken `changes_only` passed on a local index](promise-on-a-local-index.md)
- [A value of one of Google's common types was taken for unsent](protobuf-built-in-types.md)
- [Go's message indexes were read as Java's](gos-message-indexes.md)
- [The largest double was `malformed` in JSON](largest-double-is-malformed.md)
- [No URL reached the row whose key is empty](empty-key-has-no-url.md)
- [A backlog of events with a wide schema was partly rejected](backlog-rejects-wide-events.md)
- [Valid events were rejected after 64 schema ids in their batch](many-schemas-reject-events.md)
- [Three rare kinds of event that 0.2.0 applied were `malformed`](rare-schemas-became-malformed.md)
- [`verify` called a right answer to a Protobuf event a broken contract](verify-blames-schemas.md)
- [A Protobuf map made one nested message pass for another](protobuf-map-shifts-messages.md)
- [Later events overtook one that waited for its schema](put-off-batch-is-overtaken.md)
- [The Python client could not send a `Decimal` or a `UUID`](python-client-refuses-decimals.md)
- [The Python client looked up an enum's name](python-client-looks-up-an-enums-name.md)
- [Java's consumers with a rack rebalanced at every failure](rack-consumers-rebalance.md)
- [A rare kind of event was in no sample](rare-event-in-no-sample.md)
- [A reader could move any consumer group's offsets](readers-moved-others-offsets.md)
- [`serve` was ready before its change feed was on](ready-before-the-feed.md)
- [Logged events ran again under their producer's next epoch](renumbered-events-run-twice.md)
- [Other events passed for a repeat](other-events-pass-for-a-repeat.md)
- [Five assumptions about stock clients did not hold](stock-clients-trip-over-the-port.md)
- [A repeated `version activate` ignored its `--start`](repeated-activation-ignores-start.md)
- [A replaced static member undid a confirmed commit](replaced-static-member-undoes-a-commit.md)
- [A commit that was delayed on an old connection undid a newer one](delayed-commit-undoes-a-newer-one.md)
- [A librdkafka group resumed at a commit of a lost history](stale-commit-skips-new-results.md)
- [A split store stalls an order log that has resumed](split-store-stalls-a-resumed-log.md)
- [A dead member gets a new session from each coordinator](dead-members-get-new-sessions.md)
- [One batch that waited for its schema blocked a node's idempotent producers](waiting-batch-blocks-idempotent-producers.md)
- [A restarted static, cooperative consumer left partitions with nobody](restarted-member-strands-partitions.md)
- [An outage of a minute ended a static consumer for good](outage-fences-a-static-consumer.md)
- [A replica that could not reach the registry kept its lanes](replica-without-the-registry.md)
- [A restore did not notice a lost segment](restore-drops-a-missing-segment.md)
- [A restore took a changed default](restore-takes-a-changed-default.md)
- [A ledger that was restored onto Kafka could not be backed up](restored-ledger-gets-no-backup.md)
- [Two restores took the same leader epoch](restores-share-a-leader-epoch.md)
- [A result that deserializers refuse had no header](results-that-consumers-refuse.md)
- [Results waited though Kafka and the ledger ran](results-waited-though-kafka-ran.md)
- [A region that returned after a failover answered again](returning-region-answers.md)
- [A restore without a replay did not check how columns are stored](restore-skips-the-stored-forms.md)
- [A rehearsal's copy passed for that of the ledger's end](rehearsed-copy-passes-for-the-end.md)
- [Starting over overlooked a group that read a source](group-on-a-source-is-overlooked.md)
- [A damaged `backup.json` stopped followers and restores](damaged-root-stops-a-follower.md)
- [A fast clock at `init` stranded enqueued events](inits-clock-strands-enqueued-events.md)
- [Loaded events showed as decades overdue](loaded-events-are-decades-overdue.md)
- [One lost file hid a fence from the old region](a-lost-file-hides-the-fence.md)
- [A removed token worked for 30 s on a new Kafka connection](revoked-token-on-a-new-connection.md)
- [A rival founder overwrote a new lane](rival-founders-overwrite-a-lane.md)
- [Rows expired while a full order log stalled the ledger](rows-expire-in-a-stall.md)
- [The same bytes were said to differ](same-body-said-to-differ.md)
- [An event without a scope hung on a row that was never committed](scouts-on-impossible-rows.md)
- [A log server that had missed a move of the store could fork a lane](server-that-missed-a-move-forks-a-lane.md)
- [The shared log acknowledged a write that it had lost](shared-log-acknowledges-a-lost-write.md)
- [The sink ended or hung in outages](sink-does-not-outlast-outages.md)
- [The sink emptied a user's table, and ended at a user's index](sink-empties-a-users-table.md)
- [The sink ended when rows traded a value that a foreign key refers to](sink-ends-at-a-foreign-key.md)
- [A reload emptied a user's inheriting table, and overwrote a user's column](sink-overwrites-heirs-and-namesakes.md)
- [A foreign key between two copied tables ended the sink](sink-writes-parents-too-early.md)
- [A foreign key's action deleted rows that the ledger kept, and `RESTRICT` ended the sink](sink-lets-keys-act-on-the-ledgers-rows.md)
- [The sink dropped keys that had not acted, and lost their actions](sink-blames-innocent-keys.md)
- [The sink's order of deletes misled a trigger, and ended it](sink-reorders-deletes.md)
- [A `NOT VALID` key got an orphan from the sink](sink-skips-an-unvalidated-key.md)
- [Under repeatable read, a user's new row missed the sink's cascade](sink-takes-the-default-isolation.md)
- [The sink deleted nothing from a partitioned table](sink-skips-deletes-in-partitions.md)
- [Row-level security hid rows from the sink's deletes](sink-skips-hidden-rows.md)
- [The sink rounded values into a column of another type](sink-rounds-into-an-old-column.md)
- [The sink mixed two pasts of a folder that was put back](sink-mixes-two-pasts.md)
- [The sink called a stale copy current](sink-calls-a-stale-copy-current.md)
- [The sink connected in plain text under `PGSSLMODE=require`](sink-ignores-pgsslmode.md)
- [A `statement_timeout` restarted the sink's reload for ever](statement-timeout-restarts-the-reload.md)
- [Queries that overlap kept the sink from adding a column](overlapping-queries-starve-the-reload.md)
- [A backlog of wide rows filled the sink's memory](wide-backlog-fills-the-sink.md)
- [A reader of a feed in Kafka took a node past its memory](page-expands-a-whole-fetch.md)
- [The sink overlooked rows that another session deleted](sink-overlooks-deleted-rows.md)
- [An inherited key deleted rows of the sink's copy](sink-overlooks-some-keys.md)
- [A table that returned to the feed overwrote a user's column](sink-forgets-a-departed-table.md)
- [A backlog on a slow link froze the sink](slow-link-freezes-the-sink.md)
- [The sink followed the feed into another history](sink-follows-another-history.md)
- [A large parent or repeated texts took many times the memory of a load](skewed-tables-overran-memory-at-load.md)
- [A slow backup store stopped the ledger's garbage collection](slow-backup-stops-collection.md)
- [On a slow ledger, `layout apply` ran round after round](slow-ledger-runs-every-round.md)
- [A slow resize closed every Kafka port at once](slow-resize-closes-every-port.md)
- [Small files piled up in the checkpoint store](small-files-pile-up.md)
- [Small holes in failing over](small-holes-in-failing-over.md)
- [Sources were never trimmed after a move](sources-untrimmed-after-a-move.md)
- [A zone with most of the nodes kept its clients while it was split off](split-off-zone-keeps-its-clients.md)
- [An event got a time from before a pause](stale-time-after-a-pause.md)
- [A shorter window in the new file shortened the wait for retries](new-file-shortens-the-wait-for-retries.md)
- [A retry that `serve` held through the end of its wait ran again](retry-is-held-through-the-wait.md)
- [Starting over forgot the streams, schemas and feeds](starting-over-forgets-the-streams.md)
- [`init` took the tables of an embedded ledger that had not ended](init-takes-a-running-embedded-ledger.md)
- [An export joined other tables in its folder, and then did not load](export-joins-other-tables.md)
- [The fixes of starting over had six faults of their own](faults-in-the-fixes-of-starting-over.md)
- [A backup forgot what its ledger keeps, and what it keeps itself](a-backup-forgets-what-to-keep.md)
- [Two backups of one ledger each appointed an heir](two-backups-two-heirs.md)
- [`backup lost-events` listed batches that never ran](lost-events-lists-refused-batches.md)
- [A failed `local up` removed the ledger that had taken over](failed-local-up-removes-the-heir.md)
- [A repeated `init` took unreadable tables for the same ones](repeated-init-passes-unreadable-tables.md)
- [Starting over activated a version unchecked](starting-over-activates-a-version.md)
- [A ledger that started over gave out its forerunner's producer ids](starting-over-reuses-producer-ids.md)
- [Starting over after a wrong clock stranded enqueued events](starting-over-strands-enqueued-events.md)
- [A group of static members never read new partitions](static-group-misses-new-partitions.md)
- [`status` called restarts safe that stopped all results](status-advised-restarts-that-stall.md)
- [`status` said that results flow, blamed the wrong shard, or hid a cause](status-said-that-results-flow.md)
- [librdkafka's default producer repeated events when a node was stopped](stopping-node-repeats-events.md)
- [Empty rows, totals and unreadable timers were loaded](stray-rows-in-starting-tables.md)
- [A stuck replica said that an output had no more records](stuck-replica-serves-empty-pages.md)
- [Three spellings of decimals and times were misread](three-spellings-of-values.md)
- [A time out of range was applied as the year 9999](time-is-clamped.md)
- [A hotfix exited on every node while timers fired](timers-block-a-hotfix.md)
- [Timers of two streams fired out of order](timers-of-two-streams-fire-out-of-order.md)
- [A bucket that lists in no order left holes in the backup](unordered-listing-leaves-holes.md)
- [Results that Kafka had yet to take filled the memory](unpublished-results-filled-the-memory.md)
- [`backup verify` called a point missing that a follower had let go](verify-misses-a-point-that-was-let-go.md)
- [`verify` ran out of memory on long runs](verify-ran-out-of-memory.md)
- [A web page under a name without a dot could read a ledger without tokens](web-pages-under-names-without-a-dot.md)
- [A resize was approved though its nodes could not reach each other](wrong-mesh-address-stalls-a-resize.md)
- [A resize parted two replicas that could not reach each other](resize-parts-unlinked-replicas.md)
- [`Harness` passed a handler that read the clock](harness-misses-a-clock.md)
- [One node's old file created the order log on one disk](one-old-file-creates-the-log.md)
- [A node that was only paused could be given up](a-paused-node-was-given-up.md)
- [A successor began with a hole in its topics, or could not begin at all](a-successor-with-a-hole.md)
- [Half an emoji made a retry pass for a reused id](unread-member-makes-a-retry-reused.md)
- [A follower that outlived its ledger copied, or halted, the next one in its place](follower-outlives-its-ledger.md)
- [After a disaster just after a hotfix, no executable could take over](backup-runs-ahead-of-a-hotfix.md)
- [Changed logic answered after the nodes were replaced, or the ledger was moved](changed-logic-passes-after-a-move.md)
- [A lagging node hung up on batches that it had taken](a-lagging-node-hung-up-on-its-batches.md)
- [After a change of the SQL, a retry was refused, and the opposite payment passed for one](sql-retry-after-a-change.md)
- [An export did not load, a second bound was ignored, and a byte-order mark was refused](sql-exports-bounds-and-marks.md)
- [`upgrade finish` and a backup's first lease could undo each other](upgrade-overwrites-the-lease.md)
- [Small posts held a large one to their own rate](small-posts-throttle-large-ones.md)
- [A start that failed could skip forgetting a rejected event's rows](failed-start-passes-the-fence.md)
- [A timer that was set during a `deploy` could stop the ledger for good](sql-timer-set-during-a-deploy.md)
- [An outage used up an id's window, so a retry paid twice](outage-uses-up-a-window.md)
- [The retry of an applied event was `malformed` in stricter code](retry-meets-stricter-code.md)
- [A nested member that nothing reads made a retry `id_reused`](ignored-member-makes-a-retry-reused.md)
- [An applied payment was not found by its own id](upper-case-id-is-unknown.md)
- [SQL rejected valid Avro and Protobuf events](sql-reads-avro-its-own-way.md)
- [A `float` of 19.99 arrived as 19.989999771118164](float-gains-digits.md)
- [A starting row's NULL skipped its domain](starting-null-skips-its-domain.md)
- [`ORDER BY n` beside `n::text` picked another row than PostgreSQL](order-by-names-a-cast.md)
- [A file that `check` accepted overflowed a node's stack](defaults-overflow-the-stack.md)
- [After a column was added, two kinds of export did not load](added-columns-break-exports.md)
- [Early times in Spark's legacy calendar loaded as other days](spark-legacy-times.md)
- [SQL that appended in a loop took a node far over its memory](sql-appends-take-squared-memory.md)
- [A timer that was set during a `deploy` was rejected when it fired](deploy-loses-a-late-timer.md)
- [Copying tables to a changed file turned empty text into NULL](copy-turns-empty-text-into-null.md)
- [A NULL was published as 0 in Protobuf](null-is-published-as-zero.md)
- [An event that had run became a dead letter](own-reason-makes-a-dead-letter.md)
- [A SQL reason put events' values into the metrics](sql-reason-labels-a-metric.md)
- [A SQL timer's name of 1,019 bytes was `too_large`](sql-timer-name-lacks-a-byte.md)
- [A changed default refused a retry, and passed another payment for one](sql-changed-default.md)
- [A librdkafka consumer stopped for good when a whole shard failed](librdkafka-deadlocks-when-a-shard-fails.md)
- [After accepted changes, a checkpoint's counts of records fell short of Kafka's](sink-stays-behind-after-accepted-changes.md)
- [A round with no room spun for ever on a cold row](a-round-without-room-spun-for-ever.md)
- [After a `deploy`, the retry of an applied event could hear that it had failed](sql-retry-fails-after-a-deploy.md)
- [Starting over with another file lost the timers that it could not parse](export-brings-unreadable-timers.md)
- [`snapshot export --final` ended the ledger, and then refused its folder](final-export-ends-before-it-refuses.md)
- [A restarted node gave up on its port while its predecessor was still exiting](restart-gives-up-on-its-port.md)
- [A planned move, and a start-over without the order log, published records twice](successor-publishes-results-twice.md)
- [A backup held an epoch beyond its ledger's end, so a move repeated outputs](backup-runs-beyond-the-end.md)
- [After a start-over, every results partition was held](start-over-holds-every-partition.md)
- [No ledger could take over from the backup of one with a hole in its topics](accepted-hole-blocks-every-restore.md)
- [One busy partition left a gap in a backup](busy-lane-leaves-a-gap.md)
- [A restore ran other SQL than the file that it named](restore-runs-another-sql-file.md)
- [A paused follower's halt could stop the ledger that took over](paused-follower-halts-the-heir.md)
- [A region that returned after a failover answered beside its heir](returning-region-answers.md)
- [A reader with another history's offset skipped records](foreign-offsets-skip-records.md)
- [Timers fired early after a reboot or a restore with a fast clock](timers-fire-early-after-a-reboot.md)
- [A renamed stream ran its whole source again](renamed-stream-runs-its-source-again.md)
- [A shorter lease counted while a node still held the longer one](shorter-lease-counts-too-early.md)
- [Moving the lease to another backup stalled the ledger](moving-the-lease-stalls.md)
- [A follower deleted another backup's files in a further location](follower-deletes-in-a-further-location.md)
- [A repeated `init` ignored another `--start`](repeated-init-ignores-start.md)
- [A copy trimmed its original's sources](copy-trims-the-originals-sources.md)
- [A second try at the upgrade waited beside running nodes](a-second-upgrade-waits.md)
- [An empty disk releases held timers (open)](an-empty-disk-releases-held-timers.md)
