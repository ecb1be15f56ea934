# `order-log apply` succeeded before any lane had moved

**Who found it.** An independent test of the order log, by a model, with the script
`apply_returns_before_any_lane_has_moved`.

**How it showed.** With one server dropped and the new ones silent, the command exited with 0 after 20 s. Wiping the
unlisted servers, as the guide says, destroyed the log.

**The cause.** A group of two counted as done if each listed server was either a voter or long silent. Three silent
servers satisfied that.

**The fix.** Two listed servers must each answer with an id that is one of the two voters. Only the third may be silent.

**What it costs.** Nothing.

**The test.** `a_move_is_not_done_while_a_server_that_was_left_out_is_needed`.
