# A resize that 0.1 had begun could not be resumed

**Who found it.** An independent test of deploys, by a model. Its script is `upgrade_cannot_resume_a_resize`.

**How it showed.** The repeated `layout apply` said that another reconfiguration was under way.

**The cause.** Later releases halve the shards of a layout with four to seven, and the command compared whole layouts.

**The fix.** A repeat takes that choice from the proposal.

**What it costs.** Nothing.

**The test.** `a_resize_that_an_earlier_release_proposed_is_resumed`. Only the script was run without the fix.
