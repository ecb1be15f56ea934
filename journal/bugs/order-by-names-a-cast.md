# `ORDER BY n` beside `n::text` picked another row than PostgreSQL

**Found by** an independent test of SQL applications, by a model.

**How it showed.** The last of the lines 1 to 12 was `12` here, and `9` there.

**The cause.** PostgreSQL names a cast or a `CASE` after the column within it, and a bare name means the list's item first. A record's
fields had the same fault.

**The fix.** A new file is refused where such a name would matter. Stored files compile as before, also when a start names them.

**The cost.** The author must qualify the column.

**Tests.** `an_item_that_postgres_names_like_a_column_is_refused_where_that_matters`.
