# `--out` overwrote tables that were not its own

**How it showed.** `snapshot export` replaced a hand-written `wallets.csv`, and an empty ledger's export replaced another ledger's backup.
`generate` deleted a backup. Each ended with status 0.

**The cause.** A draft replaced every file that had one of its names, and deleted whatever export it found. An export did not say which ledger it was from.

**The fix.** `snapshot.json` names the ledger. An export replaces only the files of an export of the same ledger, at the same or an earlier epoch, and
not a table whose checksum was deleted for an edit. `generate` lists its files and their checksums in `.ledgerline-generated`, and replaces only those,
or files that equal the new ones. Anything else is refused before a file changes. (`tables/src/out_folder.rs`)

**What it costs.** `snapshot.json` has a new field, `origin`, so an older binary refuses a new export. An older export still loads, but is no longer
replaced: a nightly backup fails once after the upgrade, until that folder is moved away. `generate` reads its files once more.

**The test.** `out_folders.rs` in the `init` suite. Both tests failed without the fix.

**The attack.** An export of 61cd04c in the folder was refused with its way out, and exports of an ended ledger replace each other. Nothing broke.
