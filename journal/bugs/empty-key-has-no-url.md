# No URL reached the row whose key is empty

**Found by** an independent test of values, by a model. It has no script.

**How it showed.** `GET /v1/tables/TABLE/rows/` gave 404, though the row existed.

**Cause.** A route's parameter does not match an empty last segment.

**Fix.** That path leads to the same handler.

**Cost.** None.

**Test.** `a_url_reaches_the_row_whose_key_is_empty`, which was seen to fail.
