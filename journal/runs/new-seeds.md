# New seeds, with random sets of flags

`scripts/sweep-seeds.sh SIMULATOR FIRST..END` draws each seed's flags from its number. The machine was shared, at load averages of 100 to 200. No run gave a wrong answer.

| simulator | seeds | code | failed |
| --- | --- | --- | --- |
| the engine's | 1,000,000 to 1,002,999 | `31c38ad2` | 2 |
| the engine's | 1,003,000 to 1,005,999 | `ab0a1302`, merged with main | 0 |
| real nodes, only `--small-limits` | 1,000,000 to 1,000,119 | `31c38ad2` | 0, though [the search for stored answers](../bugs/stored-answer-is-sought-piece-by-piece.md) was not yet cured |
| real nodes | 1,000,000 to 1,000,399 | `cec5fb68` | 21 |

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
| seven more with `--zones --change-lanes` | A reconfiguration was owed while a zone was down. They were not traced. With five copies, a new lane waits for four servers, as documented. | With five copies and two servers lost, that reconfiguration is owed once they are back. | |

## Checks that were made strict again

A second reader accepted all four as stricter. Slices count only up to their batch's transactions, and checkpoints only up to the last part that was set aside.
A transaction in a scope is as large as its largest notes. The model counts entries of indexes among an event's keys, and rejects an overlong one at a look-up.

The new test of the last failed in 3 of 20 seeds at first. Those events had too many keys and also repeated a unique value, so either reason was right. Its scripts now break only one rule.

## One failure of the suite `log`

`a_backups_uncommitted_tail_does_not_pass_for_the_records_that_replaced_it` once waited 60 s for a record. The logs show that the lead had moved before the test cut the leader off, and no founding.
The tail would then be committed, and the test looks for its record only at the end of each read. That is likely, and not shown. The test is unchanged.
