# The PostgreSQL sink

## The problem

A sink that commits each partition by itself shows a transfer's debit before its credit. A report on such a copy does not add up.

## Options

| option | for | against |
| --- | --- | --- |
| A Python script on a Kafka client | It shows how any consumer would do it. | It needs an export, a description of the columns, and a ledger with a Kafka port. |
| A separate binary | Applications do not link a PostgreSQL client. | It does not know the tables' types either. |
| **A command of the application's binary, reading over HTTP** | It knows the columns, reads a checkpoint itself, and works with every kind of ledger. | Every application compiles 24 more crates. |

We built only the last, and have not measured its top rate.

## How it stays right

- It reads a marker, and then each partition until that has the marker's count. It keeps each key's last change, and commits the rows together with its position.
  When it is behind it takes epochs together, up to 100,000 changes, so a hot row costs one update for all of them.
- It counts changes by their epochs, and does not trust offsets, since an outside topic may have other writers.
- Rows reach SQL only as one JSON parameter for `json_to_recordset`.
- PostgreSQL refuses U+0000, so one memo could have stopped the sink for good. Replacing it with U+FFFD could merge two keys. It is escaped with U+FFFF instead.
- PostgreSQL cuts names at 63 bytes, after which a column would match no member of the JSON. The sink refuses such a name.
- An added column changes old rows without any change in the feed. The sink sees the version in the markers, and loads a new snapshot.
