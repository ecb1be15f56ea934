# Failures that are not explained

Each of these happened once while the bugs of 61cd04c were being fixed, on a 32-core machine at load averages of 250 to 500. None showed a loss or a wrong answer, and none could be reproduced.

| where | what happened | what is known |
| --- | --- | --- |
| `dedicated_nodes_sideline_a_broker_that_is_slow_in_any_way_…` | Results stopped 2 s into a new ledger, before any fault, and for 180 s nothing was logged. | Kafka was whole. A log server that is killed or stopped looks just like this, and other tests on the machine signalled remembered process ids while those wrapped, but that is not proved. About 100 new ledgers of that shape did not stall. The rig now prints each process's status when it gives up. |
| `every_promise_holds_beside_a_steady_foreign_writer_on_the_results` | It failed, and its output was not kept. | It has passed in every run since. |
| one of four tests of the suite `log` | It timed out after 60 s, and its output was not kept. | The timing suggests `trimming_frees_space_and_a_reader_…`. About 100 further runs passed. |
| a long run on mended brokers | Four producers stopped, and no in-sync set grew for 150 s. | Slow disks delay the metadata of unmended brokers alike. The producers' stop did not recur. |
| `no_committed_record_is_lost_or_changed_and_progress_resumes` | A log server had ended by itself, and logged nothing. | A signal from outside would fit. It passed when run again, and the rig now prints the exit status. |

The log servers' chaos test once gave no result for 300 s on starved cores, at 61cd04c with seed 760456913027546. That is not explained either, though [copies that choked the order log](../bugs/copies-choke-the-order-log.md) would fit.
That seed was run once more on 61cd04c and on 9a852df, each on two cores of a machine at a load average of 170 to 250. Both passed, and the longest wait for a result was 19 and 18 s. A seed fixes the faults and not their timing, so that proves nothing further.

## Tests that fail on a starved machine

These failed at load averages of 300 to 490, and passed in the full checks. Starvation fits each of them, but only the first was run often enough to show a pattern. Only the second has been changed since.

