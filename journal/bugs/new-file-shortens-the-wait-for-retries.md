# A shorter window in the new file shortened the wait for retries

**Who found it.** A review of starting over, by a model. It has no script.

**How it showed.** A ledger with a window of 600 s was replaced by one whose file said 1 s. That one answered after a second, so a retry
without an `Idempotency-Time` could run again.

**The cause.** The wait was bounded by the new ledger's window, though clients go by the old one's.

**The fix.** The export bounds the wait by the old ledger's window, and nothing in the new file changes it. A shorter window
was also the only way to skip a needless wait, so `--accept-repeated-requests` now does that by name.

**Its cost.** Without that flag, a ledger with a long window takes as long to start over, and so does a copy by `init` or
`local up`. An export of an earlier release also waits for the slack of about 15 s for which lanes keep keys. No event's path changes.

**The test.** `a_shorter_window_in_the_new_file_does_not_shorten_the_wait_for_retries`, which was seen to fail without the fix, and
`a_flag_that_names_the_risk_skips_the_wait_for_retries`. Tests that used the shortcut now give the old ledger a short window.
