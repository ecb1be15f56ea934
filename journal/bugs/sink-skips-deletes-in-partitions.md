# The sink deleted nothing from a partitioned table

**Found by** an independent test of the connectors, by a model.

**How it showed.** After the owner partitioned a copied table, the copy held 1,500 where the ledger had 1,000, with no alert.

**Cause.** `DELETE FROM ONLY` spares tables that inherit, and matches no row of a partitioned table.

**Fix.** The sink leaves out `ONLY` for such a table, looks at its partitions' keys and triggers too, and [reads its writes
back](../sink-checks-its-copy.md).

**Cost.** One query of the catalogue for each changed table in a commit.

**Test.** `the_sink_deletes_from_a_partitioned_table`.
