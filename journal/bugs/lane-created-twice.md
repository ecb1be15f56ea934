# A lane that was founded twice never resumed

**How it showed.** A log server died just after its first write to a new lane, and `layout apply` founded the lane again without it. When all servers then restarted, the lane
said that it had been created twice, and waited for good with every disk whole.

**The cause.** A running leader sets a copy of another creation aside, but a founder refused to choose between the two.

**The fix.** A copy that has never held a record has nothing to lose. The server with the best copy has it set aside, and the lane resumes. Two creations that both hold records still wait for an operator.

**What it costs.** Nothing but a nearly empty `lane-N.set-aside` folder.

**The test.** `a_lane_that_was_founded_again_without_its_first_founder_resumes_after_a_power_cut`.

**The attack.** An independent review read the fix for variants of the fault and for harm to a healthy ledger, and found none. It ran no new variant.
