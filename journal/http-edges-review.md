# A review of the HTTP edge, the order log and the commands that write

**The task.** An independent review read the code at 1768a1e, and tried what looked wrong on real processes.
It found nothing that loses an acknowledged event or applies one twice. It found these, worst first.

| bug | how it got past the tests | what now catches its kind |
| --- | --- | --- |
| **One request to `/v1/decisions` stopped a ledger for good.** A count of 2^63 or more was written into a batch that no node could decode, so every replay died on it. That took an admin token, or nothing on a ledger without tokens. The route also took a release of any partition, with any count. (fe0e339) | Only the commands checked a decision, and tests used the commands. The fuzzer of HTTP bodies left the route out. | The sequencer drops a decision that does not decode, and the route refuses it. Only a node that holds the partition takes a release. `no_decision_stops_the_ledger_or_releases_a_partition_that_is_not_held` |
| **A new request was told that it had expired,** and so not to retry. A copy's age is the last epoch that its gateway knew, so a gateway that had been paused for 36 s made 2 of 300 new requests look old. (e76171e) | The simulation's check excused exactly this case, as its author knew the mechanism and not the client's view. `chaos` would have objected, but seldom posts to a node in the moment when it wakes. | Such a copy gets a plain 504. The simulation allows `Expired` only once the key's window has passed. |
| **`local resize` on a folder of Ledgerline 0.1 left a cluster that neither version could start.** It rewrote the folder's files, and each version then pointed at the other. `local up` with a wrong flag also upgraded first and refused afterwards. (c67fd24) | The upgrade's check ran only the right command. | Both refuse first. `checks/upgrade/run.sh` tries them, and compares the files. |
| **`order-log apply` with a file that listed only the new server** made that server's disk the only copy, and reported success. (3da1d2c) | One listed server means one copy, which suits a trial. No test shrank a list by mistake. | It takes `replication = 1`. The test of replacing a server makes the mistake first. |
| **A late copy's answer was read from checkpoints before its size was checked.** One piece can hold 16,384 results of 64 KiB, and a client that gets 504 for too large an answer retries. Found by reading. (dacce98) | The test of large answers used no key, and the tests of keys had small results. | The share is checked after every few MiB. `a_late_copy_of_a_request_with_huge_results_takes_only_its_share_of_memory` |
| **A verdict on a poison event could reject another event,** if `order-log recover` went on from a log that lacked it: a verdict names only a place. The command also called posted events lost that could still run. Found by reading. (374973d) | Each feature was tested alone. | A verdict counts among what the log must cover. `a_verdict_rejects_no_other_event_after_the_order_log_has_lost_its_own` |
| **`verify` reported a rejected poison event as wrong.** (417734c) | Tallyway has none. | It accepts `poison` at the places of the verdicts in the checkpoint store, and nowhere else. |

## Suspicions that were wrong

- **Poison across `version activate`.** The event is judged by the version that runs it, and the activation then finishes (aa8db3c).
- **Memory under hostile posts.** Sixteen clients sent batches of 1 MiB events of control characters, which grow sevenfold in `<stream>.posted`,
  and of 50,000 lines, and dropped their connections. In turn the log servers, a node and the broker were paused. With `memory_mib = 512`,
  the largest node peaked at 530 MiB, and none stopped.
- **Interrupted commands.** The upgrade of a 0.1 folder was killed seven times, three of them while it copied the order log, and every result
  then verified. Seven runs of `local resize` to different shapes had 0.5 to 4 s before a SIGKILL, under keyed load: 488,335 events ran once each, and 135 late copies got the same bytes.
- **The log servers' port** refuses a client without a certificate, and their status and `/v1/decisions` ask for the right tokens.
- **An embedded ledger of 0.1** opens, replays its last batches, and keeps keys through a kill.
- **"A key forgotten in recovery"** is among the simulation's planted bugs, and seed 16 catches it.

## Left as it is

- Damage that zeroes a sector of a log server's last segment passes for a torn write. Treating every torn write as a lost disk would stop
  the log after each total power cut. With two such disks and all nodes down, the ledger goes on from a shortened log, unless that ends before
  the checkpoint. Comparing the log with Kafka at every start would close most of this gap; `order-log recover` does so on request.
- Two bodies under one key are told apart by a 64-bit hash. A client that builds a collision misleads only itself.

Both are in [the guarantees](../docs/concepts/guarantees.md#what-is-not-promised).
