# Test failures that had been put down to load

**Problem.** Some ten tests had failed on a machine with a load average of up to 540, and had passed when they were run again. Most of those failures were
never diagnosed, and their output was not kept. Then `hot_slot` failed in a fresh clone, on an idle machine.

**What we did.** We ran the whole check five times, on a machine that was busy with other builds and fault runs. We also ran suspect tests on a few cores
beside busy loops, or several at once, until they failed. Each failure got a cause, and no test's limits, timing, workload or seed changed.

| test | how often | cause | fix |
| --- | --- | --- | --- |
| `hot_slot` | 8 of 40 runs | It was no race, but [random room in a slot](resident-tables.md#wrong-guesses). | A slot is judged by its rows. 32 of 32 runs passed. |
| `javas_client_sends_each_event_once_while_brokers_fail` | 3 of 3 runs, on two cores with twelve busy loops | Java compiles the client as it starts. `bench` had started its clock by then, so the run was over before the test's faults were due. | `bench` waits until the program has read its partitions (33006b8). One run under the same load passed. |
| `librdkafka_sends_each_event_once_while_brokers_fail` | 2 of 18 runs, with four or five at once on seven cores, and once in the whole suite | **The producer really wrote events twice,** with the settings that we recommend. See below. | `max.in.flight=1`. 15 of 15 runs passed. |

## librdkafka's duplicates

With five requests in flight, a broker that is just becoming the leader refuses one batch with `NOT_LEADER`, and the next one as out of sequence. librdkafka
then begins a new producer epoch, and sends all unacknowledged batches of *all* its partitions again. A batch that had timed out, but had been written, is then
no longer recognised as a repeat. In ten runs with `debug=eos`, the one run that began a new epoch was the one with a duplicate.

With one request in flight, no sequence can be skipped. Our settings for Java and franz-go already had that, for the sake of latency. **We have not measured what it
costs librdkafka,** which sends a request for each partition. The ledger was right throughout: each copy got its own result, and Tallyway rejects the second by its id.

**Wrong guess.** We had written such repeats off as something that [idempotent producers do](whose-repeat.md), and had not asked whether our own settings invited them.

## The five checks

| commit | cores | time | failures |
| --- | --- | --- | --- |
| ebd9988 | 4 | 56 minutes, after its build | `real_nodes`: seed 47 of the new liveness mode expected too much of a log server whose write had failed (6949e06). `bench` and `franz_go`: `verify` had begun to require `.posted` topics, which their stand-in ledger lacked. |
| 43af5c5 | 20 | 21 minutes | `bench` and `franz_go`, for the same reason. |
| 29d1000 | 18 | 16 minutes | None. |
| 119aee7 | 17 | 14 minutes | None. |
| 545756e | 32 | 12 minutes, in a fresh clone | None. |
