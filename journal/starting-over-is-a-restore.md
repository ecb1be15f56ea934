# Starting over is a restore

## The problem

There were two ways to replace a ledger. A restore rewrote a manifest, so keys, offsets, producers and records survived.
Starting over loaded bare tables, and imitated that with guards: 13 fields in an export's origin, a sleep through the
idempotency window, a check for consumer groups that are behind, and four flags. `init` guessed from four booleans whether
the user meant a copy or a replacement, and `serve` and `local up` guessed differently. Sixteen bugs came of it. Two were
open: a reader that commits nothing lost its unread records, and `serve` took any plain export.

## The options

| option | verdict |
| --- | --- |
| Demand `--accept-missing-results` whenever a native topic has records. | It names the loss, and leaves it. |
| Put keys, producers and segments into the export. | A second format for a checkpoint. |
| Continue the checkpoint in the old store, to which the export points. | **Chosen.** It is the restore's own code, with no replay. |

`runtime/src/creation` has the two operations, and `provenance.rs` the one table that picks between them. It looks only at
the flags, and at whether the old ledger has ended. A missing store is a refusal, and never a fallback to loading.

- **Loading has a flag of its own,** `--tables-only`. Reusing `--accept-missing-events` would have broken fewer programs. But
  the steps for a lost order log pass that flag, and would have become a load with no wait, in which a retry pays twice.
- **`--accept-missing-events` stops nothing and records no successor.** Programs pass it to copy a ledger that is in use.
- **Every export names its store,** so no export says what it is for. One that was edited is refused, since a succession would
  ignore the edit.
- **One successor.** The old store gets the same `heir.json` as a fenced backup. A takeover from a backup never reads that
  store, so the succession writes its token into each backup too, and is refused if one is out of reach. No follower starts
  afterwards.
- **A halted ledger's salvaged epochs** are in a copy of its store, which now stays in the export, with the topics' segments.
- **A restore without a fence** falls under the same rule: its original has not ended, so it needs the flag or a moment.

## The cost

- The old store must outlast `init`, and the copy includes the records of native topics.
- Copies from plain exports, and drills, need a flag that they did not.
- A load no longer refuses the old ledger's `Idempotency-Time`s, and inherits no settings.
- A succession withdraws no feed and shortens no limit, even if the new file spells that out.
- An old export's checksum covers its origin in the order of a struct that is gone. `tables/src/origin.rs` keeps that order as
  a list of names.
- The move to an outside Kafka no longer reads the catalogs. It needs its flag after any produced record or commit, even if all
  was read.

## The tests

`tools/cli/tests/backup/start_overs.rs` ends a ledger under load, retries every request on its successor, and compares the
tables with a serial run. It also kills the succession after each file that it writes.
