# A mended checkpoint store still stopped a start

**Who found it.** An independent test of storage, by a model.

**How it showed.** The store lost a delta, the nodes wrote a new base, and `status` called a restart safe. Every start
then failed on the lost file.

**The cause.** A node that catches up takes the cheapest layers, and the lost delta was cheaper than the base. Planning
again gave the same plan.

**The fix.** A restore leaves each layer that it finds missing or corrupt out of its next plan, and fails only when no
way is left. That also covers a delta that only a catch-up needs, which no patrol reads, and a lost layer whose
predecessors are still there.

A start that fails all the same records the damage, so that a running replica need not wait for its patrol to find it.

**Its cost.** Such a start may read a table whole.

**The test.** `every_mode_of_the_state_store_keeps_every_row_through_restarts_and_old_or_lost_files`.
