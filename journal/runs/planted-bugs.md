# The planted bugs, run again after receipts

Receipts changed what every seed does, so the 85 planted bugs that name seeds were run again on 8a69512. The 31 that named a test were not.
To save 85 builds, all went into one build of each simulator, each behind a switch, and one was turned on at a time. Every seed that caught a bug passed with none turned on.
The named ranges were not run whole without a bug, as `scripts/planted-bugs.sh` would do.

| simulator | caught | by seed 20 | the others' first seeds |
| --- | --- | --- | --- |
| the engine | 62 of 63 | 53 | `forgotten-times-are-not-inherited` 31, `an-evicted-table-forgets-its-cells` 69, `deleted-records-pass-for-foreign` 74, `an-end-never-goes-stale` 80, `outcomes-never-end-a-slice` 88, `an-epoch-reserves-beside-a-table-that-left` 184, `only-one-replica-is-asked` 248, `a-split-batch-waits-for-news` 323, `late-copies-are-not-compared` 1,218 |
| real nodes | 20 of 22 | 15 | `tables-are-labelled-unsealed` 29, `a-full-disk-stops-a-starting-node` 30, `a-post-is-sent-again-under-a-new-key` 49, `a-repeated-batch-counts-as-published` 51, `unfinished-uploads-are-listed` 70 |

**Three were not caught.**

- `a-forgotten-time-hides-all-earlier-ones` passed all its 2,000 seeds. The likely reason is [traces](../bugs/wrong-clock-refuses-right-times.md), which now decide most such refusals.
  A test in `crates/protocol/tests/dealing.rs` was seen to fail with it, and the patch now names that.
- `a-retired-lane-is-not-published` passed its 100 seeds, and the next 37. Why is not known. A new test has Kafka lose a retired lane's results. It passes without the bug and fails with it, and the patch now names it.
- `a-restore-crosses-configurations` passed the first 60 of its 1,000 seeds, and there was no time for more. It once took seed 445.

## All 215, before 0.3.0

Only 12 had been tried since the scheduler was replaced. All were tried on 568aa9c2, which lacks the last few fixes of 0.3.0, in about 275 minutes of CPU at idle priority.
A driver ran the script's steps for several bugs at a time, on the script's build. Every seed or test that caught a bug passed with none turned on.

| listed catcher | bugs | caught by it | caught by a test that was not listed | missed | not tried |
| --- | --- | --- | --- | --- | --- |
| the engine's simulator | 124 | 119, of which 108 by seed 29 | 3 | 2 | 0 |
| the simulator of real nodes | 24 | 20, of which 18 by seed 29 | 3 | 1 | 0 |
| a test | 67 | 66 | 0 | 1 | 0 |
| all | 215 | 205 | 6 | 4 | 0 |

The latest first seeds were `a-part-is-saved-unvouched` 1,082, `a-build-is-cleared-before-it-has-matched` 469, `a-lost-firing-is-overtaken` 400, `a-lane-is-cleared-without-its-claim` 342,
`one-shard-names-its-build` 147 and `outcomes-never-end-a-slice` 103. The twelve of `--sample 12` were caught by seed 31, and the changes to the list leave that sample as it was.

### Six now name a test

Only the first ran its whole range. The others' searches were stopped to save time, so later seeds may still catch them.

| bug | seeds that passed | the suite that catches it |
| --- | --- | --- |
| `late-copies-are-not-compared` | all 2,000 | `simulation`, in 4 of its 300 runs with a flawed replica. Plain seeds have no replica that differs. |
| `a-deposed-builds-receipts-count` | 1,320 of 3,000 | `receipts` |
| `a-repeated-batch-counts-as-published` | 140 of 1,000 | `results` |
| `an-end-never-goes-stale` | 120 of 2,000 | `publisher` |
| `an-image-passes-for-the-labelled-checkpoint` | 40 of 1,000 | `checkpointing` |
| `unfinished-uploads-are-listed` | 40 of 1,000 | `checkpoint_store` |

### Four are missed

The list marks them, and a run of all bugs fails until they have catchers. The reasons come from reading the code, and are model-labelled.

- **`a-shadow-sends-its-payloads` and `a-straggler-is-trusted` are gaps.** Each passed all 3,000 seeds of `--builds`, at least 660 more with `--liveness` or `--change-lanes`, and 90 of `--rollout`.
  Both switches are reached: they change the summaries of 12 and 15 of the first 60 seeds. To do harm, a build must disagree with an epoch, and one of its replicas must then use a payload
  that rests on the other build's run of it. No seed that was tried shows that, and no test that sets it up was found. Whether such seeds are only rare, or another check now stops the harm, is not known.
  The tests of deploys with real processes were not run with these bugs. Each rule needs a test of its own.
- **`a-backup-keeps-old-documents` is mostly harmless now.** It passed its 40 seeds, and 20 of `--backup --indexes`. Since 31a97c54, `begin_next_configuration` copies the documents too, which undoes the bug at a plain change of configuration.
  It still matters while an index is built. There `the_moment_before_an_index_is_restored_while_it_is_built` meets it: its restore says that a verdict is missing. But the test then hangs instead of failing,
  as its other thread waits at a gate that nobody opens, so the list cannot name it. The same switch skips the copy after a new verdict or waiver, and no catcher is known for that.
- **`deltas-lead-to-an-added-index` seems harmless now.** The list named the function `add_indexes`, which is no longer a test's name, so the script would have stopped there. The list now names the test, and `--check` knows such names.
  That test passes with the bug, embedded and as a cluster, and so does `partial_indexes_are_rebuilt`. Since e02d595f, `precedes_index` drops the deltas before an index, so the plan takes the index's base either way.
  The switch should cover both conditions. Until then, nothing shows that a test guards them.
