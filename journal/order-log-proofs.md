# A disk that is proven whole keeps its Raft id

**Problem.** [Every start drew a new Raft id](order-log-restarts.md), because a server could not tell its disk from a backup. That made each restart cost as much as a lost disk.
With one server of three dead, killing another stopped the ledger until an operator acted. After a restart of all three, the lanes were founded again, and
[waited for every crashed node](bugs/dead-witness-allows-two-histories.md) and for Kafka. Two scripts showed each stall lasting their whole 45 s, and the independent check's four
steps `...+sleepers+kill-logs` were known to fail.

**What a proof is.** A *note* of the id, its vote and its last durable entry, kept where no backup of the disk reaches. Two logs that share an entry share all before it,
so a disk that holds the noted entry holds everything that the id acknowledged.

**What a proof buys.** Only the last option was built.

| option | verdict |
| --- | --- |
| Still draw new ids, but let a majority with proofs found the group again, and mark the new timeline as needing no witness. | It adds a second quorum rule of our own, with joint memberships and servers that still run. It changes the wire, the stored history and the nodes' checks. |
| Draw a new id, and let it vote in its predecessor's place. | That is the next row, with a translation in every message. |
| **Keep the id.** | To Raft and to everything above it, the server has paused. Raft's own rules give the majority, in both halves. No timeline begins, so nodes wait for nobody, and none of their code changed. Nor did the wire or the folder's format. |

**Where the note is kept.**

| place | verdict |
| --- | --- |
| **tmpfs, before each vote or acknowledgement** | It covers crashes and kills. It costs one `pwrite` of 128 bytes for each fsync, on the writer's thread. In a loop by itself that took 518, 531 and 635 ns. |
| the other servers | They know what they were told, but the one that matters is the one that is dead. |
| the checkpoint store, at each acknowledgement | A request to S3 in every commit. |
| **the folder at a clean stop, under a ticket of the checkpoint store** | It covers reboots and new pods. The ticket is issued before the notes leave tmpfs, so a store that is down or slow at the stop costs nothing. |

**What had to be added to make it safe.** Each was found by reasoning, before any test.

- *Votes.* A candidate does not wait for its own vote's fsync, and a leader sends entries before its own. With a kept id it could lead one term twice. So the note takes each vote at once, and a start uses that vote.
- *A note in two places.* If a clean stop left a usable note in tmpfs, the folder could go on elsewhere, and a backup would match the stale note. So the stop takes the ids out of tmpfs first.
- *A founding beside an open ticket.* If the store is down at a start, the servers could found the group again with new ids. Backups of the stop would later resume the old ids, with no witness heard.
  Raft is safe against a returning id, so a server with an open ticket may rejoin a majority. It only takes part in no founding.
- *The notes' name.* Our first idea was to name the file after the folder. After a move and a founding, the old folder would then still have had its notes. The name is the ledger's and the server's, and the file is locked.
- *A recovery from a survivor* leaves out a majority, which could now elect its own leader on returning. So a proven copy first asks the other voters, for 250 ms at most, whether the lane has gone on without it.
- *A kill during a truncation or a snapshot* leaves a disk without the noted entry. That is safe, but loses the proof just when leaders change. So the note announces both.
- *A restored store* has open tickets again. What a clean stop leaves in tmpfs refuses an earlier stop, until the next reboot.

**What defeats it.** A snapshot of a machine's memory. Or one backup of the stopped log servers and of the store's very files, such as a volume's snapshot, restored on rebooted machines. The lane then stays in its timeline, so nodes check it as they start but wait for
no dead one, and a leader may repeat a term of the lost history, which hides the loss from a witness that returns after the lane has grown.

**Results.** In the two scripts, results resumed after 0.3 s and 0.2 s, on a busy machine with an unoptimised build. The four steps passed with seed 4201.
The cluster simulator's operator now helps only after a proof may have been lost, and a founding without such a cause fails the run. It passed seeds 0 to 199, 0 to 99 and 8000 to 8199 with `--liveness`,
0 to 99 with `--change-lanes`, and 7000 to 7059 with `--zones`. The first 200 never refused a ticket, so backups of a clean stop rest on the tests with real processes.

One new test was wrong. It expected a lane to stall as soon as a disk was told to fill, but the order takes a moment, and half a failed write can hold whole records. It now waits for the failures.

The existing tests of foundings killed their servers, which no longer leads to one. Those of `crates/order-log` run without proofs, as before. Those on whole clusters now delete the notes as well, as a power cut does.

