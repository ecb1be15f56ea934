# A writer that raced under the ledger's producer id swallowed a batch of results

**How it showed.** A seed of the cluster's simulation lost a result, and the simulation was then changed to date its forgeries ten minutes back. On a real broker, a whole batch of results counted as published and was not there.

**The cause.** A broker acknowledges a batch whose sequences repeat those of a recent one, whatever it holds. The publisher told the two apart by the append time, which fails if the forgery lands within about a round trip of its own batch.

**The fix.** After each acknowledgement, the publisher fetches the batch at that offset and checks its seal. If that is missing, or the fetch fails, it counts the partition as it does after any doubt. That finds the forgery, and holds the partition with all its results kept.
Reading back later would have been cheaper, but by then the ledger's next batches follow the forgery, and the swallowed results could only be published out of order.

**What it costs.** One more round trip between two writes to a broker, and every result is fetched once by the node that wrote it, about 70 bytes each. Consumers see a batch as early as before, but the next one leaves later. None of this was timed.

**The test.** `a_writer_that_races_the_ledger_under_its_producer_id_swallows_no_result`. The simulation's forgeries have their true time again.

**The attack.** That test fails with the reading back switched off. Two runs through elections and pauses gave each event one result, and raised no alert about results.
