# The independent check of outputs, the change feed and timers

These had been tested only by their authors, and never under real power cuts. [The list](older-promises.md#outputs-and-time) lists what they promise, and `outputs.py` checks it.
All runs were on six cores of an overloaded machine, so they say nothing of speed.

## What was found

| fault | how | now |
| --- | --- | --- |
| A repeat that cannot be declared lacked `body_differs`. | by reading, and then on `orders` | [Fixed.](../once-per-id.md#an-event-that-cannot-be-declared) |
| A feed on an expiring table took a node of 512 MiB to 1,242. | by hand | [Fixed.](../expiries-in-the-feed.md#bounding-the-copy) |
| One timestamp in the year 0 ended `sink postgres`, at every start. | each column's extreme values, by hand | Fixed: it is written as 1 BC. |
| The sink waited for ever once all its first nodes had been replaced. | by reading, and then `nothing@move` | Fixed: it looks the nodes up again after failures. The check had hidden this, by restarting the sink in every step. |
| Kafka clients of native topics lose a ledger whose nodes are all replaced at once, unless `bootstrap.servers` names a new one. | `nothing@move` | The documents say to move clients first, so the check now gives them every address. |
| `benchmark-feed.sh` gave a p99 of 9 s at a low rate. | a tiny run | kcat wrote its last buffer only when it was stopped. That is now left out. |

## The runs of `outputs.py`

Every promise held in each of these. Runs 1 to 3 are of 50c349b2, and the others have the fixes.

| seed | ledger | steps | transactions | firings |
| --- | --- | --- | --- | --- |
| 1 | cards, native, with the sink; all 16 forgeries were caught | `zone everything` | 5,670 | 1,285 |
| 2 | cards, native, with the sink and schemas | `node@feed zone@paused nothing@resize shard@paused everything@resize logs@paused nodes@wiped everything@checkpoint ledger@lanes node@old-disk` | 108,335 | 19,619 |
| 3 | cards, three brokers | `node@paused zone everything nothing@resize broker ledger@lanes` | 21,849 | 4,730 |
| 4 | Tallyway, native, with the sink | `zone@feed zone@crashed everything@recovery log-majority everything@lost-disk` | 17,392 | |
| 5 | Tallyway, three brokers, with schemas | `node@feed zone kafka everything@resize` | 22,250 | |
| 1 | cards, native, with the sink | `nothing@move` | 1,185 | 305 |
| 6 | cards, three brokers and S3, with the sink and row forwarding | `kafka zone@paused nodes-and-store everything@resize everything@recovery node@long-paused` | 76,160 | 16,121 |
| 14873, 19506 | the short form of CI, in 39 and 44 s | `zone everything ledger@lanes` | 9,060 | not noted |

In seed 6 the paused node took 96 s to be ready, as it began a state sync three times in a row. That is the known loop on starved cores.

Three runs failed. In a very short one, a forgery that reversed the pages changed nothing, as none had two rows; it now falsifies `next`. `nothing@move` did on 50c349b2, as above. In the first run of seed 4, a cut of everything killed the sink, and the check never started it again.

## By hand

- **Columns.** The least and greatest value of each type, also in keys, lists and structs, came through JSON, the feed, CSV and Parquet unchanged, and pyarrow saw the documented types.
- **Bad emits.** An undeclared output, 10,001 records, a record of 512 KiB and three bytes, and 4.5 MB in all each rejected their event and wrote nothing. Bad queries got 400 or 404.
- **A deleted output topic, and an unsafe one,** were named with their fixes while posts went on. All 120 records were there afterwards, once and in order.
- **A loop** in which each event enqueues two ran 342,000 events in 15 s, in 390 MiB of 512. Other posts took 4 ms at the median, and 690 at most.
- **Two million timers,** of which 500,000 fell due at once, fired in 495 MiB of 512. Their bound was never quite outside the budget: it was an eighth of another share, and is now a share of its own.
- **Decoded rows** came to the same as stored ones in every case of the new property test.

## The simulator

3,400 seeds ran in six combinations of `--timers` with `--native`, `--outputs`, `--pages`, `--expiry`, `--resends`, `--reconfigure`, `--change-lanes`, `--liveness` and `--wrong-clock`. None gave a wrong answer.
Three [failed as stalls while the ledger worked](../reviewing-changed-tests.md#two-goals-of-the-simulator-that-a-working-ledger-could-not-approach).

The fuzzer and the cluster simulator still know no timers or outputs. Both would need each epoch's calendar time, and a consumer of the firings' results.
