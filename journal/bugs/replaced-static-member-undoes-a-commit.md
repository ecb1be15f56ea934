# A replaced static member undid a confirmed commit

**Who found it.** An independent test of Kafka's clients, by a model, with the scripts
`replaced_static_member_undoes_a_commit` and `restarted_static_member_is_lost_with_its_coordinator`.

**How it showed.** After a coordinator was killed, the next one confirmed a commit from a process that had been
replaced, and refused those of its successor.

**The cause.** A restarted static member got its new id only in memory.

**The fix.** The members are written to the ledger, under the same generation, before the new id is given out. Such ids
end in `-static`, and a new coordinator fences every other id of that instance. An id that release 0.2 recorded may be
out of date, so it fences nobody.

**What it costs.** A static member's restart waits for one epoch.

**The test.** `a_new_coordinator_keeps_a_static_member_that_has_restarted_and_fences_its_past`, which replaces a test
that expected the restarted member to be unknown.
