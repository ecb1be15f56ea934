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
