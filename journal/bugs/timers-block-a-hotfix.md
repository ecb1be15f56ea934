# A hotfix exited on every node while timers fired

**Who found it.** An independent test of deploys, by a model. Its script is `timers_block_a_hotfix`.

**How it showed.** With the clients stopped and a checkpoint taken, the hotfix disagreed with the ledger in three tries
of three.

**The cause.** Timers went on firing after the checkpoint of a clean stop, so there were always events to replay.

**The fix.** A node that stops says so to all others. If no other replica of its shard stays, it has every lane hold its
timers back, and takes a second checkpoint. It holds no other events, as those give a build that was changed by mistake
something to be compared on.

**What it costs.** The last node of a shard takes 0.1 s and up to two checkpoints longer to stop, within the same 3 s.
The mesh has one more message.

**The test.** `a_hotfix_and_its_rollback_take_over_while_timers_fire`, which failed before.

**What is left.** A hotfix that replaces the nodes one by one while timers fire still exits on the first, and the ledger
goes on. Holding timers whenever builds are mixed would stop them for every canary, so the guide says to stop all nodes.
