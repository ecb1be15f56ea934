# An applied payment was not found by its own id

**Found by** an independent test of SQL applications, by a model.

**How it showed.** A payment with a UUID in capitals was applied, and the look-up of that very id said that no event had run. Rust's `Uuid`
had the same fault.

**The cause.** An id is stored as its type prints it, and the look-up took the path's text as it stood.

**The fix.** Look-ups, and reads of the table of outcomes, read an id by its type. If a Rust application's type is its own, the look-up
tries the text and then its usual spelling.

**The cost.** Such a look-up may read two rows.

**Tests.** `an_id_is_looked_up_by_its_type` and `an_outcome_is_found_by_any_spelling_that_the_ids_type_reads_as_that_id`.
