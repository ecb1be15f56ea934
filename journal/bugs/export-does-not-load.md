# A binary could not load its own export

**How it showed.** An export succeeded, and `--from` then refused it: if the binary also held a later version that adds a column, if a table was named `export`, or if an enum was renamed only for serializing.
Three more cases turned up in looking for their like. A table named `snapshot` was refused too. Variants whose names were swapped for serializing, and a value that `Serialize` masks for human-readable formats, loaded as other values in silence.

**The cause.** A new ledger starts with the newest version, and the loader knew only its columns. It took `EXPORT.txt` and `snapshot.json` for misnamed table files. And only a row's stored form was ever read back, never its form in a file.

**The fix.** An exported file that has an earlier version's columns is read by that version, and each row is checked as `version activate` checks it. The export's own two files are known by name. A variant is exported by the name that `Deserialize` reads.
A key or row whose type has two forms, aliases or two sets of names is read back as it is exported, and the export fails if it differs.

**What it costs.** Rows of such types export more slowly, which was not measured. A table with a masked value has no export until its type is mended; `init --from-store` still copies it. HTTP shows variants as before.

**The test.** The four of `crates/tables/tests/tables/own_exports.rs`.

**The attack.** The fix refused to export a healthy table: an enum with an alias and a `#[serde(other)]` variant seemed to have no alias, so its variants got their neighbours' names and failed the check. Such a variant is now counted once.
`an_enum_with_an_alias_and_a_catch_all_is_exported` fails without that. An identifier that is stored as bytes and shown as text, `with`, `transparent`, `skip`, a `char` and a `SocketAddr` were exported and loaded, also into a later version.
