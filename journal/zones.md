# Zones

## The problem

Lanes went to log servers in the order of their names. With six servers standing two to a zone, some lanes had two of their three copies in one zone,
and killing that zone's servers stopped the ledger for good, though four of six ran. Nothing said so beforehand.

## Who knows the zones

| option | for | against |
| --- | --- | --- |
| A zone in Raft's `Member`, so that each leader keeps the rule | an interrupted change finishes by itself | changes the log's wire and disk formats, and the membership of every existing lane |
| **Only the command that assigns lanes knows them** | no format changes; an existing ledger takes zones by an ordinary reassignment | an interrupted change rests at a step until the command is repeated |

The second was chosen. A leader that is given a wholly new assignment swaps its servers in the order in which they catch up, so `{a1, b1, c1}` to
`{a2, b2, c2}` can pass through `{a1, a2, c1}`. So the command assigns one swap at a time. The groups that bear any zone's loss are the bases of a partition
matroid, so a sound swap toward the target always exists. The code tries every subset of the ten servers at most, and a property test walks the steps.

That was not enough between three copies and five. A leader added one voter at a time, and four voters in three zones have two in one, whose loss leaves no
majority. No order of assignments avoids that, so the leader now adds or removes both in one joint change, unless a newcomer is down.

## Old files

Any process may hold a file from before the zones, and `order-log apply` with it would have placed lanes blindly. Refusing such a file would have broken
`layout apply --balance` for whoever has one. So the ledger records the zones, and a listed process without one keeps its own. The price is that zones cannot be removed.

## Replica numbers

Large payloads go between equal replica numbers. Sorting each shard's replicas by the zone's name aligns them, but renumbers half the nodes when zone `a`
is replaced by `d`, and a renumbered node drops its reads in flight. So zones are ordered by the mean number that their nodes have. That order is not
stable under repetition with four zones, so it is applied only when the nodes or their zones change. The bytes that this saves were not measured.

## Kubernetes

A StatefulSet for each zone would renumber the pods, and an update would then restart a log server in every zone at once. So there are still two
StatefulSets, and each pod is held in its zone by a disk that is claimed there. This has not run on a real Kubernetes.

## An independent check

A reader who had not written the zones checked the rules of [the manual](../docs/how-to/zones.md) on real processes, and found none broken.

- `init` judged 17 files rightly, with one to six log servers in one to five zones. So did `order-log apply`, `layout apply` and `zones apply` with files that named no zones, and `zones replace` refused a zone that ran.
- With six log servers in zones of 3, 1, 1 and 1, each zone was killed in turn under posted load. Results flowed, `status` called the loss of each other zone unborne, and `doctor` failed. Without three zones' servers, it said that results do not flow.
- That ledger went to five copies in three zones, lost one zone, replaced it and lost another. `zones apply` was killed once, and `zones replace` three times. All 637 answered events were there.
  One interruption left a lane with two copies of three in a zone, since the file had renamed its servers' zones, and `status` said so.
- Idle nodes stopped 1.2 to 2.1 s after a halt, with their lookout running, frozen or dead, and followed a move to three new log servers. The machine was overloaded, so the times of that move and of a proposal say nothing.
- `chaos` passed `kill-zone`, `isolate-zone`, `old-log-disk` and `kill-log-majority` with seed 4218, on one shard.
