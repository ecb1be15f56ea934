# An export lacked answered events if the store had lost `order-log.json`

**How it showed.** On real processes: with the nodes stopped and that one object gone, `snapshot export` ended with 0, and its tables lacked a transfer that had been answered. The export also passed for one of a ledger that never ran, so `init` would go on from it without `--final`.

**The cause.** The mark's absence was taken to mean that no node had ever run, and so that there was no order log to replay.

**The fix.** A cluster with any checkpoint after epoch 0 has run too. The replay then writes the mark again, as a node does.

**What it costs.** Two more listings.

**The test.** `a_store_that_has_lost_its_record_of_the_log_servers_is_not_taken_for_one_that_never_ran` in the suite `init`. It failed before.

**The attack.** A ledger that lost the mark before its first checkpoint was still taken for new, and its export lacked an answered transfer. A node makes a deposition before it reads the order log, so any of those now shows that it has run.
`an_export_has_every_event_if_the_record_of_the_log_servers_is_lost_before_any_checkpoint` failed before.
