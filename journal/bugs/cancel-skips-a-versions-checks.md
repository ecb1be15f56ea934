# A cancelled resize let an unchecked version through

**Who found it.** An independent test of deploys, by a model. Its script is `cancel_lets_an_unchecked_version_through`.

**How it showed.** A resize was pending when `version activate` began, and was cancelled while that command waited for the schema registry. A version that fails every check was activated.

**The cause.** Each check skipped itself if any proposal was pending, on the ground that it would be in the way. The command looked again later, found none, and proposed.

**The fix.** The command looks once. Another change's proposal ends it there, and no check is ever skipped before a proposal.

**What it costs.** Nothing.

**The test.** `an_interrupted_activation_is_checked_again_by_the_build_that_finishes_it` fails if a pending proposal skips a check.
