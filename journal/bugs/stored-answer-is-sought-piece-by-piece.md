# A retry sought its stored answer piece by piece

**How it showed.** In `simulate-cluster 56 --small-limits` at `9069ec09`, a request ran across about a hundred checkpoints, and its retries then got no answer.

**The cause.** Each piece cost a listing, and a read of every part's document from the newest back to its own. That is quadratic, and a gateway that gave up after 30 s kept only eight segments for the next try.

**The fix.** A search passes all later pieces on its way, so the gateway remembers where they are, for up to 16,384 segments. It then reads up to 4 MiB of them, sixteen at a time, as far as the answer's end.
Bisecting the parts would still have cost several round trips for each piece.

**The test.** `one_search_and_one_more_call_find_results_that_lie_in_many_checkpoints`. It needs the new call, so it was seen to fail with the remembering switched off.
