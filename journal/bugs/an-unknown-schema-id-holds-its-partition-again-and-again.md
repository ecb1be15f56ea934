# An unknown schema id held its partition again and again

**Who found it.** An independent test of the connectors, by a model. Its scripts are `lost_schema_makes_a_backlog_crawl`
and `unknown_schema_id_wedges_a_default_producer`.

**How it showed.** A backlog with one such record in 1,000 ran 3,000 events in 200 s. A default librdkafka producer got
nothing more acknowledged. No release had this bug.

**The cause.** The wait for a lagging registry began anew for every later record, and for every retry that was packed
differently.

**The fix.** A replica remembers the ids that were denied for 90 s. One more denial then settles a later event.

**What it costs.** An id that was denied for that long, and is then registered, gets only a second's allowance for the
registry's lag.

**The test.** `an_id_counts_as_missing_only_once_the_registry_has_denied_it_for_long`. Its new assertion was not run
without the fix.

An independent test of the fix, by a model, showed that cost (`old_denial_rejects_a_new_schema`). An id is now forgotten
ten minutes after its last denial.

Within those ten minutes the wait now grows back, by 9 s for each minute in which the replica has rejected no id. So stray
records with known ids hold a partition for at most 13% of the time. The test is
`the_wait_for_an_id_that_was_rejected_grows_back`, which was not run without that change.
