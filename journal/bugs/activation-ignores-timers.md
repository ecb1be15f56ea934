# A version was activated that could not parse the pending timers

**Who found it.** An independent test of deploys, by a model. Its script is `activation_never_tries_pending_timers`.

**How it showed.** Version 2 renamed a variant that only timers held. All ten fired as `malformed` and were deleted, so the money stayed held.

**The cause.** Rows were compared only in tables whose Rust type had changed. A timer's row holds its event as text, so its type never does.

**The fix.** Timers are compared at every activation: the new version must parse and declare each event that the old one does. The nodes do the same for timers that were set during the switch. `--accept-rejections-in` does not waive this, since those events are certain to come.

**What it costs.** An application with timers has all of them read at each activation, and those of the last checkpoints during the switch. Its build must hold both versions until the next checkpoint, which the command takes.

**The test.** `a_version_is_refused_if_it_cannot_parse_a_pending_timer`.
