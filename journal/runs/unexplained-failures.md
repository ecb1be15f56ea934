# Failures that are not explained

Each of these happened once while the bugs of 61cd04c were being fixed, on a 32-core machine at load averages of 250 to 500. None showed a loss or a wrong answer, and none could be reproduced.

| where | what happened | what is known |
| --- | --- | --- |
| `dedicated_nodes_sideline_a_broker_that_is_slow_in_any_way_…` | Results stopped 2 s into a new ledger, before any fault, and for 180 s nothing was logged. | Kafka was whole. A log server that is killed or stopped looks just like this, and other tests on the machine signalled remembered process ids while those wrapped, but that is not proved. About 100 new ledgers of that shape did not stall. The rig now prints each process's status when it gives up. |
| `every_promise_holds_beside_a_steady_foreign_writer_on_the_results` | It failed, and its output was not kept. | It has passed in every run since. |
| one of four tests of the suite `log` | It timed out after 60 s, and its output was not kept. | The timing suggests `trimming_frees_space_and_a_reader_…`. About 100 further runs passed. |
| a long run on mended brokers | Four producers stopped, and no in-sync set grew for 150 s. | Slow disks delay the metadata of unmended brokers alike. The producers' stop did not recur. |

The log servers' chaos test once gave no result for 300 s on starved cores, at 61cd04c with seed 760456913027546. That is not explained either, though [copies that choked the order log](../bug-copies-choke-the-order-log.md) would fit.
