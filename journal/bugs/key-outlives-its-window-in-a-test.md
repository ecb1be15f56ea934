# A test took a key that had outlived its window for a double run

**How it showed.** On a busy machine, `lanes_change_under_load_and_every_key_keeps_its_first_answer` saw a key of epoch 1 run again at epoch 944. The suite had taken 363 s.

**The cause.** The test demanded the first answer however much later it asked, but keys are kept for 120 s. That run's logs are gone, so we measured whether a change of lanes can shorten the window.
Forty keys were each asked for once a second, at 61cd04c and a load average of about 90, while the same four layouts followed each other 28 times. Every key kept its first answer for 155 to 161 s.
It then got 504 `expired`, as [docs/reference/http.md](../../docs/how-to/post-events.md#retrying-safely) says. So the test was wrong, and the ledger was not.

**The fix.** The test times each key from before its first sending until after the copy's answer, and demands the first answer whenever that is under 120 s. The window, the load and the layouts are as they were.
It fails if a change of lanes leaves it fewer than 40 keys to check.

**What it costs.** On a machine that takes over two minutes for the test, the oldest keys are not checked against the last layouts.

**The test.** The same one.
