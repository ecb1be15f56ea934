# A pair of voters obeys only one copy of the checkpoint store

**Problem.** A group of three [drops a dead voter](dropping-a-dead-voter.md), and the checkpoint store rules which two servers may go on
after a second fault. Call the voters A and B, and the dropped server C. With A away, B and C got a new copy of the store, and went on by
its ruling. Then C died, and B returned with an empty disk and the old address. The old copy lacked the ruling, so A and B went on too, and
committed records were gone. [We had called this impossible to prevent](bugs/server-that-missed-a-move-forks-a-lane.md), as A and B see just what they would if the store had never moved.

That was true of the second founding. It is the first that must be refused.

| option (all by reasoning) | verdict |
| --- | --- |
| Drop no voter | A reboot during a zone's outage would need an operator again. |
| Let no voter go on with the dropped server | It needs no arbiter. But two whole disks of three would wait for an operator. |
| Let no empty server take part | A voter could no longer lose its disk. A machine that is restored with its old file forks the lane all the same. |
| Ask only the store whose address is in the lane's label | That is a node's address. Log servers that reach the store through another endpoint could never go on. An uncommitted label leaves two arbiters. |
| **Both voters note where they found one and the same store, and obey only that** | Chosen. |

**How it works.** The leader creates an object under a new random name, and the other voter proposes something else for that name. If it reads the leader's,
both use one store at that moment, by whatever addresses. The leader notes its address as proposed, the other notes its own as agreed, and then
the leader does. This begins once the third server has been silent for half the time of a drop, and is repeated when the lane's label changes.
A leader that had another address first voids its note, and the other voter agrees only while it still has its id.

**Why it is safe.** Two foundings conflict only if in one of them a voter, say B, goes on with C. B then has an agreed note, so its ruling is in the pair's
home, and A's disk has a note too. Any rival founding on two servers needs A's disk, or else both voters have lost theirs. Each server of a founding asks its own store,
so A finds either that ruling, or an address that it does not obey. It then waits for all three servers, which see every disk.

**What it costs.** One small object in the store and one file on each voter, for each lane and pair. The lane waits for its third server, or for `order-log recover --without`, in three new cases:

- a voter has been given another address for the store, and the second fault comes before the nodes have moved;
- one voter dies for good, and the pair had no home yet, as the store was down or the pair was a fraction of a second old;
- the two voters use different copies of the store. The leader warns of that.

There was a fourth, which an independent test found. A folder's address was its path as spelt, so a voter that was restarted with `--config ../ledgerline.toml`
obeyed no ruling. The path is now resolved first (`every_spelling_of_a_folder_is_one_arbiter_and_its_copy_is_another`). Labels keep the spelling, so that an upgrade is no move.

The rules about labels in `runtime/src/log/order/arbiter.rs` now matter for safety only to a pair without a home, and could perhaps go.

**The tests.** `a_server_that_returns_empty_to_the_old_arbiter_forks_no_lane` used to delete the rulings at one address, which is a rollback and no move. It
now gives B and C a copy. `a_voter_and_an_empty_server_fork_no_lane_at_an_arbiter_that_lacks_a_ruling` moves the other two. Both forked a lane with the notes ignored.

## What remains

Take two histories. In the first, A is cut off, and B loses its disk while C is dead. In the second, B and C also went on in between, before C died and B lost its disk. The store
was then rolled back at its own address, to before their ruling. A's disk and memory, B's empty disk, and every byte of the store are the same in both, and so are all addresses. The
first must go on, since a voter may lose its disk. So the second goes on too. It takes the loss of a disk and of both copies of a ruling while a third server is dead. A node that has read a lost record still halts the ledger.
`a_server_that_returns_empty_to_an_arbiter_that_was_rolled_back_forks_no_lane` is the expected failure.
