# Ageing records by running time

**The problem.** Records aged by the calendar, so [a clock that was set ahead](bugs/a-fast-clock-at-a-start-deletes-records.md)
deleted them all. An embedded ledger has one clock, and cannot tell a leap from a month of downtime.

| second opinion | verdict |
| --- | --- |
| The checkpoint store's clock | In a folder it is the same clock. |
| Ledger time, by which rows expire | It moves at most a minute with each batch. A ledger with one event an hour would keep its records 60 times too long. Segments' names do not hold it either. |
| **Monotonic time that processes count, and share in one document** | Chosen. It counts idle time, and changes no format of records. |

The document says of some checkpoints how old they are at least. Lower bounds need no agreement: a reader takes the
larger of two, and a lost write only keeps records longer. Entries are thinned to a 32nd of their age, so 20,000
checkpoints take under 500.

The calendar must still agree, so that a monotonic clock decides nothing alone either. The exception is a calendar that
stands still after a leap. Without that exception, a clock that had been ten years ahead would stop the retention for
ten years.

**The cost.** Downtime does not count. After a restore or an upgrade the count begins at zero, so the store holds up to
twice the usual records for one retention. `retention_mib` still bounds that.

Rows that expire, ids, idempotency keys, producers and groups' offsets already went by ledger time.
