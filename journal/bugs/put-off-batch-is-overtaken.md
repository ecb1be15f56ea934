# Later events overtook one that waited for its schema

**Who found it.** An independent test of Kafka's clients, by a model, with the script
`slow_registry_reorders_a_default_producer`.

**How it showed.** With the registry down for 6 s, event 200 of a producer without idempotence got offset 2,507, and
most of a chain of transfers was rejected.

**The cause.** A connection began a new numbering as it told the client to retry. The batches that were already under
way were then taken.

**The fix.** The connection refuses that partition's batches until the one that was put off returns, which shows by its
first record, and until the client has heard of all later refusals. If it has not returned after 3 s, the client has
given it up.

**What it costs.** A hash of at most 512 bytes for each produced batch. A producer that never retries has that
partition's events refused for 3 s more.

**The test.** `no_batch_overtakes_one_that_was_put_off_unless_its_client_has_given_that_up`.
