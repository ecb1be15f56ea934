# The retry of an applied event was `malformed` in stricter code

**Found by** reading the code; it was a known issue.

**How it showed.** A payment of 500 was applied. After a start from its tables with a limit of 100, the retry was rejected, and said nothing
of the first attempt.

**The cause.** An event was parsed before its id was looked up.

**The fix.** An event that does not parse [reads the outcomes of the ids that it may have](../finding-the-first-outcome.md). A computed id
is still not found.

**The cost.** Such an event reads up to 16 rows. It needs the fourth rules.

**Tests.** `a_retry_that_newer_code_cannot_parse_gets_its_first_outcome` and
`a_retry_gets_its_first_outcome_though_a_stricter_file_would_refuse_it`.
