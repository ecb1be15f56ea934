# Planted bugs as switches

**The problem.** 116 patches had to keep applying, so an edit near one failed the fast check. Each needed a build of its own, so they were
seldom run, and CI never saw one caught. The 31 that named a test had not been run since receipts were added.

| option | verdict |
| --- | --- |
| Keep the patches, and run a few in CI | A build for each bug, and edits stay dear. |
| `#[cfg(feature)]` at each site | The planted branch is not type-checked in the usual build, so it rots. |
| A switch that is always compiled in | A release could be told to lose data by an environment variable. |
| **A macro that is the constant `false` unless a feature is on** | Chosen, in 9c792319. |

Cargo unifies features across a workspace, so one manifest that asked for the feature would put the bugs into releases. `scripts/layout.sh` fails then.
The planted build shares Cargo's build folder, so that no dependency is compiled again, and has a target folder of its own, so that it never replaces a release's binary.

The list is a text file that no crate includes, as otherwise each edit to it would rebuild everything.
The old script ran each whole range of seeds without the bug. Now only the seed that caught it is run again, which shows as much.

## The first run of all of them

All 116 ran in one build, in about 40 minutes on 8 busy cores, and 114 were caught.

- **`an-earlier-creation-is-taken-in` was missed** because its switch was a wrong translation of its patch. It skipped a check of leadership, and still set the copy aside.
- **`a-resumed-lane-keeps-its-timeline` was missed** by the test that it named. The likely reason is that a record's origin also names its leader, which tells the two histories apart
  even in one timeline. A test of the order log that waits for the new timeline catches it, and the list now names that.
- Of the three that [the last run](runs/planted-bugs.md) missed, two had been given tests, and those catch them. `a-restore-crosses-configurations` has one now.
- Seeds move with every change. `a-repeated-batch-counts-as-published` took seed 266 and once took 51, and `tables-are-labelled-unsealed` took 97 and once 29.
  So the sample that CI runs leaves out the bugs that took 40 seeds of the engine or 10 of real nodes, and those that tests with real clocks catch.
