# An export did not load, a second bound was ignored, and a byte-order mark was refused

**Found by** an independent test of SQL applications, by a model.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `--tables-only` refused an exported NULL in a domain with `CHECK (VALUE IS NOT NULL)`. | As in PostgreSQL, a field that was never assigned is stored unchecked. The load checked it. | A load checks no domain on NULL. | `a_field_that_was_never_assigned_loads_whatever_its_domain_says` |
| It refused a Parquet export with a column `__index_level_0__`. | That name was always skipped as pandas' index. | It is skipped only if the table has no such column. | `exports_and_backups_need_no_other_file` |
| `k > 0 AND k > 900` scanned from 0, and was `too_large`. | The compiler kept the first bound on each side. | The tightest is chosen when the statement runs. | `every_bound_narrows_a_scan` |
| A file with a byte-order mark got an unreadable refusal, and a posted event with one was `malformed`. | Neither was stripped. | The compiler strips a file's, and the HTTP API an event's. | `a_file_may_begin_with_a_byte_order_mark`, `an_embedded_ledger_serves_every_interface_and_keeps_its_text` |

A Kafka record with a mark stays `malformed`, with a `detail` that names the mark. Tallyway's contract has a vector that demands it.
