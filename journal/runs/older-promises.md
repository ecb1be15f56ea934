# An older list of promises

[The current list](../../checks/independent/promises.tsv) has other ids. `release.py` still reads this one, since its rows name the judges.

This lists what the project's requirements (B) and its documents (D and A) promised at commit 61cd04c, about safety and about progress. It was written from those alone.
The list is frozen: a promise that is weakened in the documents is still broken. [The fault runs](fault-runs.md) say what later checks found.

- **How it is checked.** A plain name is a step of `cluster.py`, and a *judge* is a function of `checks.py` or `posted_checks.py`. Names with `@`, and the targets `node`, `shard`, `nodes`, `log`,
  `log-majority`, `logs`, `ledger`, `store`, `kafka` and `everything`, are steps of `power_cuts.py`. *By hand* means that no program here checks it, and *another application* is [`tools/fuzz`](../../tools/fuzz).
- **At 61cd04c.** *held* means that no run broke it, within the limits that its line states. *broken* means that a fault run or a review reproduced a case that breaks it.
  Only the nearest promises are marked for each bug. Most of those also break B6, B10 or B12.

At 61cd04c, 48 of the 106 promises B and D were broken, 50 held and 8 were not checked.
[At 8a69512](fault-runs.md#the-check-repeated-on-8a69512), all 115 were checked, with the nine A. Open bugs broke B2, B6, B8, B9, B11, B12, D3, D6, D11, D12, D15, D41, D46, D70 and D77, and the other 100 held.
[At 0b8b00b](fault-runs.md#the-check-repeated-on-0b8b00b), 82 held and 18 were not checked. The same were broken, but with D53 in place of D70. Three runs failed, one of them over five sends that are missing from Kafka.

## The requirements

| id | promise | source | how it is checked | at 61cd04c |
| --- | --- | --- | --- | --- |
| B1 | A result event means that the transaction's effects are durable. | requirement 1 | all of `power_cuts.py` and `cluster.py`; judge: `durable` | **broken** |
| B2 | After any crash or restart, the tables equal one serial execution of all acknowledged transactions, each applied exactly once. | requirement 1 | the same; judge: `serial`, `applied_once`, `snapshots` | **broken** |
| B3 | No result, snapshot or reader ever sees part of a transaction. | requirement 2 | the same; judge: `reads`, `snapshots` | held |
| B4 | The total money across all accounts is conserved at every snapshot. | requirement 2 | the same; judge: `money_conserved` | held |
| B5 | Events from the same stream partition take effect in input order. | requirement 3 | the same; judge: `input_order` | held |
| B6 | An event accepted into a source is eventually applied or explicitly rejected by business logic. | requirement 4 | the same, with Kafka and transactional producers; judge: `applied_once`, `one_result_each`, `progress` | **broken** |
| B7 | During splits or pauses, processing may stall, but it never diverges. | requirement 4 | `split`, `cut-links`, `isolate-*`, `pause-*`, `twin`; judge: all | held |
| B8 | Multi-key, multi-table transactions from many parallel streams are applied serializably, and nothing is lost when machines fail. | the purpose | every run; judge: all | **broken** |
| B9 | Recovery never applies an event twice or skips one, and does not stop the cluster for long. | failures at scale | `@recovery`, `@crash`, `crash-loop`; judge: `applied_once`, `progress` (two minutes; small tables only) | **broken** |
| B10 | Killing, pausing, cutting off or restarting a node may cost time, but never a right answer. | robustness | every step that strikes nodes or log servers; judge: all | held |
| B11 | A node that comes back with an old or empty disk catches up before it votes or answers. | robustness | `wipe-*`, `old-*`, `@lost-disk`, `hide-the-only-good-copy`, `@empty-broker`; judge: `real_time`, `reads`, `durable` | **broken** |
| B12 | Data that was confirmed as saved is never lost. | robustness | every run; judge: `durable`, `applied_once` | **broken** |

## The eight guarantees

| id | promise | source | how it is checked | at 61cd04c |
| --- | --- | --- | --- | --- |
| D1 | A result, on a results topic or as an HTTP 200, is never undone or changed, even if every machine loses power at once. | guarantees.md, What is promised 1 | `everything` with each moment; judge: `durable` | **broken** |
| D2 | A result that Kafka loses in a power cut is written again, with the same bytes and at the same offset (unless another writer has been there), even while the ledger is idle. | guarantees.md, What is promised 1; kafka.md, Results | `kafka`, `everything`, `lose-result-tails`; judge: `durable`, `one_result_each` (under load, not idle) | **broken** |
| D3 | Results and tables are those of running every event once, in the order of `epoch` and `position`. | guarantees.md, What is promised 2; tallyway.md, Results | judge: `serial` | **broken** |
| D4 | No result, read or snapshot sees part of an event, so money is conserved in each. | guarantees.md, What is promised 3 | judge: `reads`, `snapshots`, `money_conserved` | held |
| D5 | The events of a partition, and the lines of an HTTP batch, take effect in order; line n of the answer is the result of line n. | guarantees.md, What is promised 4; http.md, Sending events | judge: `input_order` | held |
| D6 | Every committed record of a source gets exactly one result, whatever its bytes, in the partition with the same number and in order, so that result n is at offset n. | guarantees.md, What is promised 5; kafka.md, Results | judge: `one_result_each`; `huge-record` | **broken** |
| D7 | A request that is refused (400, 401, 403, 404, 405, 413, 422, 429, 503) has no effect. | guarantees.md, What is promised 5; http.md, When the answer is not 200 | judge: `applied_once`; `flood` | held |
| D8 | A request whose outcome is unknown takes effect at most once; of a batch, only some first part does. | guarantees.md, What is promised 5; http.md, When the answer is not 200 | judge: `applied_once`, `input_order` | held |
| D9 | Each posted event reaches `<stream>.posted` once, with its result, in serial order within each partition. | guarantees.md, What is promised 5; http.md, Posted events in Kafka | judge: `posted_topic`, `applied_once` | held |
| D10 | An event, read or snapshot that begins after a result was seen comes after that result, on any node, also one with an old or empty disk. | guarantees.md, What is promised 6; http.md, Reading rows | judge: `real_time`, `reads` | held |
| D11 | Results flow while each shard has a replica that reaches its peers, and each lane has a majority of log servers that count. | guarantees.md, What is promised 7 | the masked steps of `cluster.py`, and the steps `...+sleepers+kill-logs`; judge: `progress` | **broken** |
| D12 | A lane that has lost its majority resumes by itself once all its servers run; after any other outage, results resume by themselves once the processes run again. | guarantees.md, What is promised 7 | every step's recovery; judge: `progress` | **broken** |
| D13 | A failed broker delays only its own partitions, and no posted event. | guarantees.md, What is promised 7; kafka.md, Which brokers hold what | `kill-broker`, `pause-broker`, `pause-brokers`; judge: `progress` (one triple only) | **broken** |
| D14 | A node that finds one of the documented assumptions broken says why, and stops, unless holding one partition is enough. | guarantees.md, What is promised 8 | by hand: unsafe topics, deleted input, lost topics, restored log disks | **broken** |
| D15 | No answer depends on a wall clock, and one machine's wrong clock hurts only the clients on that machine, however wrong it is; `wrong_clock` names it. | guarantees.md, What they assume; http.md, Clocks | `chaos --operations clock-ahead,clock-behind`; judge: `key_window` for a client's clock | **broken** |

## The order log

| id | promise | source | how it is checked | at 61cd04c |
| --- | --- | --- | --- | --- |
| D16 | No node reads a batch before a majority of its lane has fsynced it, and none that was read is lost or changed, even in a power cut on every server. | guarantees.md, The order log | `logs`, `ledger` and `everything`, with `@trim`, `@crash` and `@recovery`; judge: `durable` | held |
| D17 | One log server of three (two of five) may come back with an old, empty or damaged disk; it counts toward no majority until it has caught up, and rejoins by itself. | guarantees.md, The order log; order-log.md, When a server starts | `wipe-log`, `old-log-disk`, `corrupt-log-disk`, `@lost-disk` | **broken** |
| D18 | The log goes on without any one server of three (two of five), whether it is killed, paused or cut off. | guarantees.md, The order log; order-log.md, When a leader fails | `log`, `pause-log`, `isolate-log`; by hand: an idle log | held |
| D19 | If two or three servers restart, and at most one disk is old, empty or damaged, the log resumes by itself once all run, and nothing is lost. A plain power cut halts nothing. | order-log.md, When a majority starts, and When old disks come back | `log-majority`, `logs`, `everything`, `kill-logs-*`, `reboot-logs-*`; judge: `progress`, `durable` | **broken** |
| D20 | Log servers can be added, replaced and removed under load; `order-log apply` is safe to interrupt and repeat, and processes with an old file follow it within seconds. | order-log.md, Adding, replacing and removing servers | `@log-apply`, `replace-log-servers`, `five-log-servers` | **broken** |
| D21 | A log server's `/readyz` is 200 only if it counts in every lane that it should hold, so a rolling replacement that goes by it loses nothing; a restart that `status` calls safe stops nothing. | order-log.md, Looking at it | `replace-log-disks`, `restart-log-servers`, `restart-what-is-safe` | held |
| D22 | `order-log recover --without` lets the ledger go on without a server that is gone and loses nothing; it is refused if another copy is empty or damaged, is safe to repeat, and that server never votes again. | order-log.md, Going on without a server | `@without`, `go-on-without-log-server`; by hand: the refusal | **broken** |
| D23 | Full or overloaded log disks make batches wait and lose none, and the ledger resumes by itself as soon as there is room. | order-log.md, A full disk | `full-log-disk` (one server only) | **broken** |
| D24 | With a majority's disks empty or damaged, the ledger waits for an operator and says so; it never begins an empty log by itself, and never goes on against a result in Kafka or a checkpoint. | guarantees.md, The order log; order-log.md, Losing a majority | by hand: two empty disks, then the old ones back | held |
| D25 | If `order-log recover --accept-data-loss` says that the log is whole up to epoch E, no result in Kafka is lost or changed, and what survived is not run twice under its key. | order-log.md, Recovering from the survivor | `recover-from-survivor` (a complete survivor only) | held |
| D26 | A lane that resumes without records that a node, a checkpoint or a result in Kafka remembers halts the ledger within about three seconds; a witness that is down halts it on its return. | order-log.md, When old disks come back | `restore-log-disks` (not each witness alone) | **broken** |
| D27 | Putting the newer disks back after such a halt loses nothing, and a server never overwrites a copy with committed records that the running lane lacks. | order-log.md, When old disks come back, and Copies that were set aside | `restore-log-disks` (not the copies that are set aside) | **broken** |
| D28 | A log server refuses another ledger's folder, and turns away anybody who expects another ledger or name; of two with one name, one stops. | order-log.md, Security | by hand: two servers on one folder | held |

## Posted requests

| id | promise | source | how it is checked | at 61cd04c |
| --- | --- | --- | --- | --- |
| D29 | Copies of a request under one `Idempotency-Key`, sent to any nodes within the window, run once, and every 200 has the same bytes, through crashes of every node, restores, resizes and new versions. | http.md, Retrying safely | judge: `same_answer`, `applied_once` | **broken** |
| D30 | Each key keeps its answer for the rest of its window when lanes are added or retired. No key is forgotten early, not even at the memory bound. | reconfiguration.md, The lanes; http.md, Retrying safely | `@lanes`, `@resize`, the steps of `lanes.py`; judge: `same_answer`, `one_request_a_key`, `key_window` (not the memory bound) | held |
| D31 | A key with another route, stream or body gets 422 and has no effect; a key whose request was refused may be used again; a batch that ran only in part is finished by the next copy. | http.md, Retrying safely | judge: `one_request_a_key` | held |
| D32 | A copy with the same `Idempotency-Time` that comes after the window gets 504 with `expired`, and never runs again, however late it is; a read of the tables then tells the outcome. A time over 30 s ahead gets 400. | http.md, Retrying safely, Clocks, and When the answer is not 200 | judge: `key_window`, with a short window | **broken** |
| D33 | A node that was paused for more than 5 s takes no more events from the connections that were open when it woke. | http.md, Retrying safely | `wake-with-requests-waiting` | held |
| D34 | Under overload, a request waits its turn or gets 429 with `Retry-After`, and a refused one never runs; reads do not pass through the window. | http.md, Overload | `flood`, `flood+pause-logs` | held |
| D35 | An outage of Kafka delays no posted event and no read, even on a node that starts during it, up to `posted_backlog_events`; the records are published once each when Kafka is back. | http.md, Posted events in Kafka | `pause-brokers`, `restart-without-brokers`; by hand: the bound | held, but with a tiny bound of 4,000 on four lanes, requests got 504 and not 429 |
| D36 | A request is answered within the documented waits (30 s for a result, about 15 s for a read), with one of the documented statuses, whatever its bytes. | http.md, When the answer is not 200, and Limits | judge: `progress` for statuses; `edges.py` for reads | held for statuses; the waits were not checked |
| D37 | `POST /v1/checkpoints` answers only once a checkpoint holds every result seen before. | http.md, first table | by hand | held |
| D38 | With the Python and Java libraries, every event ends in a result (it ran once), `NotApplied` (no copy ever has an effect) or `OutcomeUnknown` (at most once); with one batch in flight, a stream keeps its order. | examples/clients/README.md, Libraries for HTTP | by hand, Python only; `checks/operations/clients` | **broken** |

## Kafka

| id | promise | source | how it is checked | at 61cd04c |
| --- | --- | --- | --- | --- |
| D39 | An event that Kafka acknowledged with `acks=all` survives even if every broker loses power at once. | kafka.md, Power loss | `kafka`, `everything`, with fsynced sources; judge: `applied_once` | held |
| D40 | With `flush.messages=1` on `__transaction_state`, a producer's committed transaction survives a power cut too; without it, nodes raise `unsynced_transactions`. | kafka.md, Power loss | the same, with transactional producers; by hand: the alert | held |
| D41 | The ledger reads what a `read_committed` consumer would: committed transactions run, aborted ones get no result, and an open one holds up only its own partition and raises an alert after about 16 s. | kafka.md, Topics, and Odd batches | transactional producers in every Kafka run; by hand: an open transaction | **broken** |
| D42 | With unsynced sources, events that had reached the order log still get their results after Kafka loses them, and none of the new records under reused offsets is skipped. | kafka.md, Power loss; operations.md, LedgerlineSourceLostTail | `cluster.py --unsynced-sources`; `machines.py --power-cuts` | **broken** |
| D43 | `init` and every node refuse unsafe topic settings and name the fix; a running node raises `unsafe_topic` within 5 s. | kafka.md, Topics | by hand; `fix-topics` | **broken** |
| D44 | Partitions may be added to a source at any time; the nodes notice within seconds, and add the results partitions. | kafka.md, Topics | `add-partitions`, `add-partitions-unseen` | held |
| D45 | The ledger trims only sources that it created, and a record only `trim_sources_after_seconds` after a complete checkpoint covered it; timestamps do not matter. | kafka.md, Retention | by hand, with 20 s | held |
| D46 | Nothing that a source holds stops the ledger or a node; odd batches run as Java's consumer reads them, or are `malformed`, the same on every replica. | kafka.md, Odd batches, and What stops a node | `edges.py`, `huge-record` | not checked |
| D47 | Deleted, compacted or unreadable input is never passed over in silence: it holds only its own partition, with an alert, and `skip-input` gives up exactly the named offsets, on every replica and after any restart. | kafka.md, Odd batches; operations.md, LedgerlineSourceHeld | `edges.py`; by hand: a hold and a skip while the lanes change | **broken** |
| D48 | Foreign records in a results topic are stepped over with an alert: no result is lost or repeated, no node stops, and the documented header tells them apart. | foreign-records.md | `foreign-result`, `foreign-posted-result` | held |
| D49 | A results partition whose count cannot be proven is held alone, with nothing lost, until `results release`; results that Kafka refuses wait, and are then published once each. | foreign-records.md, When a partition is held; operations.md, LedgerlineResultsRefused | `chaos --operations release-results` | not checked |
| D50 | A deleted or recreated topic is neither read nor written, and everything else goes on; `topics replace` is safe to repeat, publishes every kept result in order, and runs no source twice. | operations.md, LedgerlineTopicLost | `@replace-topic`, `replace-results-topic`; by hand: a deleted source | held |
| D51 | Nodes wait out any outage of Kafka, also when they start; with the documented settings, a dead or paused broker stalls its own partitions for about a second at most. | kafka.md, When a broker fails; README.md | `restart-without-brokers`, `kill-broker` (the time needs idle machines) | held, but for the time, which was not checked |
| D56 | If only one broker's disk is lost, and it is started only after `kafka lost-disk` has succeeded, no acknowledged event of a fsynced source is lost. | brokers.md, Replacing a broker's disk | `--local` with `...+lose-the-last-disk` | **broken** |
| D57 | None of the states that raise an alert loses an event that has a result, short of losing a majority of the log servers' disks; a lost tail of a source raises `source_lost_tail`. | operations.md, Runbooks | `@empty-broker`; judge: `durable` | held: the results stood. But no alert names unread events that are erased |

## Nodes, checkpoints and snapshots

| id | promise | source | how it is checked | at 61cd04c |
| --- | --- | --- | --- | --- |
| D58 | A node's disk is only a cache: any node, or all, can be killed, wiped, or given an old or damaged disk, and restores itself from the checkpoints. A kill is as safe as SIGTERM. | operations.md, first paragraph, and Routine work; state-store.md, When the folder is not right | `node`, `shard`, `nodes`, `wipe-shard`, `old-disks-everywhere`, `corrupt-disk` | **broken** |
| D59 | A torn, damaged or missing image or filter, or a folder that was left by a crash or in the middle of a flush, is noticed and rebuilt, and changes no result. | state-store.md, When the folder is not right | `@image`, `@checkpoint`, `spoil-images`, `spoil-filters`, with `--crowd` | held |
| D60 | A node refuses a folder that is in use, or is another ledger's, shard's or application's, and changes nothing. | state-store.md, When the folder is not right | by hand: a folder in use | held |
| D61 | A node on a full or failing disk falls behind or waits, and goes on by itself once the disk works. | state-store.md, When the folder is not right | `full-disk` | held |
| D62 | A node's `/readyz` fails while it restores, catches up or is cut off, and a ready node can stand in for its sibling. | operations.md, Looking at it | `restart-nodes`, `replace-node-disks` | held |
| D63 | While the checkpoint store is down, slow or full, events go on up to the memory bound and then wait; nothing is lost, and checkpoints resume by themselves. | checkpoints.md, When the checkpoint store fails | `store`, `pause-store`, `cut-store` (not up to the memory bound) | held |
| D64 | A checkpoint store in a folder, and the S3 server of `local`, lose nothing in a power cut. | checkpoints.md, first section; local-cluster.md, Breaking it | `store@checkpoint`, `everything@checkpoint`, with each `--store` | held |
| D65 | Damage to any object of the checkpoint store is reported with its name, and never read as data. | checkpoints.md, How a checkpoint is made | by hand: one flipped bit in each object, then an export | **broken** |
| D66 | Collection keeps the newest three checkpoints, pinned ones, results until Kafka has held them for 12 minutes, and answers for as long as their keys are remembered. | checkpoints.md, What is deleted | `garbage-collection`, `new-bases`, `slow-copy` (not the 12 minutes) | not checked |
| D67 | If two replicas disagree, the ledger halts, and no node starts until an operator acts. | checkpoints.md, How a checkpoint is made; applications.md, What your code must promise | needs an impure application | not checked |
| D68 | An export holds every event that was acknowledged before the call, and equals the serial run at its epoch. One live replica of each shard is enough; with no node running it replays the order log, and needs no Kafka. | checkpoints.md, Snapshots; commands.md, snapshot export | `@export`, `export-without-nodes`; judge: `snapshots`, `real_time` | **broken** |
| D69 | An earlier export is replaced only once the new one is whole and synced, through a kill or a power cut; loading refuses one that is unfinished, damaged or lacks `snapshot.json`. | checkpoints.md, Snapshots | `embedded.py`; by hand: a power cut in an export | **broken** |
| D70 | Starting over by the runbook, or with `init --from-store`, keeps every acknowledged event and applies none twice, while producers keep writing. | operations.md, Starting over; large-tables.md, Restoring into a new cluster | by hand, under a producer and after changes of the lanes; `copy-ledger` | **broken** |
| D71 | `init` refuses to guess where to start in sources that hold records, and each `--start` applies exactly what it says; an interrupted `init` can be repeated, and bad starting tables leave no ledger behind. | checkpoints.md, Starting tables, and Where a ledger starts | `embedded.py` for bad tables; by hand: `--start export` | **broken** |
| D72 | Two ledgers never share results topics: a second is refused, and of two `init`s that race, one wins. | checkpoints.md, Where a ledger starts | by hand: a second `init` | held |

## Reconfiguration

| id | promise | source | how it is checked | at 61cd04c |
| --- | --- | --- | --- | --- |
| D73 | Shards, replicas and machines can be changed under load, and no event is lost or run twice; nodes that are no longer listed exit by themselves. | reconfiguration.md, The layout | `@resize`, `resize`, `replace-node` | held |
| D74 | Lanes can be added, retired and dealt other partitions (`--balance`) under load, and no event is reordered, lost or doubled; adding lanes bears one log server that is down. | reconfiguration.md, The lanes; guarantees.md, The order log | `@lanes`, the steps of `lanes.py` | **broken** |
| D75 | A reconfiguration that is interrupted before approval leaves the ledger as it was, and can be repeated or cancelled; after approval the nodes finish it by themselves, through crashes at any step and an outage of the store. | reconfiguration.md, When something goes wrong | `@lanes`, `@resize`, `interrupted-resize`, `cancelled-resize` | **broken** |
| D76 | A node that sleeps through a reconfiguration finds the new one within 10 s of waking, and one that starts with an old file follows the ledger; neither gives a wrong answer. | reconfiguration.md, When something goes wrong | `...+sleepers`, `...+old-disks` (not the 10 s) | held |
| D77 | A new version begins at one epoch, and every epoch is run and replayed by the version that it had; a node without the version refuses to run, and `build` refuses an incompatible one. | reconfiguration.md, The version | `@version` (versions with the same rules only) | **broken** |

## Applications and limits

| id | promise | source | how it is checked | at 61cd04c |
| --- | --- | --- | --- | --- |
| D78 | An event that is rejected, panics, uses an undeclared key or cannot be encoded writes nothing (unless it asks to keep its writes), and the stream goes on. | applications.md, Keys and transactions, and Results | needs another application | not checked |
| D79 | Only an event's own size can reject it; whatever else is too large waits or runs in parts, and gives exactly the serial result, with every layout and in every replay. | limits.md | `--crowd`, `huge-record` (Tallyway reaches few of the limits) | not checked |
| D80 | No input takes a node more than a quarter past `memory_mib`. | limits.md, What a node needs for the worst case | needs another application; `edges.py` for reads | **broken** |
| D81 | Rows that expire vanish at the same epoch on every replica and in every replay, and never before their lifetime. | applications.md, Rows that expire | needs another application | **broken** |
| D82 | An event that hangs or crashes the application loses nothing, and is named; `poison reject` gets past it, is refused if any result may depend on it, and its verdict lasts. | poison.md | needs another application | **broken** |
| D83 | Tallyway follows its ten rules and its strict parsing exactly, and passes the conformance vectors. | tallyway.md | judge: `serial` | held |

## The embedded ledger

| id | promise | source | how it is checked | at 61cd04c |
| --- | --- | --- | --- | --- |
| D84 | After a kill or a power cut, the embedded ledger replays its order log, and every result stands. It is as durable as its one disk. | embedded.md; guarantees.md, What they assume | `power_cuts.py --embedded`; `embedded.py` | held |
| D85 | On a full disk it holds results back, answers 503 and resumes when there is room; if an fsync fails it stops, and gives no result for what it was syncing. | embedded.md | by hand: a full and a failing disk | held |
| D86 | It refuses a folder that is in use, is not a ledger's or has a corrupt order log; a deleted `store/` is rebuilt; on SIGTERM it exits with 0 after 3 s at most for requests. | embedded.md | `embedded.py` | **broken** |

## Security and tools

| id | promise | source | how it is checked | at 61cd04c |
| --- | --- | --- | --- | --- |
| D87 | Nodes and log servers refuse to listen beyond loopback unless secured or told otherwise, and a ledger without tokens answers 403 to web pages. | security.md, first section, and Web pages | `edges.py`; by hand | held for the address; web pages were not checked |
| D88 | With tokens, each role may do only what the table says; with mesh TLS, only holders of a certificate reach nodes and log servers; no secret appears in a log or an error. | security.md, Configuration | by hand, on `local up --secure` | held |
| D89 | Hostile bytes or connections on any port end in an error, within the documented bounds, and never in a panic. | security.md, Limits on each port, and What is not covered | `garbage` | **broken** |
| D90 | `status` says what is wrong and what to do, causes first, and each alert has a runbook that works. | operations.md, Looking at it, and Runbooks | only as far as the steps follow `status` | **broken** |
| D91 | `doctor` changes no setting, touches none of the ledger's data, cleans up after itself, ends within a minute, and fails on a problem. | doctor.md | by hand | held |
| D92 | `local up` starts whatever is down, also after any process was killed, paused or wiped (the S3 folder and a majority of log disks apart), and returns when the cluster serves. | local-cluster.md, Breaking it | `cluster.py --local` | **broken** |
| D93 | `verify` and `chaos` fail if a result, a read or a snapshot breaks a promise. | trials.md, What verify checks; chaos.md, The checks | the project's own planted faults | **broken** |
| D94 | The files in `deploy/` load, and their probes and restart rules make updates and drains take one log server and one node at a time, and lose nothing. | deploy/README.md | needs a container runtime | not checked |

## Added on a second reading

The documents of 61cd04c promise these too.

| id | promise | source | how it is checked | at 61cd04c |
| --- | --- | --- | --- | --- |
| A1 | A read returns the row of exactly the key that it names, whatever characters the key has. | http.md, Reading rows | the readers of `cluster.py`; `tools/fuzz`, for awkward keys in `POST /v1/reads` only | **broken** |
| A2 | No result depends on whether a table is resident, cached or on disk, and a look-up behind a filter is exact. | state-store.md | `--crowd` with `less-memory` and `spoil-filters`; `tools/fuzz` | held in `tools/fuzz` |
| A3 | The nodes change no broker's settings, and move no replica or leader. | brokers.md | by hand | not checked |
| A4 | The checkpoint store's locations are fixed in number and order, any other list is refused, and a store that is moved as documented loses nothing. | checkpoints.md, first section | by hand | **broken** |
| A5 | An export leaves the other files in its folder alone, and a second export to that folder is refused meanwhile. | checkpoints.md, Snapshots | by hand | not checked |
| A6 | An embedded ledger's folder can be backed up while it is stopped or from a file system snapshot, and a lost `ledgerline.toml` can be written again. | embedded.md | by hand | **broken** |
| A7 | The ledger's time stands still while it is down, and a stall adds at most a minute. | applications.md, Rows that expire | needs a stall of minutes, with `tools/fuzz` | **broken** |
| A8 | A node refuses a folder of another format, and refuses to start with less than 512 MiB. | state-store.md, When the folder is not right; limits.md | `embedded.py`, for the memory | held for the memory |
| A9 | A first `local up` that fails removes what it made, Ctrl-C stops only the processes that it started, and `local down` stops them all and keeps the data. | local-cluster.md | `down-twice`, with `--local` | not checked |

## Native topics

These were listed at acc7d65, from the requirements and the documents, before any of the code was read. Steps are those of `native.py`, and judges those of `native_checks.py`.
[The fault runs](native-topics-check.md) say what was found.

| id | promise | source | how it is checked |
| --- | --- | --- | --- |
| N1 | An acknowledged event is durable, at the offset that its producer was told, through any power cut, resize or change of lanes. That holds in every codec, with or without idempotence, and with `acks=1`. | the requirements; native-topics.md, Topics | every step; judge: `acknowledged` |
| N2 | An idempotent producer's events take effect once and in order, whichever nodes they reach. Neither of librdkafka's known bugs can lose or double one. | the same | judge: `once_in_order` |
| N3 | A source holds each event as it was sent, with its key, timestamp and headers, and nothing that nobody sent. | native-topics.md, Topics | judge: `as_sent` |
| N4 | Every event has exactly one result, in the same partition and at the same offset, keyed by its id. | the same; tallyway.md, Results | judge: `serial` |
| N5 | The results are those of one serial run, in an order that rises with each partition's offsets. An event that is sent after a result was seen comes later. | tallyway.md, Results | judge: `serial`, `real_time` |
| N6 | Offsets and bytes are the same on every replica, and never change. | the requirements | judge: `same_bytes` |
| N7 | A consumer with default settings misses no record and is never rewound. It can start at the beginning, the end or a time. | the requirements; native-topics.md, Topics | judge: `consumers`, `fresh_ends`; by hand: a time |
| N8 | A group's confirmed commit is as durable as an event. When a coordinator fails, another goes on with the same members, without a rebalance. | native-topics.md, Consumer groups | judge: `consumers`; each run prints its assignments |
| N9 | Records are kept by time and size, for a week by default. A consumer that reads days behind does not slow the ledger. | the requirements | not checked, but that nothing is deleted early |
| N10 | A stalled ledger holds its producers back, and overload is never an error. Producers and consumers resume by themselves after any outage. | native-topics.md, Topics, and What is supported; guarantees.md, What is promised 7 | every step; judge: `no_errors` |
| N11 | Any node takes any event. When one node stops, dies, lags or is cut off, clients wait no longer than the table says. | native-topics.md, Failover | each run prints the longest waits of each step, and judges none |
| N12 | A consumer with `client.rack` reads from a replica in its zone, if the partition has one. | native-topics.md, Failover | only that it misses nothing |
| N13 | A batch beyond a limit gets `MESSAGE_TOO_LARGE`, and one that a consumer could not read is refused whole. Transactions, other topics, more partitions and unknown requests get Kafka's proper error at once. None has an effect. | the requirements; native-topics.md, What is supported | by hand |
| N14 | The memory of connections, producers and groups is bounded. Beyond loopback, the port needs TLS and tokens, with the roles of HTTP. | the same | not checked |
| N15 | A move from an outside Kafka keeps the tables, and the ids that streams remember. | native-topics.md, Moving from an outside Kafka | not checked |

## Outputs and time

These were listed at 50c349b2, from the requirements and the documents. Steps are those of `outputs.py`, and judges those of `output_checks.py`. A *suite* is a test that the feature's author wrote.
[The fault runs](outputs-check.md) say what was found.

| id | promise | source | how it is checked |
| --- | --- | --- | --- |
| O1 | All events of an epoch see one calendar time, from the order log, which never runs backwards. | the requirements; timers.md, Where the time comes from | every step; judge: `calendar` |
| O2 | A timer is set, moved or cancelled atomically with its transaction's writes. A cancelled one never runs, but may get `timer_withdrawn`. | the requirements; timers.md | judge: `serial`; moving only by `simulate --timers` |
| O3 | A timer fires once, as a transaction, never early, and identically on every replica and in every replay. Its result is in `<stream>.posted`. | the same | judge: `serial`, `calendar`, `never_taken_back` |
| O4 | Timers survive restarts, resizes, exports and new versions. Those that fell due in an outage fire afterwards, even if no event comes. | the same | `everything`, `@resize`; judge: `serial`; versions only by `simulate --timers --reconfigure` |
| O5 | In a cluster, one machine's wrong clock fires no timer early, even with a zone down. | the same | only by the suite `holds`, and `simulate --timers --wrong-clock` |
| O6 | An enqueued event runs once, later, and in order for its key. | the same | judge: `serial` |
| O7 | A loop of enqueued events neither starves input nor fills memory. | the same | by hand |
| O8 | Each emitted record appears exactly once, through any fault, and is never taken back. An abort or a repeated id emits nothing. | the requirements; outputs.md, What is promised | every step, on native topics and on Kafka; judge: `emits`, `never_taken_back`; headers only by `simulate --outputs` |
| O9 | Records are in serial order, in the partition that Java's producer would choose. | the same | judge: `emits`, `feed` |
| O10 | Any node serves every output over HTTP, at a Kafka consumer's offsets. | outputs.md, Reading over HTTP | judge: `never_taken_back` |
| O11 | Inserts, updates, deletes and expiries appear in the feed once and in order for each key, one for each transaction and row, with whole rows before and after, in Debezium's envelope. | the requirements; change-feed.md, A change | judge: `feed`, with and without `--schemas`; expiries by hand, and by `simulate --outputs --expiry` |
| O12 | Existing sinks can read the feed. | the requirements | not checked |
| O13 | Each epoch with changes or a checkpoint has one marker, with the right counts. | change-feed.md, Markers | judge: `markers` |
| O14 | A snapshot and the feed from its epoch equal any later snapshot. The feed can be turned on for a running ledger. | the requirements; change-feed.md | `@feed`; judge: `serial`, `feed`, which hold both against one run |
| O15 | Every commit of the PostgreSQL sink holds whole epochs, so money is conserved there. It can be killed at any time, and waits out outages. | the same | `--sink`, which reads twice a second; judge: `serial`; PostgreSQL's outages only by the suite `outputs` |
| O16 | Decimals, 128-bit integers, UUIDs, timestamps, bytes, lists and structs have their proper types in CSV, Parquet, JSON and the feed. | the requirements; columns.md | by hand; judge: `serial`, `feed`, for the types of cards |
| O17 | An undeclared output, or too many or too large emits, rejects that event alone, with nothing written. | the requirements; outputs.md, Limits | by hand |
| O18 | A missing or unsafe output topic is named with its fix, and stops no node. A slow output holds back new events at its bound, and never drops a record. | the requirements; outputs.md, Where the records go | by hand, but for the bound |
| O19 | No input takes a node more than a quarter past `memory_mib`, with timers or a feed as without. | limits.md | by hand |
| O20 | A page of an ordered table shows every event of the epochs before its own and no other, and `next` is null exactly when no row follows. | ordered-tables.md, Reading pages | judge: `serial`, for first pages |
| O21 | A repeat is rejected as `id_reused`, with `body_differs`, exactly when its values are not the first event's. | applications.md, Running each id once | judge: `serial` |
| O22 | Unused, all this costs the main job 3% at most. With a feed for wallets and merchants, 250,000 events/s are held, and changes arrive at a p99 of 150 ms. Ten million pending timers slow nothing, a timer is 100 ms late at most at the p99, and a million at once do not stall input. | the requirements | not here; see [the benchmarks](../../docs/reference/benchmarks.md) |

## Scopes and indexes

These were listed from the requirements and the documents, on the day that they were built. Steps are those of `scopes.py`, and judges those of `scope_checks.py`.
[The fault runs](scopes-check.md) say what was found.

| id | promise | source | how it is checked |
| --- | --- | --- | --- |
| S1 | Under a declared parent, an event may append with a key that it computes, delete, and read from either end. That is serializable, with no phantom. | the requirements; scopes.md | every step; judge: `serial` |
| S2 | That holds for tables larger than memory. | the requirements | not here |
| S3 | Scans and look-ups see the event's own writes, and return fewer rows than asked only if there are no more. | scopes.md, Scans; indexes.md, In a transaction | judge: `serial` |
| S4 | An event may use a key that another row holds. A look-up, even one that finds nothing, holds at the event's place in the serial order. | the requirements; scopes.md | judge: `serial` |
| S5 | It is one event with one result. No client sees a retry, and a discarded attempt leaves no row, timer or change. | the same | judges: `inputs`, `serial`, `feed` |
| S6 | A partition's events take effect in input order, and an event whose keys keep changing still finishes. | the requirements | judges: `input_order`, `inputs` |
| S7 | A page is one point of the serial order, in either direction, and is never older than a result that was seen. `next` is null exactly when no row follows. A row that exists throughout appears once, and no row twice. | the requirements; ordered-tables.md, Reading pages | judge: `serial`, for all pages; not `min` and `max` |
| S8 | An index is kept in the same transaction as its table, so the two never differ. A row with `None` is left out, and a value's rows are ordered by `sorted_by` and then by key. | the requirements; indexes.md | judge: `serial`, whose model has no index |
| S9 | No two rows ever have one unique value, though two may swap. The event that would break that is rejected with a reason, and writes nothing. | the same | judge: `serial` |
| S10 | A page of an index over HTTP has exactly the rows that had the value at its point, and is never older than a result that was seen. Like any read, it never shows part of an event. | indexes.md, Over HTTP; http.md, Reading rows | judge: `serial` |
| S11 | A new version can add an index to a table that has rows, under load, with unchanged handlers. A node that is killed begins again. | the requirements; indexes.md, Adding one | `@version` |
| S12 | An index that cannot be built names the offending keys, and the old version runs on. | the same | `refused`; one that breaks after the trial only by the suite `added_indexes` |
| S13 | Indexes are built from starting tables, with the same refusals, and appear in no export or feed. | indexes.md, With other features | every run, and `--feed`; refusals by hand |
| S14 | An index is restored from a backup with its table. | the same | `--restores` |
| S15 | An index loses an expired row exactly when its table does, which frees a unique value. | the same | judge: `serial`, on `leases` |
| S16 | An index goes by the default of a column that older rows and handlers lack. | the same | judge: `serial`, on `users_by_level` |
| S17 | A scan past its bound, too deep a chain, too long an entry or a broken `leaves` rejects that event with a clear reason, and writes nothing. One at the bound runs. | the requirements; scopes.md, Limits; indexes.md, What it costs | judge: `serial`; not `changes_only`, nor the limits of 64 MiB and 10,000 keys |
| S18 | The client libraries and the console read pages. | the requirements | only by `checks/operations` |
| S19 | `cards` has statements, refunds by payment and customers by e-mail. | the requirements | only by the suite `holds` |
| S20 | `tpcc` has all five transactions. Its consistency conditions hold in snapshots under load and faults, and PostgreSQL gives the same tables for the same order. | the requirements | only by the suite `tpcc_faults` |
| S21 | Unused, all this costs the main job 3% at most. Tallyway with statements holds 250,000 events/s and 5,000 pages/s. TPC-C reaches 100,000 transactions/s, and twice PostgreSQL's. | the requirements | not here; see [the benchmarks](../../docs/reference/benchmarks.md) |

The documents promise less than the requirements in three places. Events wait while an index is built, and posted ones get 503 (S11).
A burst of events with thousands of rows each can exceed `memory_mib` (O19). A backup lacks the last moment before an index is added (S14).

## Where the documents promised less than the requirements

The requirements have no conditions. Each of these is a condition, an assumption or a disclaimer that the documents added at 61cd04c.

| # | the documents say | which narrows | source |
| --- | --- | --- | --- |
| L1 | A broker that was the last in sync, and is started on an empty disk without `kafka lost-disk`, erases its partitions. Unread events are "gone without a trace". One lost disk is enough if the others were down or behind, as they are after any power cut of a healthy triple. | B6, B11, B12 | brokers.md, What two copies risk; guarantees.md, What they assume |
| L2 | Kafka 4.4 can lose a producer's committed transaction, with every disk intact, and no alert is raised. `guarantees.md` does not list this. | B6, B12 | brokers.md, What two copies risk |
| L3 | A committed transaction survives a power cut only if `__transaction_state` is fsynced. Plain `init` does not set that, and nodes only raise an alert, if they may describe the topic. | B6, B12 | kafka.md, Power loss |
| L4 | Producers must use `acks=all`, and end their transactions. A hanging one holds its partition until an operator aborts it. | B6 | guarantees.md, What they assume; operations.md, LedgerlineOpenTransaction |
| L5 | Results are not fsynced. They are kept for only 12 minutes, after which a loss in Kafka is final. A consumer with default settings can miss results after a power cut. | B1, B12 | kafka.md, Results; kafka-clients.md, The settings |
| L6 | A replaced results topic gets only the results that are still kept, and may repeat some. Unread events of a deleted source, and deleted, compacted or unreadable input, get no result. | B1, B6 | operations.md, LedgerlineTopicLost and LedgerlineSourceHeld |
| L7 | "Exactly once" is for a record, and not for an event: a producer's retry, or a resent request without a key or after its window, runs again. | B2 | guarantees.md, What is not promised; http.md, Retrying safely |
| L8 | A new ledger knows no idempotency key of the old one, and events that are posted after its export are not in it. The export only warns if a node runs. | B2, B12 | operations.md, Starting over |
| L9 | At most one of three log disks may be lost, damaged or old. Beyond that, answered events can be lost, or run again with other results. | B1, B2, B12 | guarantees.md, What they assume; order-log.md, Losing a majority |
| L10 | Old log disks go unnoticed without a witness. A witness gets only one second, so clients may see two histories. A node's note trails by up to a second. | B2, B7, B11 | guarantees.md, What is not promised; order-log.md, When old disks come back |
| L11 | A zeroed sector or a lost end of a log looks like an old disk and not a damaged one. A newer disk's last second can be overwritten. | B11, B12 | order-log.md, Disks and memory, and Copies that were set aside |
| L12 | After a majority has restarted, a lane needs **all** its servers, or an operator. So one dead server and one restart stop the ledger for as long as nobody acts. | B6, B9, B10 | guarantees.md, What is promised 7 |
| L13 | The checkpoint store has no second copy. One lost or damaged object must come from a backup, and every location is needed. | B8, B12 | guarantees.md, What they assume; checkpoints.md, When the checkpoint store fails |
| L14 | The embedded ledger is as durable as its one disk. With an impure application, or changed logic under one version, its replay changes results in silence. | B1, B2 | embedded.md; applications.md, What your code must promise |
| L15 | An impure application may not be caught before a result is out, or at all with one replica. A changed `placed_by` can go unnoticed, and makes rows seem absent. | B2, B4, B7 | guarantees.md, What is not promised; reconfiguration.md, The version |
| L16 | An event that hangs or crashes the application stops the whole ledger until an operator acts. Some crashes name no event. `poison reject` relies on four assumptions. | B1, B6 | poison.md |
| L17 | The engine itself rejects events, as `malformed`, `too_large`, `too_many_keys`, `panicked` or `poison`, which is not business logic. | B6 | applications.md, Results; limits.md |
| L18 | There is no bound on time. At 400 GB a restart of every node stops results for 18 s. | B9 | guarantees.md, What is not promised; README.md |
| L19 | Kafka 3.9 waits for the very broker that was last in sync. | B6 | kafka.md, When a broker fails |
| L20 | A writer that forges the ledger's header, or races under its producer id, can swallow or fake results. A refilled and deleted tail of results can go unnoticed. | B1 | guarantees.md, What they assume, and What is not promised |
| L21 | CSV files of an export that are copied alone are not checked. | B4 | guarantees.md, What is not promised |
| L22 | With one or two clocks, a wrong one refuses correct clients, also after it is put right. | B10 | http.md, Clocks |
| L23 | Settings and flags give events up by name: `allow_event_loss_...`, `--accept-data-loss`, `--accept-missing-events`, `skip-input`, `--start latest`, `results release`. | B6, B12 | guarantees.md, What is not promised |
| L24 | A reconfiguration needs a running ledger, so a shard whose machines are all gone must first come back under an old name. | B10 | reconfiguration.md, The layout |
| L25 | Machines do not fail by malice, disks honour fsync, and a supervisor restarts processes. Nothing in `deploy/` was ever run, nor was Amazon's S3. | B8 | guarantees.md, What they assume; deploy/README.md |

## Backups and another region

These were listed from the requirements and the documents, on the day that they were built. Steps and endings are those of `restores.py`. "The suite" is `backup`, which the feature's authors wrote.
[The journal](../checking-backups-and-schemas.md) says what was found.

| id | promise | source | how it is checked |
| --- | --- | --- | --- |
| BK1 | A follower can be killed at any point, paused or run twice, and leaves one unbroken backup. | the requirements; backup.md | `followers`, `followers@paused`, `everything`; every run has two |
| BK2 | One that was away for hours catches up. It needs no restart for a new layout, version or log servers. | the same | `followers@away+resize`, for 45 s only; `@resize`, `@lanes`, `version`; not new log servers |
| BK3 | A backup names the moments that it lacks, and keeps every moment of its stated time. Its lag is a metric, an alert and a line in `status`. | the same | only the suite |
| BK4 | With every node, log server and the first store gone, the restored ledger equals the serial run up to its last epoch, in any layout. Every restored answer is the one that was given. | the same | every ending; judge: `serial`, `inputs`, `never_taken_back` |
| BK5 | `--epoch` and `--at` give the tables after exactly that whole epoch, across resizes and versions. | the same | `--moments`, as exports in CSV; judge: `serial` |
| BK6 | Timers, outputs, the change feed and native topics come along, and go on at their offsets. | backup.md, Restoring | judge: `serial`, `emits`, `feed`, `markers` |
| BK7 | So do idempotency keys, producers' sequences, groups' offsets and indexes. | the same | `Retriers`; one address in a unique index |
| BK8 | `init --from-backup` can be killed and run again. | the same | every run kills it at ever later points |
| BK9 | `backup verify` needs no ledger, and names each missing or damaged file. No restore from a damaged backup is wrong. | backup.md, Verifying | every run, for a whole backup; checks/formats, for damaged checkpoints; other damage only by the suite |
| BK10 | A moment that it lacks is refused with the range that it has. So are a target that is not empty, another ledger's backup, and a binary that lacks a version. | the requirements | every run, for the first and third; a drill's folder by hand; the last only by the suite |
| BK11 | Failing over takes `--accept-data-loss`, and a lease or the word that the old ledger is stopped. Nothing is lost from before the time that the fence prints. | regions.md | `--ending disaster` |
| BK12 | `backup positions` says exactly where each partition stands. `lost-events` lists every answered event beyond that. | the same | every ending, for events in ASCII |
| BK13 | A planned move loses nothing. | the same | `--ending move` |
| BK14 | Two ledgers never both answer. With a lease, the old one runs nothing after the fence, also if it restarts. It never writes to the backup again. | the requirements; regions.md | `--ending lease` |
| BK15 | Consumers are told of offsets that were taken back. On the very same outside topics, no record is lost or applied twice. | regions.md | only the suite |
| BK16 | The lag is at most 1 s at the p99, and costs at most 5%. 40M wallets serve within a minute, and 400 GB within 15. | the requirements | not here |

## Schemas

These are checked by [checks/formats](../../checks/formats), which is mostly the work of the feature's author.

| id | promise | source | how it is checked |
| --- | --- | --- | --- |
| SR1 | Events and results are Avro, Protobuf or JSON in Confluent's wire format, with schemas that evolve, on an outside Kafka and native topics. | the requirements; schemas.md | `check`, through kills |
| SR2 | Replays, resizes and restores never need the registry. | the same; backup.md | `check`, `check_restore` |
| SR3 | A registry that is down holds only the partitions that wait for it, and rejects nothing. | the same | `check_outage` |
| SR4 | An event whose id it lacks waits, or native topics refuse it. `reject-schemas` makes it `malformed`, decided once, in the order log. | the same | `check_bad_records`, and their replay in `check_restore` |
| SR5 | A result that does not fit is published as JSON. One whose schema lacks a member carries its JSON in a header. Both raise an alert. | schemas.md | `check_left_out`, `check_misfit` |
| SR6 | No schema makes a rejection look like a success, or a repeat like a first run. | the same | `turn_on`; a test in the registry's `targets.rs` |
| SR7 | No schema takes a node more than a quarter past `memory_mib`. | limits.md | by hand, with one lane |

## Deploys, repeated ids and input

These three sections were listed for version 0.2, from the requirements and the documents, and none of the code was read. [release.toml](../../checks/independent/release.toml) names the runs that check each promise.

| id | promise | source | how it is checked |
| --- | --- | --- | --- |
| R1 | No order of stopping, killing and starting two builds changes an answer. | the requirements | `@deploy`, with builds that agree; judge: `serial`, `durable`, `same_bytes`, `never_taken_back` |
| R2 | A build that disagrees exits alone and says what to do. The ledger goes on wherever the earlier build runs. | the requirements | `hotfix` of `scopes.py`; judge: `progress`, `serial` |
| R3 | A build that agrees completes its rollout under load with no command, in any order that the probes allow. | the requirements | `@deploy`; judge: `progress` |
| R4 | Handlers that do not know of an added column keep working, and leave its value as it is. | the requirements | `@version` of `scopes.py`, where the column has only its default; judge: `serial`, `feed` |
| R5 | A version is refused if the engine would reject kept samples of events, and streams without samples are named. | the requirements | not here |
| R6 | A build whose arithmetic wraps is refused. | the requirements | not here |
| R7 | With `once_per_id`, each id runs once within its window, across partitions and transports, restarts, resizes and restores. A repeat gets the first outcome, marked as a repeat. | the requirements | every run of cards; judge: `serial`; not the window's end |
| R8 | Any node tells an id's outcome over HTTP, once anybody has seen its result. | the requirements | `--outcomes`; judge: `outcomes` |
| R9 | A starting table is never misread: a flipped bit, a cut file or a folder of an unknown name is refused. Ordinary files load, whatever their order of columns, separator or compression. | the requirements | not here |
| R10 | A compressed or binary batch never runs as fragments, and a read with an unknown parameter is refused. | the requirements | not here |
| R11 | No variable overrides the file's S3 endpoint. `init` refuses a store that ignores conditional writes, and a refused `init` creates no topics. | the requirements | not here |
| R12 | A legal answer from a broker, such as a quota's, never ends a node or raises a false alarm. | the requirements | not here |
| R13 | Renewed certificates and secrets are used without a restart, and an alert comes before one expires. | the requirements | not here |
| R14 | Metrics show no keys, and the token that scrapes them reads no row. | the requirements | not here |
| R15 | Ledgers of earlier releases open whole, whether they were stopped or killed. | the requirements | [checks/old-ledgers](../../checks/old-ledgers) |
| R16 | A binary refuses stored data that is newer than it. | the requirements | only with `--earlier` there |
| R17 | In the deployment files' order, no result of a rollout waits over a second. Native topics hold 600,000 events/s at a p99 of 100 ms, and 250,000 at 50. The engine reaches 2,500,000 in one process, and 3,000,000 in a cluster. | the requirements | not here; see the benchmarks |

## Zones and failover

| id | promise | source | how it is checked |
| --- | --- | --- | --- |
| Z1 | A file in which one zone would hold a lane's majority, or all replicas of a shard, is refused with the fix. An existing ledger takes zones under load. | the requirements | not here |
| Z2 | While any one zone is dead, paused, cut off, slow or out of room, events are answered with nobody stepping in, and nothing is lost. That holds after any change of layout too. | the requirements | `zone@off`, `@paused`, `@isolated`, `@split`, `@slow-disk`, `@full-disk`; judge: `progress`, `serial`, `acknowledged`, `inputs` |
| Z3 | A zone that returns needs no command, even with old or empty disks, and no such disk votes or answers early. | the requirements | `zone@old-disk`, `zone@wiped`, `@lost-disk`; judge: `progress`, `serial`, `fresh_ends`, `same_bytes` |
| Z4 | One command replaces a zone that will not return, under load, and loses nothing. | the requirements | `zone@replaced`, also in the midst of another change; judge: `progress`, `serial`, `acknowledged`, `inputs` |
| Z5 | A resize, a change of lanes or a new version that meets the loss of a zone finishes, and loses nothing. | the requirements | `zone@resize`, `everything@resize`, `zone@version`; judge: `progress`, `serial`, `acknowledged`, `inputs` |
| Z6 | With a zone down, another log server can restart. After 20 s it may also lose power. | the requirements; the guarantees | `zone@long-off`; judge: `progress` |
| Z7 | "Ready" and "safe to restart" are true. | the requirements | `restart-nodes`, `restart-what-is-safe`; judge: `progress` |
| Z8 | `status` and `doctor` say whether each zone's loss would be borne, and the last line of `status` whether results flow. | the requirements | `zone@long-off`, for the zones in `status` only; judge: `progress` |
| Z9 | The store can be down for as long as the nodes' disks have room, and the checkpoints catch up afterwards. | the requirements | `outage`, for under a minute; judge: `no_errors` |
| Z10 | A node's requests to the store do not grow with the cluster, and 128 nodes come back from a restart of everything. | the requirements | not here |
| Z11 | When a zone is lost, no event waits over 1 s, or over 300 ms if our libraries post it. A zone that returns slows nobody. At 400 GB, a restart takes 5 s, and a resize delays no result by over 1 s. | the requirements | not here; see the benchmarks |

## Your own Kafka

| id | promise | source | how it is checked |
| --- | --- | --- | --- |
| K1 | Though Kafka fsyncs results only every few thousand, a power cut loses none for good. | the requirements | `kafka`, `everything`; judge: `durable`, `one_result_each`, `inputs` |
| K2 | Request versions are negotiated, and a request that a broker lacks is named. | the requirements | not here |
| K3 | The ledger logs in with OAUTHBEARER or MSK's IAM, and renews its tokens. Checkpoints can go to `gs://` and `az://`. | the requirements | not here; no cloud service has been run |
| K4 | It runs on topics that somebody else made, with only the rights to read and write. Where a service forbids a setting, `init` names the promise and the line that gives it up, and `status` keeps showing that. | the requirements | not here |
| K5 | `doctor` tells patched brokers from others. A gap in a producer's sequence raises an alert. | the requirements | not here |
| K6 | Results can be turned off, and counters of events name their stream. | the requirements | not here |
| K7 | Each stream's source, results, posted events and dead letters can have any name, on an outside Kafka and on native topics. | the requirements | `--own-topics`; judge: `inputs` |
| K8 | Chosen headers pass on from an event to its result, through any fault. | the requirements | the same; judge: `own_topics` |
| K9 | An event that cannot run has exactly one dead letter, with its original bytes and headers, on every transport. | the requirements | the same; judge: `own_topics`; not its key or reason |
| K10 | An event sees its record's key, time and headers, on every transport. | the requirements | not here |
| K11 | The ledger adds at most 50 ms to Kafka's own p99. An Avro or Protobuf event costs no more than JSON. | the requirements | not here; see the benchmarks |
