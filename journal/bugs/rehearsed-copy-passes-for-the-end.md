# A rehearsal's copy passed for that of the ledger's end

**Who found it.** An independent test of starting over, by a model, with the script `rehearsed_copy_passes_for_the_start_over`.

**How it showed.** A copy from a rehearsal was left in the new store. The old ledger answered 20 more transfers, and was ended. `init --from-store` then exited with 0, and the new ledger lacked all 20.

**The cause.** A copy recorded only its original's id, so the command looked like a repeat.

**The fix.** The recorded digest also says whether the original had ended. Once it has, an earlier copy passes only with `--accept-missing-events`. A copy by an earlier release passes as before, and so does any copy of a ledger that has not ended.

**Its cost.** A repeated `init --from-store` reads the newest manifest of the original.

**The test.** `a_rehearsed_copy_does_not_pass_for_that_of_the_ledgers_end`. It was seen to fail without the fix, and the script now passes.
