# After a disaster just after a hotfix, no executable could take over

**How it showed.** The backup had the hotfix's first epochs, but not the checkpoint from which it had started. Each build then failed at the other's epochs.

**The cause.** Epochs are copied within 200 ms, and checkpoints up to 5 s later.

**The fix.** When the order log shows a new claim or newly accepted changes, the follower copies the marked checkpoint at once, and holds later epochs back until it has it.

**What it costs.** The lag rises once, by the time of that copy. After a deploy that nobody has called a hotfix, epochs wait at most 2 s, since a large checkpoint could hold them for minutes and that build has passed the comparison.

**Not chosen.** A restore that replays with one build and goes on with the other would lose nothing, but needs both executables, and two more steps in the middle of a disaster.

**The test.** `a_hotfix_takes_over_from_a_backup_that_ends_at_its_first_event`, which fails without the fix.
