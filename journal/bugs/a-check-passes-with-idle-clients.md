# The independent check passed with a producer that delivered nothing

**How it showed.** A review found it. A run in which one producer could reach no broker passed.

**The cause.** The judge objects only to what is in the record, and a client that gets nowhere leaves nothing there. The wait for results covered only
the partitions in which Kafka had acknowledged something. HTTP writers and readers that were never answered passed in the same way.

**The fix.** The wait for results covers every partition. After the last step, each producer must have an event accepted, and each HTTP writer
and reader an answer, that it began after that step. A run that fails this names the clients.

**What it costs.** A second or two for each run. `machines.py` is unchanged. It already demands results in every partition, and a read from every node, but not of each client.

**The test.** `IdleClients` in `checks/independent/self_test.py`, with real producers against a closed port and against librdkafka's mock broker.
Without the fix, `cluster.py` passed with seed 12107 and its gzip producer pointed at a closed port. With it, the same run fails and names that producer.
