# Five assumptions about stock clients did not hold

**Found by** a model that ran public bug reports of Kafka's clients against native topics. None lost data.

| how it showed | the assumption | the fix, and its cost |
| --- | --- | --- |
| A group read nothing for five minutes while a static member was down. | A rebalance timeout is never below the session's. | Only a request without one gets the session's. Unlike Kafka, the group then drops the static member, whose return costs a rebalance. |
| 2,798 groups of a job locked all new ones out for a week. | Age is enough to free the room. | DeleteGroups and OffsetDelete, and the alert `groups_full`. We first took it from the newest checkpoint, and it never fired on a ledger without events. It now comes from lane 0. |
| librdkafka with `group.protocol=consumer` hung in silence. | A client reports a request that is not offered. | It is offered the heartbeat, and refused. Others are not, as they might choose the protocol for being offered. |
| kafka-go's first write, 12 s after it had dialled, met a closed connection. | A client speaks at once. | Without tokens, a quiet client gets one of the readers' places, if one is free. So a silent crowd holds three quarters at most, and gives way like any idle client. A longer wait in a stranger's seat would let a pool of connections unseat itself. |
| `kafka-topics --under-min-isr-partitions` crashed. | Tools need only three settings. | `min.insync.replicas` is 1. |

**A deleted group leaves no record to fence a late copy of its last commit,** which would bring it back. A tombstone for each
would keep the room that the deletion should free. So one entry has the epoch of the latest deletion, and fences the creation of
any group that was read before it. A group that is created just then asks once more.

**Tests.** `requests/groups/deletion.rs`, `a_deletion_frees_its_room_and_late_copies_neither_undo_nor_repeat_it`,
`a_rebalance_ends_at_its_timeout_though_a_dead_member_has_a_longer_session`,
`librdkafka_is_offered_the_new_group_protocol_so_that_it_hears_a_refusal`,
`without_tokens_quiet_clients_get_places_but_a_silent_crowd_keeps_nobody_out` and
`kafkas_tools_check_the_replicas_in_sync_and_delete_offsets_and_groups`.
