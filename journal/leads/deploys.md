# Leads on deploys, the order log and checkpoints

"By reading" means that nothing was run.

| lead | what came of it |
| --- | --- |
| A folder's listing misses a deposition that is being replaced. | Fixed earlier, by reading. `deposed/NODE.txt` is written before any deposition is deleted, so an empty listing means that the node may have read anything. No test forces the race. |
| A manifest that is lost after a reconfiguration brings removed nodes back. | [Fixed earlier](../bugs/lost-manifest-of-a-resize.md). If its parts are lost too, a node that meets the later batches exits and says so. |
| The earliest offset is one that retention has deleted. | [Fixed earlier](../bugs/earliest-offset-lags-after-an-outage.md). |
| Two voters lose their arbiter when the old store is switched off. | [Fixed earlier](../bugs/moved-store-forks-the-order-log.md): log servers follow their edited file. |
| A founding that was ruled and never carried out blocks a later one. | No loss, by reading. A founding on all three servers needs no permission. One on two that contradicts the ruling must wait for the third, as they cannot know that the first never happened. |
| The index of kept payloads fills in an outage of the store. | Not begun. It is a real [bound on memory](../store-outages.md), at which events wait for the store. |
| Newcomers do not check the mesh's TLS. | [Fixed earlier](../bugs/wrong-mesh-address-stalls-a-resize.md). |
| Newcomers do not check that they reach the log servers. | Not begun. Nothing tries those links before the approval, so a new shard that reaches none stalls the ledger. `new_shard_without_log_servers_stalls` is the expected failure. |
| A new variant in a key fails old handlers. | Not a bug: the activation refused that version. |
| A sink of the old build exits at `version activate`. | Not begun. |
| A resize parts two unlinked replicas. | [Fixed](../bugs/resize-parts-unlinked-replicas.md). |
| `POST /v1/checkpoints` waits for over 10 s. | [Fixed](../bugs/checkpoint-request-hangs.md). |
| A cut stalls a deploy that is half done. | Reproduced, and not fixed. Four cuts were tried once each on two shards of two builds. Cutting either old node from the log server cost 11 s, and cutting the old nodes apart 4 s; the new build then took over. With two siblings cut apart, the builds kept contending, and events waited up to 1 s at a time. A fix needs peers to tell a bidder that they still hear its sibling, which changes the mesh's protocol. `half_done_deploy_stalls` is the expected failure. |
| Events wait if the named build loses a shard before the new one has all. | Reproduced, and not fixed. We know no safe way, as one build must be able to replay every answer: see [the options](../named-build.md). `half_done_deploy_stalls shadow` is the expected failure. |
| A row that is written during a version's switch stops the nodes. | Not begun, and possible. The node that completes the last checkpoint could check those rows, and fall back as it does when an index cannot be built. That needs a stored verdict, which backups and `successor_of` must follow. Two tests show today's stop. |
| A deploy stalls if replicas have very unequal memory. | Not begun. [No seed has shown it](../bugs/a-narrow-window-blocks-a-new-build.md). Lifting the bounds in bytes would trade the stall for an overrun of memory. |
| A ledger of 61cd04c trusts its first confirmed build. | [Impossible](../bugs/older-ledger-misreads-rows.md): it recorded no types, and the same bytes can be valid in both. |
| Nondeterministic code gives an answer that no replay repeats. | [Fixed](../bugs/harness-misses-a-clock.md) for a clock in milliseconds under `Harness`. Impossible in general: code can agree in any number of runs, and differ in the next. |
| A log server returns empty to the store's old address. | [Impossible](../bugs/server-that-missed-a-move-forks-a-lane.md) for the log servers to tell. `a_server_that_returns_empty_to_the_old_arbiter_forks_no_lane` is the expected failure. |
| A node that was given up, and had no store since, goes on with old log servers. | [Impossible](../limits-of-the-order-log.md) while events go on without the store. It has no expected failure yet. |
| `layout apply` timed out at its ninth to eleventh checkpoint. | It fits [a fixed bug](../bugs/slow-ledger-runs-every-round.md). Those seeds were not run again. |
| The test of a backup's uncommitted tail once waited 60 s. | Still unexplained. The client offers a record until it is committed, so a change of leader alone should not cause it. |
| Three runs gave no results for minutes. | Nothing new: [two fit fixed bugs, and one is unexplained](../runs/unexplained-failures.md). |
| Rows vanished in a race test, `verify` got no answer, and a record had no result. | Nothing new: [each fits code that has gone or was fixed](../runs/unexplained-failures.md), and none was reproduced. |
| Under heavy load, nodes under a quota were late, and three other checks failed once. | Still unexplained, and not run again. |
