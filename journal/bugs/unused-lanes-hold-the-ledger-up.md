# A lane that was not in use held the ledger up

**How it showed.** Both cases were first found by reading. If a new lane's founder died at once, and another log server was then lost, `order-log recover --without` was refused for that lane, as its other copy was empty.
And if a retired lane lost its majority, `status` said that the order log could take no batches. That was even true once a node had checked its notes, which name retired lanes too.

**The cause.** Only another lane's leader can show that a new lane has never been used, and the command asked before any had one. The nodes and `status` did not tell retired lanes from those in use.

**The fix.** The command first recovers the lanes that all others count, and a lane that is then shown to be unused needs no disk. A witness's record in a retired lane is not judged, since the checkpoint holds all that the lane ever ran.
`status` reads the layout from the store, and names such lanes apart.

**What it costs.** Nothing.

**The test.** `a_lane_whose_founder_died_at_once_does_not_keep_the_log_from_going_on_without_a_server` and `a_retired_lane_that_has_lost_its_majority_holds_nothing_up_and_status_says_so`.

## Two neighbours that stay as they are

These verdicts were reasoned, and not measured.

- **A decision whose batch is dropped by a new deal** breaks no promise. It is acknowledged only once its epoch is done, and the gateway proposes it again until then. If the command fails, it says to repeat it.
- **With one log server of three dead, another's restart stops the ledger.** No server can safely go on. Suppose that the survivor was cut off, the other two committed a batch, and the restarted one came back on an old disk. The two that
  run then look exactly as after a plain restart, and the batch is only on the dead server's disk. That is one bad disk, which the log promises to bear. The nodes' notes cannot rule it out, as any number of nodes may lose their disks.
  So an operator must give that disk up, or run five servers.

**The attack.** An independent reader found no way in which the two fixes strike a healthy ledger. That was reasoned, and not run. A third neighbour was a bug all the same, and is now fixed: [a halted log was not replayed](halted-log-is-not-replayed.md).
