# A consumer on a slow link was cut off in the middle of every response

**Found by** an independent test of Kafka's clients, by a model. The script was `slow_consumer_is_cut_off`.

**How it showed.** A consumer that read 50 kB/s never got a response of 8 MiB. The node hung up after 30 s, and the consumer asked for the same again. A producer's request had the same limit.

**The cause.** The deadline that keeps a client from holding shared memory took no account of progress, or of whether anybody wanted that memory.

**The fix.** A request or a response earns another second for each 4 KiB that has moved. That counts only while its share of memory has room left, so a slow client holds others up no longer than before. While room is short, responses shrink to what a slow link can carry.

**What it costs.** Bytes that a socket has buffered count as moved. So while there is room to spare, a client that has stopped reading can keep its connection for up to 35 minutes.

**The test.** `a_slow_link_carries_a_large_response_and_a_large_request_but_a_trickle_is_ended`.
