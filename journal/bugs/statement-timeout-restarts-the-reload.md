# A `statement_timeout` restarted the sink's reload for ever

**Found by** an independent test of the connectors, by a model.

**How it showed.** With a timeout of 1 s and 2 million rows, the reload was cancelled every few seconds, with a checkpoint each time.

**Cause.** One statement sweeps the table, and a cancelled statement counted as an outage.

**Fix.** The session turns off the timeouts of statements, locks and transactions.

**Cost.** None.

**Test.** `the_sink_reloads_beyond_the_databases_timeouts`.
