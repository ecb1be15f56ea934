# A repeated `init` failed with "already holds a ledger"

**How it showed.** `chaos` kills `init` ever later and repeats it at once. On a busy machine, one repeat ended with "already holds a ledger; name an empty checkpoint store", which failed a full check.

**The cause.** `init` looks for a ledger once, and only one that it finds then counts as its own earlier work. The killed run's last request, which creates the ledger, can reach a slow store after that look.
That is reasoned from the message, which has no other way to arise with one `init` at a time.

**The fix.** If making the ledger fails and one exists by then, `init` checks it as any repeat would: the application, the layout, the starting tables and the topics.

**What it costs.** Of several equal `init`s at once, the losers now end with 0 and say that the ledger exists.

**The test.** `an_init_that_loses_the_race_to_one_with_the_same_tables_counts_as_a_repeat`, which runs four at once. It failed 10 of 10 times without the fix, with the same message, and passed 120 of 120 with it.
