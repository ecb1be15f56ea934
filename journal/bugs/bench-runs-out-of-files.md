# `bench` ran out of files with the `--clients` that the documents advise

**How it showed.** With `--clients 2000 --no-budget --record`, three copies of each batch and a ledger that paused for 8 s, it ended with "Too many open files" under a limit of 8,192. Under 20,000 the same run passed.

**The cause.** Nothing related the clients, their copies or their recordings to the limit. A copy that cannot connect is sent again, but a recording that cannot be opened ends the run.

**The fix.** Copies under way get a fifth of the limit, and idle connections another. There are no more clients than copies, so recordings take two fifths at most. `bench` says when it lowers `--clients`.

**What it costs.** 2,000 clients need a limit of 30,000, and the usual 256 one of 3,840.

**The test.** `bench_keeps_its_batches_and_their_copies_within_its_limit_on_files`.
