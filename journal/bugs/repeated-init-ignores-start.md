# A repeated `init` ignored another `--start`

**Found by** an independent test of the operator's tools.

**How it showed.** `--start latest` was corrected to `--start export`. The repeat succeeded, and 50 waiting payments never ran.

**The cause.** The ledger did not record that flag.

**The fix.** It records whether it was `latest`, and a repeat that differs is refused, as in `version activate`.

**What it costs.** Ledgers of earlier releases have no record, and accept any.

**Test.** `a_copy_beside_its_original_trims_no_source_and_keeps_its_first_start`.
