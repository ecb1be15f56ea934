# A replica that could not reach the registry kept its lanes

**Found by** an independent test of clients and connectors, by a model. Script:
`replica_without_the_registry_keeps_its_lanes`.

**How it showed.** Producers of a new schema stalled for as long as one replica was cut off from the registry, although
its sibling was not.

**Cause.** The leading replica put each retry off at once, and to its sibling a batch that is logged counted as served.

**Fix.** A replica that reads a batch which was put off asks the registry itself, and takes the lane once it has the
schemas.

**Cost.** While batches are put off, every replica of the lane asks the registry.

**Test.** `a_replica_that_has_the_schema_takes_the_lane_from_one_that_puts_batches_off` in
`crates/engine/tests/lone_replica/put_off.rs`.
