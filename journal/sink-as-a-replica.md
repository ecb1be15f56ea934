# The sink writes as a replica, and reports its lag

## The problem

The sink dropped users' foreign keys, imitated their actions, and added them again. Ten bug entries mention that code, and four
losses were open: a user's own cascade into the copy, a cascade that took a moving row, an inherited key, and a key over mixed columns.
A trial by a model also found that a deploy ended the sink unnoticed, and that one added column blocked queries for 31 s.

## Foreign keys

| option | for | against |
| --- | --- | --- |
| More guards | Cascades keep working. | Each fix so far brought another case. |
| A trigger on each table that fails any cascade into it | It stops the user's commit itself. | The sink would install functions, and a second rule for keys. Not built. |
| **`session_replication_role = replica`, and refusals** | It is PostgreSQL's own rule for copies, and one query. | Users lose cascades and ordinary triggers in the sink's commits. |

The query runs in each commit, under a lock that keeps keys from being added, and every second while the ledger is idle. A refusal
alone would leave the damage of a key that has acted already, so the sink also notes in its progress that it must reload.
A key that is added, acts and is dropped between two looks, as while no sink runs, is not seen. Neither is the owner's own `DELETE`.

Rebuilding a unique index needed its foreign keys dropped, and shut queries out. Rows that trade values are now set aside, and inserted
again with the user's columns. A trigger would take that for a delete, so the sink ends if one would fire.

## Reloads

`ADD COLUMN` held its lock for the whole load.

| option | against |
| --- | --- |
| Load new tables, and swap names | Views and foreign keys follow the old table. |
| Add the column in an earlier commit | Queries would read nulls as the ledger's values. |
| **Add it under another name, and rename it just before the commit** | `SELECT *` shows the odd column meanwhile. It cannot be `NOT NULL` without a scan under the lock. |

Both steps give up their request for the lock after 0.5 s, since new queries queue behind it. So queries that always overlap keep a
reload from ending, which the alert shows. A `REPEATABLE READ` transaction that began before the commit, and first reads the table
after it, sees the old rows with nulls in the new column, as before.

## Reports

The sink writes a report to the checkpoint store every 5 s, as a backup's follower does, and the nodes read it. A port of its own
would be gone just when it matters. Markers have no time, so the lag is the time since the sink last committed the newest marker.

## Tests

`the_sink_keys_*`, `the_sink_lets_queries_run_in_a_reload` and `the_sink_shows_in_the_status`, in the suite `outputs`.
