# Loosened checks, fixes without tests, and failed runs

A model judged each of these. No stricter check showed a bug of the ledger. Another model read the replacements, and found them as strict, but for the excuse of
`REQUEST_TIMED_OUT`, which has since been narrowed. No second model has read that, or today's checks of foundings, firings, backpressure and the audit's rounds.
"Written, not adopted" means that the check is still as loose as it was.

## Loosened checks

| what was loosened | verdict | why, and what ran |
| --- | --- | --- |
| The judge demands no marker for a backup's export (6cff6e55). | Rightly loosened | [Markers](../../docs/reference/change-feed.md#markers) are promised for epochs with changes or a checkpoint. `export_moments` draws any epoch of the backup. An epoch with changes still needs its marker. By reading. |
| A search raised the bound on every payload (b957c4a4). | Replaced | It now does so only in an epoch whose batch holds it. None of the suite's 300 seeds with indexes broke the bound. |
| Slices are progress by the replica's own count (ab0a1302). | Rightly loosened | The old check counted payloads on the mesh, and the exchange puts none there that stay within a shard. A check that fails if the count exceeds the batch's transactions is written, not adopted. |
| Added lanes are not owed while two of five log servers are lost (fc1b0a0e). | Rightly loosened | Such a lane would commit on two disks. `a_lane_of_five_copies_is_added_only_if_it_will_commit_on_three_disks` forbids what the old check demanded. All events are still owed. By reading. |
| The drain before rest had no bound (13bfda3f). | Replaced | The patience begins anew only for new events, and at most once for each without a result. The suite's 164 seeds with `--small-limits` pass. |
| One doubt excused every founding of a run. | Replaced | Earlier doubts excuse none once all log servers run and count again, unless a lane is still to be created. |
| A firing timer was progress while a replica catches up. | Replaced | Firings count only once every replica has run the earlier ones. |
| Any replica's backpressure excused every goal. | Replaced | That replica must now lead a lane or be behind. |
| Simulated producers lost their back-off (09894f66). | Left as it is | That changed the load and no check: the ledger gets more copies. Producers also get more tries. The old load is not shown to be wrong. |
| Runs with an index on texts had no large rows (ab0a1302). | Replaced | Notes of 20,000 bytes cannot be in an entry of 1,024. These runs now start with 500 notes of 950 bytes, and run short of memory again. Seeds 33, 37, 39, 69 and 88 draw that, and pass. |
| Java's consumer may be rewound after a power cut (df1843e8). | Replaced, by bbcd50d4 | It may go back only to what it had committed. Not run again. |
| 24 sockets passed for 8 seats. | Replaced | A flood must also leave at most 8, before any socket can have timed out. |
| `writes_each_record_once_…` could meet few mishaps. | Replaced | Further producers run until all have been met. A starved client may still end before its node is stopped. |
| A restarted restore could reach any later checkpoint (3d696020). | Restored | The test holds the restore until the last checkpoint is there, and demands that one. |
| Simulated producers accept `REQUEST_TIMED_OUT` under faults. | Rightly loosened | It is [the answer during a stall](../stalls-and-idempotent-producers.md). But no seed of the suite forbade it, and now undisturbed ones do. See the failed runs below. |
| `test_formats.py` uses ids that skip the wait for a lagging registry. | Replaced | The old ids would wait 90 s each. The two that do wait now get the old assertions: the exact detail, and for one of them a good event behind it. It passes with and without brokers. |
| The poison test's crash also garbles the part. | Restored | The plain crash has a test of its own. The start finishes the checkpoint, so the event never runs again. |
| The trials' librdkafka has no delivery timeout. | Rightly loosened | With one, [it repeats events](../stalls-and-idempotent-producers.md) on Kafka too, and the file is a copy of what users are given. `bench` fails an event that waits for `--max-wait`: 10 s by default and 120 s in the suite `native`, against the old 300 s. By reading. |
| `forty_days_of_points_…` allowed five more. | Restored | The bound is 95 again. Only each build's last point, which the test demands, is not counted. |
| Ten "tables that turned to inserts" in 400 seeds, and no longer in 200. | Written, not adopted | At 07029435 the first 200 have 13. Any change of timing draws them anew, and may well give fewer than ten. |
| Five "followers overtaken" in 50 seeds, and no longer in 20. | Written, not adopted | At 07029435 the first 20 have 9 in each mode. The same holds. |
| `every_flipped_truncated_…` deletes the second copies. | Replaced | A second test damages every file beside its copies, and the copies too. |
| A silent node passed for one without alerts in `lost_disks`. | Replaced | Every node must answer. Its three tests pass. |
| The audit's loop over checkpoints had no cap. | Replaced | It fails after eight rounds in a row without a new result. |
| d269f76e, corrupt results | Rightly loosened | With a whole copy, no hold is due. A new test has the old fault, and demands every result. |
| d269f76e, wiped answers | Rightly changed | The fault is harsher, and no assertion changed. A surviving copy would undo the wipe. By reading. |
| `sweep-seeds.sh` has two more modes. | Not loosened | No check or mode is gone. But a seed of real nodes now draws other flags, so replay an older failure by its printed flags. Each older entry of that list gets a twelfth of the seeds, and no longer a tenth. |

