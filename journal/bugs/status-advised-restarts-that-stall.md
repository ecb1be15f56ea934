# `status` called restarts safe that stopped all results

**Who found it.** An independent test of what operators are told, by a model. Reading for the same mistake found the
cuts between nodes and between log servers.

**How it showed.** While one node ran another build, its sibling was safe to restart, and the sibling's zone could be
lost (`status_counts_a_shadow_as_a_spare`). With the nodes cut off from two log servers, the third was safe to restart
(`only_reachable_log_server_is_safe_to_restart`). Following either advice stalled the ledger.

**The cause.** Each verdict went by a proxy: that a sibling was ready, or that a majority of log servers voted.

**The fix.** One function in `status/spares.rs` finds the nodes that could run the ledger together without some
processes, from their builds, their mesh connections in both directions, and the log servers that answer them. All three
verdicts use it. Nodes report the log servers that are silent. So do log servers, which now ask each other, because two
followers otherwise never learn that they could not elect a leader. A sibling stands in only if it has no trouble that
the node lacks.

We then followed the advice on real processes in 75 rounds, each with two to seven random one-way cuts, and half with a
node moved to another build. That disproved one assumption: a second build does not take over from a named one that is
only cut off. So only the named build counts while it has a replica in every shard. In four rounds `status` also said
that results had stopped, though a leader went on committing through followers that could not call it.

**What it costs.** Each log server keeps one more connection to every other, with one request a second. Nothing on an
event's path changes.

**The test.** `crates/runtime/src/status/tests.rs` has a test for each kind of fault.
