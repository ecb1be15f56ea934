# Copying tables to a changed file turned empty text into NULL

**Found by** an independent test, by a model.

**How it showed.** After `NOT NULL` was dropped, each `''` of a CSV export loaded as NULL, so a check of a PIN passed. The other way round,
NULL loaded as `''`.

**The cause.** An empty field was written by the exporting column, and read by the loading one.

**The fix.** `snapshot.json` lists the nullable columns, and an unedited file is read by that list. Quoting every empty text would have
changed the files, and cured only one direction.

**The cost.** It needs format 9, as the previous release would find another checksum.

**Tests.** `empty_text_and_null_stay_apart_though_a_column_gains_or_loses_null`.
