# A replay that no build could match named no way on

**Who found it.** A trial of the upgrade from a ledger on which 0.3.0 had [paid a retry
twice](expired-row-hides-its-successor.md).

**How it showed.** The new release stopped at that epoch, as it must, and said to start the old build. That one stopped
there too, as its cache was now empty. A restore from a backup likewise asked for the old executable.

**The cause.** Both messages took it that the build which wrote a receipt can match it.

**The fix.** They also name `results accept-changes`, and the moments that `--epoch` can restore. With 0.3.0's binary,
an embedded ledger and two halted clusters then ran again, and their backups restored and verified. Deleting `HALTED` is
not enough if the wrong answer has its receipt.

**Its cost.** None. The check of receipts is unchanged.

**The test.** The tests of a changed build in `divergence` and `restores` look for those words. The trial needs the old
binary, and is not in CI.
