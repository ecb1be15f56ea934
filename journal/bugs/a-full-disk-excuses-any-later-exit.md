# After `full-disk`, the checks excused an exit however much later it came

**How it showed.** A review found it by reading. A node or log server that had once had a full disk could exit with an error, for any reason and many steps later.
`chaos` and the independent check then started it again in silence.

**The cause.** The fault set a flag that only an exit or a wipe cleared. It outlived the fault, and even the process.

**The fix.** A full disk excuses an exit while it lasts, and for ten seconds after there is room, since a write may have failed just before. It excuses only the process that had it.

**What it costs.** Nothing in the ledger. `corrupt-disk` in `chaos` still excuses one exit at any later time, as damage lies on the disk until it is read. The independent check's step of that name excuses none.

**The test.** `a_full_disk_excuses_an_exit_only_while_it_lasts_and_just_after` and `a_full_disk_excuses_no_exit_of_a_later_process`, in `tools/trials`.
