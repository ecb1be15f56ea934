# `layout apply` waited for ever for a node that was removed

**How it showed.** A new node died just after the approval, and a second `layout apply` replaced it. The first command never
ended.

**The cause.** It waited for every node of its own configuration to serve, also once that configuration was over.

**The fix.** It ends with success once a later configuration is approved, which proves that its own has begun.

**What it costs.** One more read of the store for each poll after the approval.

**The test.** `a_command_does_not_wait_for_a_node_that_a_later_layout_has_removed`.

**The attack.** An independent review read the fix for variants of the fault and for harm to a healthy ledger, and found none. It ran no new variant.
