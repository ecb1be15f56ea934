# A node without a count spreads wrong clocks

An independent test by a model set all log servers' clocks an hour ahead. The nodes [counted on](../one-rule-for-clocks.md), as they should. Then
8 of 8 timers fired half an hour early, in each of four ways. A node that believes the clocks is a witness for them, so all others followed it.

| way | cause | cure |
| --- | --- | --- |
| One replica lost its disk before the ledger's first checkpoint. | A checkpoint without a time was taken to mean that no node had one. | Each notice says what its node has to go by, and only that ends the wait early. |
| All nodes stopped, and the only one whose machine had rebooted started first. | It waited only 2 s for the others. | It waits until it hears every other shard, which results need anyway, and 5 s more for a node that knows more. |
| The clocks were set right, and `clocks confirm` ran at once. | It took readings from before the correction. | It first waits 4 s, until those no longer count. |
| One `layout apply` replaced every node. | The old and the new nodes share no mesh. | None. It is a known issue, as the count would have to travel with the cutover. |

Waiting for every node would also cover a replica that is down, but one dead replica would then stop a ledger after a reboot. The cost is that a new
ledger's first event waits for a round of notices, which come twice a second.

Reading showed one more way, which six pauses of real processes did not. The counts that a node hears first after a pause were sent during it, and
looked like proof that its uptime had leapt. It now listens for 2 s before it takes such a count.

The tests are `a_node_without_a_count_leads_no_other_after_wrong_clocks_and_nor_does_a_quick_confirmation` in `examples/cards/tests/holds`, and a row of
`each_fault_has_its_outcome`.