## An independent check

A reader who had not written the proofs staged these on three log servers and two replicas, without Kafka. Two clients posted throughout, and each answered id was then looked up.
The promises were that no old or empty disk votes, that one bad disk loses nothing, and that a loss halts the ledger.

| staged | at first | with the fixes below |
| --- | --- | --- |
| one folder from a running server, or two from a clean stop | nothing lost | the same |
| all three folders from running servers, or from a clean stop | halted | the same |
| a folder from just before the last answers, beside a server that is behind | waited for the third, and lost nothing | the same |
| damaged notes, and another server's | founded again, and lost nothing | the same |
| copies of the stopped servers, the store and one node, after a reboot | **went on without 16 answered events, and never halted** | waits for the other node if that had crashed, and halts when it returns |
| notes that one run could not open, then backups from before that run | **went on without the witness,** and halted when it returned | waits for it, and halts |
| the store's very files, as from a snapshot | not run | **still goes on without 14 answered events, and never halts.** With `lanes/stopped` deleted, it waits and halts. |
| a full tmpfs, and an empty one that is read-only | not run | a warning, and a founding |
| a read-only tmpfs that holds notes | not run | the server refuses to start |
| a copied folder, started beside the original | not run | the copy stops, and the original keeps its proof |

- **A copied ticket is void.** A second object records when the store made the first: S3's `LastModified`, or a file's birth. Modification times survive `cp -a`, an inode's number may be used again, and an ETag is only a hash.
  It costs two more requests at a stop, and one at a start. A store that is moved while the log servers are stopped costs a founding.
- **Notes that a run cannot open are deleted,** as the module's rule always said.

**The loss goes unnoticed** because the restored servers elect the same leader in the same term, so the lost records' origin matches that of their successors. Before proofs, each start began a timeline. Two cures were weighed and not built.
Skipping a random number of terms at a start would depose a sound leader whenever a returning server hears from nobody in time. Hashing a leader's first record into its name would rename the records that nodes have noted, and halt an upgrade.
A random salt in each leader's first entry would do, with a new format of the log's folders.

Notes outlast a deleted ledger until the next reboot, at one page each. Another user who takes the file's name first only denies the proofs after a crash, and only the server's log says so.
`cluster.py` passed the three `reboot-logs-*` steps, `kill-logs` and `hide-the-only-good-copy` with seed 4217.

## Tickets were removed again

An attack on real processes turned "what defeats it" into a silent loss. The store and the stopped log servers were rolled back together, as volumes' snapshots do, and the machines were rebooted.
The same leader then wrote other batches in the same term, so the nodes' disks saw no difference: 14 answered events were gone, and nothing halted. Before proofs, the new timeline caught that.
Stamping each ticket with its object's time of creation cured copies by file or object, but not snapshots. No register can be trusted to be newer than the disks that it vouches for.

So a clean stop now leaves its notes in tmpfs, as a crash does, and a reboot or a new pod ends the proof. Tickets are in commit 7c99b77d, and what this entry says of them describes that code.
They can return once a redeemed ticket begins a timeline that waits for no witness, so that every witness within reach still sees a fork. That changes the wire and the folder's format, as step 3 below does.

## Not built: dropping a dead voter

It was [built later](dropping-a-dead-voter.md), and differs from this sketch.

A power cut of one server while another is dead still needs `order-log recover --without`. The two that are left cannot know that the restarted disk is whole, and the dead one may hold the only other copy of a committed batch.
That stops being so once the lane has committed an entry without the dead server and both others hold it. A design:

1. Once a voter has been silent for a minute, the leader commits a membership without it, and leaves it assigned. `next_change` already takes an assigned server back in when it answers. Every lane must drop the same server,
   and never go below a majority of `replication`, so that commits still reach that many disks.
2. With two voters, every commit is on both. If one loses its proof, the group is founded again as today, and no dead member is waited for.
3. That founding need not begin a timeline if a voter in every quorum has its proof, as its log has every commit. With two voters, either will do. With three of five, it takes two.
   This needs a flag in `Report` and in the founder's entry, so it changes the wire and the folder's format. Without it the ledger would still wait for the dead zone's nodes.

The price is availability. While the third server is being taken in again, the loss of either other stops the lane, where today it goes on. `status`, the zones' rule and `check_disks` would all have to learn of groups that are smaller than their assignment.
