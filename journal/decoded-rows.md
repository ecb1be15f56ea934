# Applying events on decoded rows

## The problem

About 40% of a standard epoch is one conflict group. With twelve shards, that group's job took 18 to 21 ms of a period of 20 to 23, and
Tallyway's rules were 44 ns of its 1,530 an event. The rest was serde, reading loans, copies and look-ups. The next epoch waited for all of it.

## The options

| option | what it needs | verdict |
| --- | --- | --- |
| Keep each row as its Rust value, and clone it at each `get` | `Clone` and `Send`, so a line in each application. A skipped field would no longer reset. A row is found unstorable only after it has been forwarded, so later epochs must hold their outcomes, and run again after a failure. | Not built. A trial of the rules alone took 85 ns against 695, but that left out the checks, which must still be made somewhere. |
| Keep each row as fixed-width values, written and read by its own serde code | A second serde format, of 400 lines | Chosen |
| Decode lent rows into that form before they are needed | An interpreter of each table's stored form | Not built. Most lent rows are read once, so it adds work. |
| Unpack events before the forwarded rows come | `Send` events, so one line, or a job that blocks its thread | Built as `parse_ahead`, for JSON streams. Their parser has returned once already, so it needs no guard. A codec's own `unpack` would, and is only a ninth of Tallyway's serial step. |

In the chosen form, reading a row back is cheap enough to do within `put`. So nothing that is left for later can fail, and the whole protocol for
reruns is needless. A type that reads anything but what it wrote falls back to postcard for that one `put`, which then gives the old answer.

An executor now loads, applies and finishes. Rows pass between those jobs as plain bytes.
Applying stops wherever the old loop might have ended its slice, so slices, deferred reads and receipts are as they were.

## Numbers

`stages --events 16000 --epochs 45`: thread CPU in ns for each event of the epoch, in the best tenth of the epochs. Three rounds took turns, on a
machine with a load average of about 50 on 32 cores. The builds were incremental, which inlines less than a release does.

| | the largest group's serial job | all executors' jobs |
| --- | --- | --- |
| `f29426cf`, one track | 324, 287, 299 | 893, 832, 861 |
| `f29426cf`, four tracks | 284, 271, 238 | 1,295, 1,108, 1,017 |
| decoded rows, six runs | 218, 209, 329, 213, 213, 225 | 855, 798, 1,329, 872, 788, 862 |

Tracks gained less than this on four cores, and cost a fifth to a half more CPU, so they are deleted. `f29426cf` has them. They were not tried on top of decoded rows.
An application whose rules take many microseconds would gain more from them.

`stages --bank 0` is an application with JSON events, strings in its rows and `once_per_id`. These are the ns that all `apply` jobs took for an event, on the same busy machine.

| | without `parse_ahead` | with it |
| --- | --- | --- |
| small events, four rounds | 473, 763, 494, 600 | 307, 544, 374, 522 |
| events of 1 KB, once | 1,068 | 519 |

Searching a result for reserved names only if it may have one took Tallyway's 521, 604 and 516 to 488, 495 and 647, which is within that machine's noise.

## Wrong guesses

- We expected the serial step to fall to a third, and the total by two fifths. The step fell to seven tenths, and the total hardly at all.
  What is left is flat: some 25 functions of 10 to 40 ns each. The largest are formatting the result (about 90) and unpacking the event (70).
- Receipts hash every value that an event puts. So a hot row must still be encoded once for each event, and not once an epoch.
- Other settings of Zstandard did not make the order log's compression cheaper. On 16,000 events like Tallyway's, levels -1, -3, -6 and -15 all ran at 575 to 720 MB/s, and level 1 at about 310 with or without longer matches.

## The whole ledger, against cf65cf9

`acc7d65f` has these changes and everything else of its day, so this does not isolate them. The two were timed alternately on a quiet 32-core machine, with 40 million wallets and a prebuilt RocksDB.
The embedded runs were 8 s at each rate, twice for each commit, and only the first of the new one was verified. The cluster's were 15 s, and all were.

| | `cf65cf9` | `acc7d65f` |
| --- | --- | --- |
| embedded at 1,000,000/s: p50 / p99 in ms | 59 / 118, 60 / 95 | **96 / 143, 89 / 139** |
| its CPU, µs an event | 8.9, 8.7 | 8.9, 8.8 |
| embedded, offered 2,000,000/s: millions done a second | 1.25, 1.49 | 1.33, 1.60 |
| its CPU, µs an event | 8.9, 9.4 | 8.5, 8.2 |
| 2 shards × 2, posted, at 250,000/s: p50 / p99 in ms | 25 / 40, 25 / 37, 24 / 36 | 26 / 42, 25 / 38, 25 / 40 |
| its nodes' CPU, µs an event | 25.1, 25.1, 23.9 | 24.5, 23.4, 23.4 |
| its log servers' | 8.8, 8.6, 8.3 | 5.6, 5.3, 5.2 |

**The embedded ledger answers about 30 ms later than it did, and its top rate has not clearly moved.** The suspects are the 16 epochs in flight, the packing and the loss of tracks. [It was the pacing.](even-epochs.md)
