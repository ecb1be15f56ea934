# Expiry: the ledger keeps its own time, and each row its deadline

**The problem.** A table of seen ids grows for ever. Dropping old rows needs a time, but replicas and replays must
agree on every read, and their stores compact at different moments. The choices below were reasoned, not measured.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Where does the time come from? | Lane 0's author adds what its monotonic clock has measured since the batch before, at most a minute | Its wall clock, with a bound on each step. That was the first plan, but at 100 batches a second a clock that is a year ahead gets there in under two hours. Events' own timestamps let one producer expire everything |
| Does downtime count? | No | If it did, retries that had waited in the sources through an outage would find their ids gone |
| What does a row hold? | Its deadline, in 8 bytes | The time of its write. A version with a longer lifetime would then revive rows on just those replicas that had not dropped them yet |
| Who hides an expired row? | Its owner, as it lends it | The executor. But loans are compared by digest, and one replica would lend a row that its sibling's store had dropped |
| Who removes it? | Each store by itself, by the time of a complete checkpoint, which no replay goes behind | Deletes through the engine need an index by deadline, and write every row a second time |

So the executor and the application's code know nothing of expiry. With no such table, the cost is a number in
each batch and plan, and one branch for each row lent or returned.

RocksDB drops rows in a compaction filter. The archive reads an expired row as a deletion, which serves merges,
restores, copies and exports alike. The cache is rebuilt slot by slot once in a lifetime; without that, its filters
would fill with keys that are long gone.

**What it does to storage.** `crates/ledgerline/tests/expiry.rs` writes 100 MB of rows that live for 20 ms, over 100
checkpoints of an embedded ledger. One run of each, at b025811:

| left at the end | RocksDB | cache | archive |
| --- | ---: | ---: | ---: |
| with the three ways of dropping switched off | 100.1 MB | 133.3 MB | 100.2 MB |
| as it is | 2.0 MB | 0.8 MB | 4.0 MB |

**In simulation,** seeds 0 to 2,999 pass with `--expiry`, where clocks leap and disks drop expired rows at random.
Four bugs were put in by hand, and each was caught within the first 20 seeds: a row that lives a millisecond too
long, a longer step, a sibling that takes over with its own idea of the time, and an idle ledger whose time stands.

**Not solved.** Room is freed only by later writes, so a table that is abandoned keeps its expired bytes. An
existing table can't be made to expire, as its rows have no deadlines. The cost at a high rate is not measured, and
`chaos` does not cover expiry, since Tallyway has none.
