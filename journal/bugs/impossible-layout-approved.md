# A balance that raced a cancel ruined the ledger

**How it showed.** `layout apply --balance` ran beside `layout cancel`. The ledger switched to a layout with partitions on lanes
that it did not have. Every node exited for good, and no export worked.

**The cause.** The command copied the deal of any pending proposal into its own layout, expecting to resume that proposal. When
the proposal was cancelled, it proposed the mixture. Only readers of a manifest checked a layout.

**The fix.** The command looks for a pending proposal once, before it changes anything, and either resumes that very proposal or
refuses. The checkpoint store refuses to propose an impossible layout, and counts one that it finds as cancelled, so none is
approved or written to a manifest.

**What it costs.** A verdict takes one more read. A ledger that has already switched to such a layout is not repaired.

**The test.** `an_impossible_layout_is_never_proposed_approved_or_begun` and
`balancing_takes_nothing_from_a_proposal_of_another_layout`.

**The attack.** An independent review read the fix for variants of the fault and for harm to a healthy ledger, and found none. It ran no new variant.
