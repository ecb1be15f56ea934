# The sink rounded values into a column of another type

**Found by** an independent test of SQL, by a model.

**How it showed.** A failover lost a deploy that added `fee bigint`, and the next one added `fee numeric`. The ledger had 0.29, and the copy 0.

**Cause.** The sink knew its columns by name, and `INSERT` casts to the column's type.

**Fix.** While a column has another type than the sink would give it, the sink reads its writes back. It ends at the first value that differs, and
names the column.

**Cost.** Such a table's rows are parsed twice.

**Test.** `the_sink_refuses_writes_without_their_effect`.
