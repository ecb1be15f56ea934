# `verify` condemned a correct `too_large`

**How it showed.** After one event of over 1 MiB, which the ledger rejected as the contract says, `verify` reported a broken contract.

**The cause.** Its model did not know that reason, nor the field `event_bytes` of `<stream>.posted`.

**The fix.** A record of over 1 MiB must be rejected as `too_large`, and no other may be.

**What it costs.** Nothing.

**The test.** `an_event_over_a_mebibyte_is_too_large_and_no_other_is`.

**The attack.** On a real ledger it passed posted events of exactly 1 MiB, valid or not, one of a byte more, and 900,000 bytes that are no UTF-8.