## Fixes without a test

| fix | test | with the fix taken out |
| --- | --- | --- |
| A wrong clock gave a backup a gap. | `a_clock_that_is_a_year_ahead_gives_no_backup_up` | It fails if the node's clock alone decides. |
| A silent reader cost a backup a receipt. | `a_follower_gives_up_no_receipt_because_its_reader_is_silent` | It fails. |
| `lost-events` followed a refused configuration. | `lost_events_are_listed_across_a_refused_index` | It fails: 20 of 40 events are listed. A first draft with one event missed that. |
| A replica took in its own last part at an index's switch. | `a_replica_does_not_store_its_own_part_of_the_checkpoint_at_which_an_index_begins` | It fails. |
| A lagging replica kept its lanes. | `a_replica_that_finishes_no_epoch_soon_stops_following_the_other_lanes` | It fails: 8 batches for 4. |
| A later slice's spilled body is checked. | Not begun. `a_part_is_checked_again_when_its_turn_comes` covers only the sequencer's check. | |
| A nudge frees a stuck high watermark. | Impossible: the code has no nudge any more. | |
| Restores that began again, at 400 GB. | Not begun. | |

## Scripts of earlier bugs that give no verdict

| bug | what is known |
| --- | --- |
| Two of sidelining | Impossible: [the nodes sideline no broker](../deleting-sidelining.md). |
| Tracks exhausted memory. | Impossible: tracks are deleted. `large_rows_that_pass_between_events` remains in the suite `heavy`. |
| One that no longer gets a node to hold events back | The record does not name it, and a search of the scripts did not find it. No test was added. |

## Failed runs

| run | what is known now |
| --- | --- |
| An exported epoch had no marker (`lease`, seed 869289). | The judge was wrong for a backup's export, as above. That this export was one stays unproved, as the record is gone. |
| Seven seeds with `--zones --change-lanes` owed a reconfiguration. | The refusal with five copies is required, as above. The seeds were not traced, and not run again. |
| `341` and `45 --scopes --indexes` stalled. | Both pass, also with the stricter checks. They have been drawn anew, so that proves little. 1001254 was not run. |
| A backup had an epoch without a receipt (1000134). | The inferred cause is real: the new test loses a receipt just so without the fix. That it struck this seed is still inferred. |
| The test beside a steady foreign writer, some ten others, and `heavy` | Unknown. No output was kept, and they were not run again. |
| A change of lanes outlasted the keys' window. | That is [the test's own guard](../bugs/key-outlives-its-window-in-a-test.md), and no wrong answer. Why it took so long is unknown. |
| Tests that fail on a starved machine | Not begun. [The earlier record](../runs/unexplained-failures.md) stands, including the 6 MiB by which `heavy` kept its bound. |
| `simulate 149 --indexes --reconfigure --resends` stalled on catching up, at 07029435. | The check was wrong. Every replica finished an epoch at least every 15.3 s, but the fastest drew ahead in 16 slow epochs that were ordered already. Those are now owed from the start. The seed takes the same course, and passes. |
| New: seeds 16, 18, 27 and 44 of `--native --without-faults` got `REQUEST_TIMED_OUT`. | The check was wrong. In 27 and 44, a reconfiguration stopped epochs for 2.6 and 2.3 s, and 2 s are a stall. In 16 and 18, a node's clock had just leapt by a year. That answer is now excused from a switch's approval until 5 s after it, and for 5 s after a leap. Seeds 0 to 47 pass. |

## Open after the cures for files and clocks

Nobody has begun these.

- Seed 16 of `--slow-clocks` ran a request twice, while that mode sent no `Idempotency-Time` (the parent of 27856dab). A leap of the uptime may shorten the
  window by a minute. Nobody has checked that the retry's age was within that, and if it was not, this is a bug.
- That mode accepts any 400 for a time that is ahead, and `up_to` in `restores.py` drops more look-ups than it must.
- A node whose count is over 4 days old may hold timers after all machines reboot, if it starts first. This was found by reading.
- Two voters that refuse a store's ruling log no reason.
- Starting over overrides `schemas = false`, `registry = false` and a shorter `tables` in the new file.
