# Replicas disagreed after one had started without lost keys

**Who found it.** A model, while it attacked [an earlier fix](lost-keys-keep-nodes-down.md). It had no script, but a
test that was expected to fail.

**How it showed.** A retry ordered the rest of an older request. A replica that lacked its key counted that piece in
another cohort than its sibling did, and the ledger halted at the next checkpoint.

**The cause.** A batch did not say which cohort a later piece belongs to, so that replica guessed.

**The fix.** The leading replica names the cohort in the batch. Only a replica that lacks the key uses it, so batches
that are in the log already mean what they did. That was the flaw of the fix that was undone earlier.

**What it costs.** About 18 bytes in a batch that continues a request.

**The test.** `they_agree_on_an_older_request_that_is_taken_up_again`, which is no longer expected to fail.

**What is left.** A piece that is cut while the first is still on its way into the log names no cohort. The guess is
right for it, as no other client's request comes between them, unless a seal opens a newer cohort within those few
epochs and both copies of both files are lost.
