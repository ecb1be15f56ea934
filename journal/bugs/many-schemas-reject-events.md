# Valid events were rejected after 64 schema ids in their batch

**Found by** [a comparison of the documents](../weakened-promises.md), by a model. It has no script in the repository.

**How it showed.** librdkafka sent 200 valid transfers to a native topic in one batch, each in a schema of its own. All were
acknowledged, and 136 were `malformed`. After 1,000 stray records with ids of their own, all 200 were.

**Cause.** Only a batch's first 64 ids were looked up, to bound the schemas that it brings into the order log. Sources in an
outside Kafka were not affected, as their records can wait for the next batch.

**Fix.** A batch may have 256 ids, and all are looked up. One with more is refused whole, with `MESSAGE_TOO_LARGE`, if its stream
uses the registry. Ids of 0 or at least 2^24 give way to the others and get no batch refused, so stray bytes harm no neighbour.
Only what enters the log has changed, so no replay does.

The rest of a batch cannot wait for the next one: a producer's batch has one sequence and one verdict, and is never split. Nor can
its schemas go ahead of it, as a lane remembers only 256 KiB. And 256 of the largest take 8 MiB, which is half of a log's record.

**What is left.** If a registry gives out ids from 2^24 on, a batch with over 256 ids can still have valid events rejected.

**Cost.** A lane may hold 16 MiB of the registry's answers instead of 4, and have 1,024 look-ups open instead of 256. Each produced
record with an id is looked for in a set instead of a list. That time was not measured.

**Test.** `a_batch_is_taken_only_if_every_id_that_may_be_a_schemas_is_looked_up` and
`a_batch_with_256_of_the_largest_schemas_is_logged_with_them_all`. Both were seen to fail.
