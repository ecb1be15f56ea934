# `--from` a folder without tables made an empty ledger

**How it showed.** `init --from` and `serve --from` were given the parent of an export. They made an empty ledger without a word, which then rejected
every transfer. A second `init` with the right folder ended with status 0 and loaded nothing.

**The cause.** A table without a file is empty, and that also held when no table had one. The ledger did not record what it had started from, so a
repeated `init` could not tell a repeat from a correction.

**The fix.** A folder without any table file or recipe is refused. `ledger.json` records a digest of the starting files, or the id of the copied ledger.
`init` on an existing ledger fails if it is given other tables, or if the ledger started from none. `serve --from` fails only in the second case,
since a restart repeats the first command line, whatever has become of the files.

**What it costs.** Loading reads each file once more, and so does a repeated `init`. A script that passed an empty folder must leave out `--from`.
A ledger from before this change has no digest, so `init` only says that it loaded nothing, as it did.

**The test.** `starting_tables.rs` in the `init` suite. Both tests failed without the fix.

**The attack.** `init --from` was repeated on a ledger of 61cd04c, and `serve --from` on an existing one. Neither was refused for its tables. The commands in `deploy/` and the documents were read for empty folders, and have none.
