# A lost file of results or keys needed a backup

**Who found it.** It was a known issue since [lost keys kept nodes down](lost-keys-keep-nodes-down.md), with the script
`lost_file_needs_a_backup`.

**How it showed.** The store lost a file of results while no node ran. A retry then got 504, and a results topic could
not be refilled. With a file of keys lost, the lane took no keyed request until the window had passed.

**The cause.** The only spare copies were in the memory of running nodes.

**The fix.** Both kinds of file are [stored twice](../second-copies.md). A reader takes whichever copy has the right
checksum.

**What it costs.** Results and keys are uploaded twice, and take twice the room. Rows and the records of native topics
do not. Files that an earlier release wrote get no copy, and most are collected within the idempotency window or 12
minutes.

**The test.** `a_retry_gets_its_answer_though_a_file_was_lost_while_the_ledger_was_down`.