| test | what happened |
| --- | --- |
| `more_servers_share_the_lanes_…` | In 5 of 10 runs, elections went on, so the leaders were never spread evenly. It has since been [explained and changed](../reviewing-the-fixes.md#the-order-log-its-witnesses-and-changes-of-layout). |
| `reads_and_events_over_many_large_rows` | Four small reads were refused after forty huge ones, while fetches from the state store took 9 to 12 s. The test asserted a speed: a gateway gives a read 15 s, and the small ones waited behind huge ones that their clients had given up. With a tenth of a core, those epochs took up to 26 s, though that run passed. The test now waits until a later read is answered, and then until every node has ended its epochs. |
| `…30000_foreign_batches` and `a_writer_that_never_pauses_…` | The tests' own flood of batches timed out. |
| `javas_client_sends_each_event_once_while_brokers_fail` | The first result came so late that the load ended before the faults. |

## Earlier failures

These were written down before 61cd04c and never diagnosed. This is what is known of each now. Where no logs were kept, a cause can only fit, and is not proved.

| what happened | what is known now |
| --- | --- |
| `verify` once found a record without a result, [with unsynced sources](benchmarks-sidelining.md). | Probably a fixed bug. A [stuck high watermark](../bugs/stuck-high-watermark-outlasted-a-restart.md) has since been reproduced, and withholds results just so. Kafka could also [lose acknowledged records](../bugs/kafka-loses-acknowledged-records.md). The run was not repeated. |
| Two chaos tests and a test of a Kafka client each failed once at a load of over 200. Their names were not kept. | Two fixed bugs made such tests fail under load: [librdkafka's repeats](../bugs/librdkafka-repeats-events.md), and [a sideline that was rightly refused](../bugs/chaos-condemns-a-refused-sideline.md). Nothing is left to repeat. |
| A race test saw [rows vanish](../store-ingestion.md) in 2 of 1,060 runs. | Those runs used range deletions, which restores no longer do. One more run of that test, on two overloaded cores, passed, which proves nothing further. |
| Seed 1311 of real nodes [lacked 23 results](../images.md). | The test's fault: it looked in a checkpoint that was older than those results. Delaying a copy on purpose gave the same failure in 4 of 131 seeds. What delayed it then is unknown, and the commit is lost. |
| Ten of 17 [tests of sidelining](../slow-brokers.md) failed at a load of 400. | Six or more are explained by brokers that were starved. The rest are **still unexplained,** and were not tried again. |
| Two embedded ledgers [no longer answered](benchmarks-one-home.md) `verify`, perhaps on a full disk. | Not reproduced in 4 tries that filled the disk of a running ledger. It stayed alive, refused events with 503, and resumed within a second of having room. But `POST /v1/checkpoints` [got no answer](../bugs/checkpoint-request-gets-no-answer.md) while the disk was full, which would fit a `verify` that asks for the final tables. |
| `chaos` [crashed while exiting](../chaos.md), once. | The exit handlers in which it crashed are now skipped. It was not tried again. |
| [Some ten tests](../failures-under-load.md) failed under load, and so did [a run of the heavy suite](../kafka-edges-review.md), with no output kept. | **Unknown.** Three causes were found then, and [a clash of inodes](../bugs/simulator-confuses-inodes.md) since. The heavy suite came within 6 MiB of its bound on memory, so its failure may have been a real one. |
| `bench` stalled for 5 to 9 s under backpressure. | Explained and fixed in 89797f3: checkpoints ran at a low priority. |
| A p99 of 8.2 s [during the first merge of layers](../inserted-tables.md), and some stalls of about a second. | Real, and only half explained. It is a matter of speed, as those runs passed `verify`. It was not tried again. |

## A flood of huge reads on a starved machine

At a load of 500, `every_promise_holds_through_floods_of_huge_reads_and_their_replay` failed with seed 2425858830792396: 32 partitions gave no result for 300 s during its second flood. Its logs were not kept.
The first of them was `transfers-4`, which fits exactly the partitions of shard 1. The producer had sent 633,000 events in 241 s at a rate of 1,000, so its requests to the only broker were mostly failing.

Alone, that seed passed in 60 s. It was then run with every process on one core of a busy machine, once with a build from before receipts. Both runs were stopped early.

| build | first recovery | second | median of the epochs logged as slow |
| --- | --- | --- | --- |
| before receipts | 58 s | 25 s | 2.4 s |
| with receipts | 61 s | 43 s | 3.4 s |

So the later build is slower when starved, and its longest waits were mostly for receipts. It did not stall, and reading found no way for receipts or a full disk's wait to stop that run.
One guess was left: a publisher wrote only upon an end that it had asked for in the last 3 s, so a broker that always took longer to answer stopped all of a shard's results.
That was [a real bug, which is fixed](../bugs/slow-broker-gets-no-results.md). Without the logs, that it struck this run is only likely.

Three more chaos tests failed in that same check, which shared a slow machine with other work. In each, a request to Kafka timed out or was refused, which starved brokers would explain.
Since then `chaos` [repeats its own requests](../bugs/chaos-fails-on-a-fenced-broker.md), and `topics replace` [waits for a silent broker](../bugs/commands-give-up-on-a-busy-broker.md).

| test | seed | what happened |
| --- | --- | --- |
| `…when_every_epoch_is_treated_as_large` | 7867539769217525 | Kafka answered `NotLeaderOrFollower` to the trial, before any fault. |
| `…while_a_broker_is_slow_or_sidelined_and_others_fail` | 4498154878712609 | `kafka restore` was not done after 60 s, as the broker kept gaining and losing the lead. |
| `…follows_the_runbooks_for_topics_and_clocks` | 139047165913101 | `topics replace` got no answer from Kafka in time. |

## A change of lanes that took over two minutes

On 4e91db1, at a load of up to 580 beside the independent check, `lanes_change_under_load_and_every_key_keeps_its_first_answer` failed with "one change of the lanes outlasted the keys' window". No answer was wrong.
The suite took 309 s, where it had taken 84 s on a quieter machine. Its logs were not kept, so starvation is only the likely cause. At a load of about 100, the test alone took 60 s on 0b8b00b.

## Stalls of real nodes at `9069ec09`

None gave a wrong answer. Later changes draw these seeds anew, so passing now proves nothing.

| seed | what happened | state |
| --- | --- | --- |
| `23 --native --change-lanes` | The founder of a new lane lost power 45 ms after it began to lead. Adding the lane then waited for it. | [Fixed](../bugs/new-lane-waits-for-its-founder.md). |
| `56 --small-limits` | One request ran for 65 s, across about a hundred checkpoints, and then got no answer for 30 s. A retry looks for each piece of its answer from the newest part backwards, which we take for the cause. | [Fixed](../bugs/stored-answer-is-sought-piece-by-piece.md). With the usual limits, a request's pieces lie in two or three checkpoints. |
| `0 --pages --small-limits` | A snapshot waited behind 71 parts that had been set aside, which were uploading at two a second. | Once parts have been set aside, the check now counts each checkpoint on the way to a wanted one as a step. |

`kafka_log`'s `a_restored_source_is_held_before_a_new_record_passes_for_an_old_one_and_results_go_on` failed once at a load average over 100. The node raised `source_lost_tail` and not `source_restored`.
Perhaps the starved broker came back in a later leader epoch, which would make that alert right. We have not shown it.

In the engine's simulator, `706 --scopes --expiry --outputs` was called a stall while one epoch, with slices of 100 bytes, had reached its 878th loan and went on at 30 a second. `45 --indexes --scopes` had looked the same.
The check now counts each new slice of outcomes as a step, up to the epoch after the newest that it knew at the last step. Seed 706 passes with the same draws.
