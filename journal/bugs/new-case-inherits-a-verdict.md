# A new poison case could inherit the verdict of a lost one

**How it showed.** By reading, and then in a test. With `poison/N.case.json` lost, the next `poison reject` took number N again. The old finding then counted for the new event, which was rejected without a trial.

**The cause.** The first missing case was taken for the end of the list.

**The fix.** No case is opened under a number that has a finding. The error says to put the case back or to delete that finding.

**What it costs.** One more read for each `poison reject`.

**The test.** `a_new_case_never_inherits_the_finding_of_a_lost_one` in the suite `checkpoint_store`. It failed before.
