# One format for a whole ledger

**The problem.** No test opened a file that an older binary had written; the tests of upgrades forged old documents with the new code.
And nothing kept an old binary away from new data. Every document of the store said `"version":2` in both 61cd04c and cf65cf9, and serde ignores
fields that it does not know. So 61cd04c served an embedded ledger that cf65cf9 had ended with `--final`: it did not see `has_ended`.

**Options.**

| option | why not, or why |
| --- | --- |
| Refuse unknown fields | It cannot change the two binaries that exist, and it misses a new *object*, such as `final.json`. |
| Write every document as version 3 | cf65cf9 takes another version for damage, and repairs damage. A checkpoint's digest and a poison case's name are hashes of whole documents, so they would change too. And a mere command of the new release would leave documents that a running old cluster cannot read. |
| **Raise only the identities** | Both old binaries read `ledger.json`, or the running configuration's proposal, before they do anything, and refuse any version but 2. |

The identities' version is now the ledger's format. A node raises it after its checks of the application and before its replica starts, so a start that is refused
leaves the ledger to the old binary. Commands that run no node raise nothing.

Two things had to change with it:

- The checksum did not cover the version, so a flipped digit and a later release looked alike, and a running node would have "mended" a later release's identity from its spare copy.
  From format 3 on, the version seeds the checksum. A whole document of a later format is refused and left alone.
- A node's spare of the identity is read again after the raise. Otherwise a repair would have brought format 2 back.

`snapshot.json` leaves the ledger, so it has a version of its own, as do a node's notes of crashes. Exports stay readable by cf65cf9 on purpose: they are the only way back.

**Fixtures.** The eight archives take 450 KiB together. Forging them with the new code would have been smaller, and would have tested nothing.
The brokers' folders are in them, because batches from Kafka and published results are the parts of the format that differ most. Their topics keep records for ever,
or Kafka would have emptied them a week after the archives were made.

Both old binaries were seen to refuse `serve`, `node` and `snapshot export` on all eight ledgers once the new code had run them.

**Their other commands** were tried later, with every file of the store, the nodes and the log servers hashed around each: `init`, `log-server`, `checkpoints`, `snapshot export --final`,
`layout`, `version`, `poison`, `order-log apply` and `recover`, `skip-input`, `topics replace` and `results`. None changed a file. All named format 3, but for `results release`, which found no node to ask.
The ledgers were a cluster that cf65cf9 had resized and the new code had then run, the same after another resize and `--final`, and an embedded ledger of each release that the new code had only ended.
The resized cluster passed `verify`. A ledger that cf65cf9 had ended stayed ended, and exported the same tables. Not tried: the `kafka` commands, which change brokers, and old commands beside running new nodes.
