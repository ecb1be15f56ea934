# The first fixes after 0.3.0

What was tested, what the fixes cost, and what is open. The code is that of 967cedd1, unless a later fix is named.

## What is open

| kind | what |
| --- | --- |
| Wrong answers | An old region without a lease answers while it runs on. A reader skips records between two restores within 17 minutes. An heir skips results that Kafka lost after the final export. [An empty disk releases held timers.](../bugs/an-empty-disk-releases-held-timers.md) A retry with a computed id is `malformed` under code that cannot parse it. A cut CSV file loads without its folder. The sink overlooks another session's `UPDATE`. A Protobuf message after a `map` is misread: the cure for Go's numbering breaks Java's. |
| Memory | The log servers' memory has no bound yet. |
| Stalls and space | Draining a queue, scans over deleted rows, two long lists in one event, the space of deleted rows and of busy tables, and checkpoints beside a lagging replica. A resize that only gives rows away is refused on a full disk. |
| The check | `start` does not yet wait for an answered event everywhere, and some tests still sleep. `simulate 2030 --indexes --expiry --outputs` broke `Progress`, and was not traced. |

[The list of open bugs](../../checks/known-bugs/README.md) has the scripts.

## Independent tests

All testers were models that had written none of the code. Their loads and scripts are not in the repository.

| tested | finds |
| --- | --- |
| 0.3.0's core, its clients and connectors, and its tools, for about 47 minutes each, with about 9.6 million events checked | 13, all fixed. No acknowledged event was lost. |
| the fixes, by three others | 8, of which the held timers are open |
| a rolling upgrade from 8be6bd15: forward, back, forward and finished, with kills | none in 54,775 transfers and 74,974 events in SQL |

Nobody independent has tried the sink's fixes, or the fixes of these testers' own finds. Many new tests of the tools, clients and values were not seen to fail first.
The planted bugs `deltas-lead-to-an-added-index`, `a-backup-keeps-old-documents` and `small-files-never-overlap` were given catchers, but were not seen caught.

## What the fixes cost

The two commits took turns on one VM with 32 cores of an AMD EPYC and 125 GiB, which ran every process. Every run was verified, and none is left out.

```sh
scripts/benchmark.sh --native --shards 2 --replicas 2 --wallets 40000000 --rate 250000 --seconds 20 --warmup 5
scripts/benchmark.sh --native --embedded --wallets 10000000 --rate 3200000 --seconds 8 --warmup 2
```

| | 8be6bd15 | 967cedd1 |
| --- | --- | --- |
| 2 × 2: p50, ms | 26.0, 26.5, 24.8 | 23.7, 26.0, 25.6 |
| 2 × 2: p99, ms | 40.7, 41.7, 41.5 | 38.7, 41.7, **225.3** |
| 2 × 2: CPU for an event, µs | 30.1, 27.9, 25.7 | 24.4, 27.7, 25.8 |
| one process: million events/s | 3.16, 3.02, 3.01 | 2.99, 3.11, 2.76 |
| one process: CPU for an event, µs | 6.18, 6.01, 6.25 | 6.13, 6.12, 6.28 |

**One run of the new code missed the p99 of 150 ms.** Two of its seconds were slow, and acknowledgements were slow too. The cause is unknown, and three runs cannot tell a
regression from noise. Neither commit held 3.2 million events/s.

## The full check

Its first whole run, at 967cedd1, had these failures. The load average reached about 230, though each test had its own cores.

| failure | cause | change |
| --- | --- | --- |
| `simulate 114 --one-node --indexes` broke `Progress`. | Batches held one event, and each retry of one long post was owed all its lines. So the count rose from 368 to 2,955 while the node worked. The run ends 23 s later. We first suspected the hub's new bounds and format 9, but it is the same without either. | [The check.](../reviewing-changed-tests.md#four-failures-of-the-full-check) |
| 2,000 seeds ran parts side by side in slices only 15 times, of 20 demanded. | Eight seeds reach that. At 8be6bd15 nine did, 22 times. | More scenarios. |
| An event's time was up to 25 ms ahead. | The promise allows a round trip to a log server, and the test allowed none. | The test. |
| The check of outputs expected `id_reused` for a second void. | Its model was older than the rule for ignored members. With the new model it found [a bug](../bugs/ignored-member-makes-a-retry-reused.md). | The model, and the system. |
| `draining_a_queue_stalls_the_ledger` reached no verdict. | Its batches have no sequence, and are now refused. | Its stream says that repeats are harmless. |
