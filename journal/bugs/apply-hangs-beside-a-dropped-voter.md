# `order-log apply` hung beside a dropped voter

**Who found it.** An independent test of the order log, by a model, with the script
`apply_hangs_beside_a_dropped_voter`.

**How it showed.** While a listed server was dead and dropped, no other could be replaced.

**The cause.** A leader removed an unlisted voter only if the voters outnumbered the listed servers.

**The fix.** In a group of two whose third server is still dead, a newcomer takes the unlisted voter's place in one
step. A group of three never gives up a live voter for a dead newcomer.

**What it costs.** Nothing.

**The test.** The second round of `a_move_is_not_done_while_a_server_that_was_left_out_is_needed`.
