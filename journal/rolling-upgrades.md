# Rolling upgrades of the engine

## The problem

Every release took a full stop and had no way back. Both handshakes demanded equal versions, the first new node raised the ledger's format,
batches were always written in the newest version, and two releases that refused each other both printed 0.2.0.

## The choice

The engine is compiled into the application, so a release is one more [build](named-build.md), and is held to the receipts like any other.
What was missing is that two releases can read each other. One number, the ledger's format, now covers everything.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| How does a release take over? | As a build, by a claim. | By a reconfiguration: every node restores at once, and nothing has been compared by then. |
| Which format has a connection? | The newest that both ends know. | The ledger's. Clients of the log would have to know it, open connections would switch in mid-stream, and the new encoding would first run when there is no way back. |
| How many numbers? | One. Batches and log servers' folders add its steps to their own. | One for each protocol, each with a range to negotiate and to show. |
| Where is it recorded? | As the identity's version, as before. | In a document of its own, which could be created conditionally. Every process would need a second read, and could skip it. |
| How do processes learn of a raise? | Each polls every second, but only while it knows a later format. Any document in that format tells it too. | By a message. Log servers and standbys would need one each. |
| Does the mesh's hello still hash the layout? | Yes, and the hello is pinned. A new member must be left out of the JSON until it is used, as stored documents need anyway. | Comparing only the configuration's number. Two copies of a store can give one number two layouts. |
| Tables of another format? | They are discarded. | Refusing them blocks the way back. |

No answer depends on `upgrade finish` having seen every process. An old one that it missed stops at the first batch or document that it cannot read.

## A second binary that costs no second build

A Cargo feature would compile the server twice. A variable or a hidden flag would put a format into users' binaries that one typo turns on.
So the library has four places at which it hands bytes to a *successor* if a format is beyond its own, and a test program that links
`tools/upgrades` supplies that successor. It costs one link. The real binary holds none of those encodings, so a format that is used too early breaks it for real.

The pins are made from the types, by a deserializer that walks every variant. Hand-written samples would miss the very field that somebody adds.

## What the rollouts showed

Both were faults of any rollout of a build, which no test had timed with Kafka clients or run beside frequent checkpoints.

**The takeover took 0.8 to 0.9 s.** In simulated time, three shards of two replicas in three zones, the longest waits of three rollouts were 795, 865 and 921 ms.
The new build claimed the name 400 ms after the old node had gone silent. The old build's other nodes took 1 s to give that node up and to shadow the new
build, and their clients waited meanwhile. Now a node that is stopping says so in its progress, and counts as gone while it still works. No wait at a takeover then reached 250 ms. The longest in all three was 381 ms, for clients on shadows that regroup.

**A build could regroup for ever.** Its replicas must start from the same checkpoint. With real processes at a load of 100, a start took 2 to 8 s while exports asked for a
checkpoint every second or two. Two nodes each found the other on a later one, and restarted in turn: one step of a rollout took 77 s, and another over 100 s. Now the named build puts
checkpoints off while another build is in every shard and not yet together. It does so for 20 s at most, and not once half of the room for unsaved data is used, the order log is full or a node is stopping.
Restoring a partner's older checkpoint would need no truce, but nothing keeps that checkpoint or its log.

**An old `serve` rewrote `ledgerline.toml`** before it read the identity. It now reads that first.

With real processes, two shards of two replicas and 1,000 events/s, every answer was right. The machine had a load of 100 on 32 cores, so the waits say little:
each step's longest was 0.3 to 1.1 s, also that of `upgrade finish`, which restarts nothing. A quiet machine and large tables have not been timed.

## What it costs, and what is open

- Shadows run on the named build's payloads, so **payloads are part of the format**. A release that changes the scheduler must keep the old one until the upgrade is finished.
  Making payloads private needs a node that is ready while it runs no epoch, or a rollout by readiness would stall at its first node.
- Receipts still hash which large reads were deferred, so that rule belongs to the format too.
- At rates that fill half of the room for unsaved data before a node has restored, a rollout can still fail to regroup. It then waits for a lull, and the named build goes on.
- The identity is overwritten, both by `upgrade finish` and when a lease first binds the ledger. If the two coincide, one write can be lost. The next start of a replica repeats a lost raise.
