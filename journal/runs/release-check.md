# The independent check of version 0.2

The earlier judges took one feature at a time. The rig with real power cuts could not cut a link or fill a disk, and it left zones out of every run with a resize.
It now does all that, and [release.toml](../../checks/independent/release.toml) lists the runs. None of the ledger's own code was read for them.

Links are cut by nftables in a private network namespace, where a group id marks each process's connections. The relays of `chaos` would have needed no root, but that rig cannot cut power.

The runs used a lightly optimised build, on ten cores of a machine with a load average of 30 to 480. So no time here is a benchmark.

## What broke

**D80: a large epoch filled the memory again.** The reproduction of [an old bug](../bugs/kept-payloads-outrun-the-disk.md) failed at 4d9425b8. With `memory_mib = 512`, 400 events that each read 100 rows of 64 KB took a node to 1,250 MiB, where it had been 455.
This time it needed no slow disk (1,262 MiB with a quick one), and it grew with the batch (785 MiB for 200 events). 40f409af fixes it: the same batch then peaked at 340 MiB.

**BK12: `backup positions` counted a marker that the old ledger never wrote** (`disaster`, seed 869288, at 40f409af). The backup ended at an epoch without changes or a checkpoint, and so without a marker.
The restore's own checkpoint gave it one, at an offset where consumers had read the marker of a lost epoch. The positions claimed that offset as the original's.

**BK14: a follower wrote to a fenced backup** (`lease`, seed 427591, at 40f409af). It was paused across the fence at epoch 1324, and stored the chunk from 1325 on when it woke. The backup still ended at 1324.
The run did not print its incidents, as it now does, so we know this from the files' times. The judge is unchanged, so this and the marker can each fail a run. Both are known issues.

The other 115 reproductions of earlier bugs were run too, and 111 passed. Two need sidelining and one needs tracks, both of which are deleted. One never got a node to hold events back, in two tries, probably because an outage of the store no longer does that so soon.

## Runs that failed

| run | seed | what happened |
| --- | --- | --- |
| `indexes-zones`, `disaster`, `lease` | 802508, 427590, 427591 | In the same four minutes, at a load of 350 to 480, `layout apply` was still taking its ninth to eleventh checkpoint. A node of the first needed 2 to 19 s for each restore, against 0.7 s before, and that run's other judges passed. We blame the load, but did not prove it. |
| `kafka-runbooks` | 427579 | The check's own request to delete a topic failed inside librdkafka, at the same load. It now repeats that request. |
| `lease` | 869289 | The judge wanted a marker for an exported epoch without changes. It took every export for a checkpoint, which a backup's random moment need not be. It now demands that of a running ledger's exports only. The record was not kept, so it is not proved that this export was a backup's. |
| `lease`, three more times by hand, to see its incidents | 427591 | One passed. One showed the marker, and in one a folder of the backup was touched after the fence. |

The new expected failure `rolling_back_a_forced_hotfix` first missed its bug three times. It had only one shard, and then it demanded that every node exit, though one shard's replicas are enough.

## Runs that passed

| code | runs, with their seeds |
| --- | --- |
| 4d9425b8 | `kafka-power` 802500, `posted-power` 802501, `timers-kafka` 802505, `own-topics-kafka` 802506, `indexes-disks` 802509, `groups-in-changes` 727038, `timers-in-changes` 727039, `indexes-in-changes` 727040 |
| about 1ed47f07, which changes the lease | `groups-zones-resize` 154504, `groups-disks` 154505, `timers-zones` 154506, `own-topics-native` 154509, `move` 154514, `embedded-power` 154516, `embedded-topics` 154517, `kafka-links` 427578, `large-epochs` 427593, `embedded` 427596, `edges` 427597 |
| 40f409af, but with `desk` of 4d9425b8 | `kafka-runbooks` 869274, `groups-zones-resize` 869277, `indexes-disks` 869287, `local` 869292, `chaos` 869293, `schemas`, `random-programs` 869299, `old-ledgers`; and at a load near 70, two that had failed: `indexes-zones` 802508, `disaster` 427590 |
| aab20ee9, where pages of indexes are exact | `indexes-in-changes` 917543, `indexes-zones` 917548, `indexes-disks` 917549 |
| CI's short forms | `--outputs` 25327 and `--power-cuts` 182 at 40f409af, and `--scopes` 17189 at aab20ee9 |

## What it does not reach

- No run has TLS, tokens, or tables larger than memory, and none judges a wait of under two minutes.
- Schemas meet kills and restores, but no zone or power cut.
- A store in a folder stays within reach of an isolated zone.
- Two known issues of franz-go have no expected failure. One was never reproduced, and the other is the plain effect of a 150 ms timeout in our settings.

## The last check, at `e877c794`

It ran beside three builds, at load averages of 300 to 480, and was stopped after 15 minutes. Of its 28 runs, 12 passed, 6 failed and 10 had not finished. None was run again.

| run | seed | what happened |
| --- | --- | --- |
| `kafka-links`, `kafka-runbooks` | 7370, 7371 | The cluster did not start: Kafka had only two of its three brokers when the topics were created. |
| `groups-zones-resize` | 7374 | A librdkafka producer with `acks=1` got no answer for 120 s after a resize with a zone cut off. It kept dialling the two removed nodes. All other clients went on. Not explained. |
| `timers-zones` | 7379 | The feed's consumer was not served after a zone had been split off. Not explained. |
| `groups-disks` | 7375 | A Java producer had no metadata for 60 s, and failed one record, which had never been acknowledged. The judges of loss and order held. |
| `lease` | 7386 | Files were written to the backup after the fence, as the known issue of a paused follower says. |

The runs that ended early were not judged for loss or order, except `timers-zones`, where only progress broke.
