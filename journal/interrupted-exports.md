# An interrupted export

**Problem.** At 1909e44, `snapshot export` deleted `snapshot.json` and then overwrote each table's file in place. A kill destroyed the
earlier export. The loader never looked at `snapshot.json`, and CSV was written in whole lines, so the remains loaded without
complaint: 313,000 of 3 million wallets.

**How it got past the tests.** They killed nodes, and never a command. Each export went to a new folder. One test even put an empty
`snapshot.json` among the tables, to show that the loader ignored it.

The options were reasoned, not measured. Scripts expect `OUT/TABLE.csv`, so that had to stay.

| option | verdict |
| --- | --- |
| Write a sibling folder, and exchange the two with `renameat2` | Atomic, but impossible on a mount point, and it takes the user's other files along. |
| A folder for each export, and symbolic links through one `current` link | Atomic, but `cp -r`, `tar` and bucket uploads then copy links or both exports. |
| Rename each file into place | A kill between two renames leaves neither export. |
| **A draft inside the folder, a commit record, and renames that any later command finishes** | 10a2b6e. |

For two syncs of the folder, other programs see no `snapshot.json`. Our own commands finish the move, so they always get one whole export.
Writers exclude each other by a lock on a file in the draft. Loaders take no lock, and compare each file's inode and change time before and after.

The loader checks row counts before it uploads anything, because a resumed load does not read a file whose pieces are all uploaded.
Counts miss one cut: `1,USD,100` shortened to `1,USD,10` is still a row. Sizes or checksums would catch it, but would refuse an export in
which somebody has corrected a balance, and older exports have none. So an exported CSV file must end in a newline.

An export that 1909e44 left unfinished is recognised only if it died while sealing, or left an empty or cut Parquet file. Otherwise it is
the same as a hand-written folder. Its rows are in slot order, but so are those of a whole export whose `snapshot.json` was left out of a copy.

## Relatives

| command | what a kill did | now |
| --- | --- | --- |
| `generate` | The same as an export. | It uses the same draft. |
| `serve --from` | A restart without `--from` made an empty ledger. | A marker file makes that an error. |
| `bench --record` | The recording lacked its last events, and did not say so. | A marker file makes `verify` refuse it. |
| `local up` | Ctrl-C left up to three servers in our runs, as they have process groups of their own. | It kills its own children, and a first start then removes its files. |
| An export that replays the order log | Each kill left a copy of all tables in `TMPDIR`, which every user could read. No test looked there. | The folder is private and locked, and the next replay deletes those that nobody has locked. |
| `init`, `certificates`, `cluster.json` | Nothing: they write their identity last, never overwrite, or rename. | `certificates` also syncs its folder. |

**What catches its kind.** `tools/cli/tests/interrupted.rs` has strace kill a command at each write, sync, rename and deletion in turn, and loads what is left.
`chaos` kills exports and `init` under load. Neither drops unsynced data, so the order of the syncs is reasoned.

**Wrong guesses.**

- That a lock on the folder itself would do. `local up --dir D --from D` would wait for its own lock, as would an export into an embedded ledger's folder.
- That killing at the *n*th `fsync` visits every one. strace counts for each thread, and the store's syncs came first, so one new test passed on
  1909e44. It now counts only calls on the export's folder.
- That `chaos` could kill at a random time of the command. It then missed a planted bug that deleted the old seal. It now waits for the draft to appear.
