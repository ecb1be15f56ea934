# Queries that overlap kept the sink from adding a column

**Found by** reasoning, when [the short wait](../sink-as-a-replica.md#reloads) was built.

**How it showed.** The reload never got its lock while each query began before the last had ended.

**Cause.** The sink gave up each request after 0.5 s.

**Fix.** After a failed request it waits, without a request, for the transactions that were in the way. It then asks for twice as long. So one long
query causes no long hold-up.

**Cost.** New queries can wait about as long as the overlapping ones take.

**Test.** `the_sink_reloads_under_queries_that_overlap`.
