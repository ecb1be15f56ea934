# The sink ended or hung in outages

**Found by** independent tests of the connectors, by models.

| script | how it showed | cause | fix |
| --- | --- | --- | --- |
| `standby_sink_never_takes_over` | After the sink's machine lost power, its lock stayed for two hours. | The server's default keepalives. | The session sets short ones, and ends after 45 s without a statement. The sink sends one every 5 s, also during a load (`sink_frozen_in_a_load_blocks_the_standby`). |
| `sink_hangs_after_postgres_loses_power` | The sink waited two hours for a statement. | The client's default keepalives. | It gives a silent server up after 30 s. |
| `sink_exits_at_a_failover` | It ended at a standby that was not promoted yet. | That error did not count as passing. | One function sorts all failures. (`postgres_sink/failures.rs`) |
| `sink_exits_while_the_ledger_is_down`, also with `store` | It ended if the nodes or the store were away. | Only PostgreSQL's errors were retried. | The same. |

**What it costs.** A sink with a wrong host or port now warns every second, where it used to end. Keepalive settings in `--url` are overridden.

**Test.** `the_sink_waits_out_outages`. It freezes a sink in place of cutting its power, which would need root.
