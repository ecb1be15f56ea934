# After a `deploy`, the retry of an applied event could hear that it had failed

**Found by** reading the code, and by an independent test, by a model. With `once_per_id`, a retry was `id_reused` if it differed in an unread member, and the version had retyped an input or begun to
read one that clients already sent. It was `malformed`, even byte for byte, if the version had narrowed a type, or added an `ASSERT` or a required input.

**The cause.** The running version parses a retry before its id is looked up, and [compares its arguments](sql-retry-after-a-change.md) with the digest that an earlier version made.

| option | verdict |
| --- | --- |
| Keep a digest of each member, as Rust applications do | It changes the rows that receipts hash, and leaves `malformed`. |
| Also compare without the added inputs | A row does not say which version wrote it, so a real reuse would pass for a repeat. Replays would change answers too. |
| Refuse only while the table of outcomes has rows | The running version writes those until the switch. |
| **Give such a stream the rules of one with timers** | Chosen. Only `deploy` checks them, so stored versions load and replay as before. |

**The fix.** An input keeps its type, or gets one that reads all of the same JSON as equal values: a wider number, or a domain with no new check. A new input needs a `DEFAULT`, and no `ASSERT` may be added.
The ledger cannot know whether clients already send a new input, so the operator must name it under `--unsent-inputs`.

**What it costs.** New rules need `RAISE`, which runs after the id is looked up. A wrong `--unsent-inputs` is not noticed. Starting over with another file is not checked, nor are versions in Rust.

**Tests.** `a_version_is_refused_if_it_could_tell_a_retry_that_it_failed` and `a_stream_that_remembers_ids_gains_an_input_only_if_no_client_sends_it`. In `a_version_that_fails_a_check_changes_nothing`,
the compiler now refuses the required input of `pay`, so a stream without ids shows the refusal by kept samples.
