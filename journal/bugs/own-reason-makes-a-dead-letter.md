# An event that had run became a dead letter

**Found by** an independent test, by a model.

**How it showed.** A procedure kept its writes and gave the reason `too_large`. Sending the dead letters again would have counted it twice.

**The cause.** A fault was told by its reason's text alone.

**The fix.** The frame of such a rejection has a flag. An application's `malformed` that keeps no writes is still a dead letter.

**The cost.** It needs the fourth rules.

**Tests.** `an_event_whose_writes_stand_is_no_dead_letter_whatever_its_reason`.
