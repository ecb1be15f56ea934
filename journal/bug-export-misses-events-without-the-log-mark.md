# An export lacked answered events if the store had lost `order-log.json`

**How it showed.** On real processes: with the nodes stopped and that one object gone, `snapshot export` ended with 0, and its tables lacked a transfer that had been answered. The export also passed for one of a ledger that never ran, so `init` would go on from it without `--final`.

**The cause.** The mark's absence was taken to mean that no node had ever run, and so that there was no order log to replay.

**The fix.** A cluster with any checkpoint after epoch 0 has run too. The replay then writes the mark again, as a node does.

**What it costs.** One more listing. A ledger that loses the mark before its first checkpoint is still taken for new.

**The test.** `a_store_that_has_lost_its_record_of_the_log_servers_is_not_taken_for_one_that_never_ran` in the suite `init`. It failed before.
