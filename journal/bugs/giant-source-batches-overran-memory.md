# Giant batches of an outside Kafka escaped the memory bound

**Found by** the project's own review of limits, which had recorded it as open. It has no script.

**Cause.** A broker sends a batch whole, whatever a fetch's limits are. The consumer had one in hand for each broker and
two in its queue, and each partition kept one while its first fetch was being checked. Each lane could also be handed
16 MiB of decompressed records before it paused, however many lanes the node had.

**Fix.** A response of over twice a fetch's limit is left in its socket until there is room for it. All such responses
together take about a sixteenth of the memory, unless there is only one. The room is given back when the last slice of the
response is dropped. Checks of a partition use other connections, so they never wait for the batch that waits for them.
What a lane is handed at once now shrinks with the number of lanes, down to 2 MiB.

**What is left.** One batch must still be held whole, as its checksum covers all of it. A check may read one more for each
broker.

**Cost.** Giant batches are read one after another, and their broker's other partitions wait meanwhile.

**Test.** `a_consumer_reads_the_next_giant_batch_only_once_the_last_is_dropped`.
