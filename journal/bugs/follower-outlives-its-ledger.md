# A follower that outlived its ledger copied, or halted, the next one in its place

**How it showed.** `init` ran again with the same file while `backup follow` survived. The follower copied the new ledger's checkpoints, `backup verify` said "whole", and a failover restored the wrong tables. And a follower that was paused through a failover to the same path woke, saw the fence, and halted the heir.

**The cause.** The store's ledger id was compared only when documents were copied, which a cache skipped. Checkpoints, settings, reports and `HALTED` went unchecked.

**The fix.** A follower reaches the store only through `OwnStore`. That compares the id after every read and before every write, so a store that is replaced in the middle of a copy is noticed too. Files that are named by their checksum need no check. Another id ends the follower. A store without a ledger makes it wait, as that may be a missing mount. Nodes and followers halt only the ledger whose backup is fenced, and a lease is renewed only for it.

**What it costs.** About five more small reads of the ledger's store each second.

**What remains.** No store can make a write depend on another object. A process that is paused between its check and its write can still store that one file. [If that is `HALTED`, the heir ignores it.](paused-follower-halts-the-heir.md)

**The tests.** Both in `tools/cli/tests/backup/strangers.rs`, which fail without the fix.
