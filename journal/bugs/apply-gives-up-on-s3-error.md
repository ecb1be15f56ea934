# `layout apply` gave up on one error from S3

**How it showed.** One failed request ended the command, however long the nodes had been loading.

**The cause.** It did not ask for the patience that `init` and exports have.

**The fix.** The commands that reconfigure a ledger, and `order-log apply`, repeat each request for up to ten minutes, once S3 has
answered any.

**What it costs.** During an outage they wait, with warnings, where they used to fail. A failure of the very first request still
ends them, as the address may be wrong.

**The test.** `layout_apply_waits_out_a_failing_upload`.
