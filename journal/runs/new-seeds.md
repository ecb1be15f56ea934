# New seeds, with random sets of flags

`scripts/sweep-seeds.sh SIMULATOR FIRST..END` draws each seed's flags from its number. The machine was shared, at load averages of 100 to 200. No run gave a wrong answer.

| simulator | seeds | code | failed |
| --- | --- | --- | --- |
| the engine's | 1,000,000 to 1,002,999 | `31c38ad2` | 2 |
| the engine's | 1,003,000 to 1,005,999 | `ab0a1302`, merged with main | 0 |
| real nodes, only `--small-limits` | 1,000,000 to 1,000,119 | `31c38ad2` | 0, though [the search for stored answers](../bugs/stored-answer-is-sought-piece-by-piece.md) was not yet cured |
| real nodes | 1,000,000 to 1,000,399 | `cec5fb68` | 21 |
| the engine's | 209 from 1,006,000 on, stopped early | `6b24fb5c`, with all fixes | 0 |
| real nodes | 19 from 1,000,400 on, stopped early | `6b24fb5c` | 0 |

## Faults of the ledger

All are fixed. The failed seeds pass now, but most were drawn anew, so that proves little.

| seed | what happened | fix | test |
| --- | --- | --- | --- |
| 1002170 | A new build may claim the name only once it has matched every receipt. The last one had run beyond an epoch that lacked a receipt, and the new one had a narrower window and less room for batches. The ledger stalled for good. | After 4 s, a build on trial widens its window, and has room for one whole epoch at a time. | `a_build_takes_over_though_it_has_less_room_…` |
| 1000104, 1000197 | With six log servers, no lane could be added while a zone was down. | Only the absent servers that one group could hold are counted. | `lanes_are_added_while_a_zone_of_two_servers_is_down_…` |
| 1000308 | A dropped log server returned, and got entries while its survey waited for the leader. It then took itself for the most up to date, and had a healthy voter stand down. | A survey is void if the copy's own log moved meanwhile. | `a_dropped_server_that_returns_and_cannot_dial_…` |
| 1000332 | The backup got a gap. One machine's clock was a year ahead, and a node judged by its own clock that a backup was no longer worth archiving for. | The checkpoint's calendar time bounds that clock. | None but the sweep. |
| 1000134 | The backup had an epoch without a receipt, just after all log servers had lost power. We infer that a reader had not yet noticed, and passed for a quiet lane. | The follower reads the lane anew before it gives a receipt up. | None but the sweep. |

## Faults of the simulators

| seed | what happened | change | a second reader |
| --- | --- | --- | --- |
| 1001254; also `45 --scopes --indexes` | One epoch ran in tiny slices for over 30 s. The check saw no slice that stayed within a shard, and none after an epoch without results. | Slices are counted at the sequencer, for one later epoch, up to each batch's transactions. | A little more patient, and it trusts the replica's count. The cap keeps it finite. |
| nine with `--indexes` | The starting notes were too large for their index, and the model panicked. | Such runs start without large notes. | As strict. Large rows with that index stay untried. |
| seven more with `--zones --change-lanes` | A reconfiguration was owed while a zone was down. They were not traced. With five copies, a new lane waits for four servers, as documented. | With five copies and two servers lost, that reconfiguration is owed once they are back. | None yet. |
| `341 --scopes --indexes`, before a later change drew it anew | Each epoch published one result, but 309 events were queued and only 152 owed. We infer that those results were of records that the source had lost, which count as no step. | None, so other seeds may fail likewise. | |

## Checks that were made strict again

A second reader accepted all four as stricter. Slices count only up to their batch's transactions, and checkpoints only up to the last part that was set aside.
A transaction in a scope is as large as its largest notes. The model counts entries of indexes among an event's keys, and rejects an overlong one at a look-up.

The new test of the last failed in 3 of 20 seeds at first. Those events had too many keys and also repeated a unique value, so either reason was right. Its scripts now break only one rule.

## One failure of the suite `log`

`a_backups_uncommitted_tail_does_not_pass_for_the_records_that_replaced_it` once waited 60 s for a record. The logs show that the lead had moved before the test cut the leader off, and no founding.
The tail would then be committed, and the test looks for its record only at the end of each read. That is likely, and not shown. The test is unchanged.

## Before 0.3.0

The code is that of 34cf426b, which lacks 9a9c56f5. The sweeps ran at idle priority beside the whole CI. No run gave a wrong answer, and every seed that was started ended.

| simulator | seeds | passed | failed | minutes of CPU |
| --- | --- | --- | --- | --- |
| the engine's | 7,000,000 to 7,002,999 | 2,999 | 1 | 93 |
| real nodes | the first 133, 49, 48 and 43 from 7,000,000, 7,000,200, 7,000,400 and 7,000,600 | 273 | 0 | 100 |

The aim for real nodes was 1,000 seeds, but a seed with these flags took 22 s of CPU on average. The choice `upgrade` was new. It drew 21 seeds, and combines with the flags of every other list.

**`simulate 7002180 --change-lanes --indexes` breaks `Progress`, and is not fixed.** The trace shows slow work and no deadlock. With slices of 100 bytes, epoch 21 took 503 slices and 54 s.
Epoch 22 was at slice 257, and still made about eight a second, when the check gave up 30 s after epoch 21 had ended. `reach` counts the slices of only one epoch beyond the last new low of the work left.
We infer that epoch 21 brought no new low, so that those of epoch 22 did not count. That would be a limit of the check, as with seed 341 above. It was not shown that the run would finish, and the check is unchanged.
