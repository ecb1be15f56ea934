# Moving or starting over left records behind

**Found by** an independent test of the operator's tools, by a model.

| script | how it showed | cause | fix |
| --- | --- | --- | --- |
| `move_to_other_topics_drops_results`, also with `back` | After a takeover with the other kind of topics, unread or unpublished records were in no topic. | Only a move from Kafka to Kafka publishes them. | `init` refuses without `--accept-missing-results`. |
| `starting_over_strands_unread_records` | 15 of 20 emitted records could never be read. | Only an outside Kafka was checked before the end. | `snapshot export --final` refuses likewise while a consumer group is behind. |
| `offsets_go_back_after_a_move_from_kafka` | A source that had reached offset 17 went on at 10. | A native topic goes on at its count of results. | The restore raises that count to Kafka's offset. |

**What it costs.** Operators need a flag in those cases, even for a group that nobody uses any more.

**What the first fix missed,** as a test of it found:

- `serve` only warned, and so did a restore of an ended ledger whose backup was not fenced. Both refuse now, and `serve` and `local up` take the flag.
- The end of a ledger only warned if there was any backup, and checked groups only before its last events. The export now records a group that is behind at the very end, and a ledger that starts from it is refused.
- A group did not count as behind in a partition for which it had committed nothing. It did count as behind a change feed's markers, which every checkpoint adds to, and behind records that had expired.
- A ledger that had ended was taken to have published everything. The follower's note of that decides now.

A move to Kafka needs no flag if the only records are results of posted events, no group is behind, and there are no timers. Their posters have had those.

**What is left.** The records are not carried over. A ledger that starts over does not notice readers that commit no offsets. A copy of a ledger that runs on only warns, as the original keeps its records.

**Tests.** `a_ledger_does_not_end_while_a_group_has_unread_results`, and those of `tools/cli/tests/backup/moves.rs`.
