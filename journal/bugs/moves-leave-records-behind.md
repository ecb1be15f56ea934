# Moving or starting over left records behind

**Found by** an independent test of the operator's tools, by a model.

| script | how it showed | cause | fix |
| --- | --- | --- | --- |
| `move_to_other_topics_drops_results`, also with `back` | After a takeover with the other kind of topics, unread or unpublished records were in no topic. | Only a move from Kafka to Kafka publishes them. | `init` refuses without `--accept-missing-results`. |
| `starting_over_strands_unread_records` | 15 of 20 emitted records could never be read. | Only an outside Kafka was checked before the end. | `snapshot export --final` refuses likewise while a consumer group is behind. |
| `offsets_go_back_after_a_move_from_kafka` | A source that had reached offset 17 went on at 10. | A native topic goes on at its count of results. | The restore raises that count to Kafka's offset. |

**What it costs.** Operators need a flag in those cases, even for a group that nobody uses any more.

**What is left.** The records are not carried over. `serve --from-backup` only warns, and so does the end of a ledger that has a backup, since a planned move keeps its topics. Readers that commit no offsets are not noticed.

**Tests.** `a_ledger_does_not_end_while_a_group_has_unread_results`. The other two have only their scripts.
