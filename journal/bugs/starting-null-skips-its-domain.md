# A starting row's NULL skipped its domain

**Found by** an independent test of SQL applications, by a model.

**How it showed.** An empty balance loaded as NULL though its domain forbids that, and the account then passed a check of funds for any
amount.

**The cause.** [An earlier fix](sql-exports-bounds-and-marks.md) checked no domain on any NULL, since a procedure can store such a NULL, and
its export must load.

**The fix.** A NULL is checked, except in a composite's field, and in an unedited export whose own column had such a domain too.

**The cost.** Such a load compiles the exporter's SQL.

**Tests.** `a_null_in_a_file_meets_its_domain_as_in_postgres`.
