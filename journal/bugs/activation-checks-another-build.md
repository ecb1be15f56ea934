# `version activate` checked one build and activated another

**Who found it.** An independent test of deploys, by a model. Its script is `activation_checks_another_build`.

**How it showed.** The command refused a faulty version. The developer mended it, and repeated the command before restarting the nodes. That passed, and the nodes' faulty code then rejected valid events for good. An interrupted activation that another build resumed was not checked at all.

**The cause.** The checks run in the command's process, but only version numbers were compared with the nodes'. Each check also returned at once if any proposal was pending.

**The fix.** Every node must run the command's build, both before the checks and at the approval. A repeated command checks again, unless the proposal is approved. The proposal records the build, and one of another build is cancelled and made anew. A node that starts the version with yet another build first compares all its rows and timers.

That last node does not try the samples. It is in the position of a hotfix that is deployed just after the switch.

**What it costs.** A separately compiled executable can no longer activate a version. A repeated command reads the retyped tables again. Each start of a replica reads one more document. No event's path changes.

**The test.** `a_command_of_another_build_than_the_nodes_activates_nothing`, `an_interrupted_activation_is_checked_again_by_the_build_that_finishes_it` and `a_build_that_arrives_after_the_approval_is_checked_before_the_version_begins`. Two older tests reached the nodes' own check through the unchecked repeat. They now write the approval themselves.
