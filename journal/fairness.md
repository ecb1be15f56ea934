# A flood slows only itself

**The problem.** Beside a Kafka producer that offered twice the top rate, a client with 200 events/s had a p99 of 922 ms over HTTP and 1,810 over
Kafka's protocol. It waited in two places. Every queue on its way was in order of arrival. And a full ledger has 20 epochs of up to 131,072
events in flight, which is about a second of work, so going first in the queues would not have been enough.

## The options

| option | verdict |
| --- | --- |
| A window for each connection, at the gateway | Reasoned. A producer's verdict comes before its events have run, so the gateway does not see the epochs in flight. And a flood over HTTP takes hundreds of connections. |
| Always keep the pipeline short | It would cost every load what it costs a flood below, which is two fifths of the top rate. |
| **Turns in every queue, and a window in the lane while a light client is there** | Chosen. The lane sees every source of work, and has no clock of its own, so it can be tested exactly. |

Turns are start-time fair queueing, in the lane's two queues and in the courier. The HTTP window, the lane's buffer and the listener's memory
each keep a part for flows that hold little. Lanes tell each other of their lightest flow, since epochs are common to all.

## Measured

One 32-core VM at a load average of 100, 2 shards × 2 on 16 cores with data in tmpfs, 2 million wallets, and a flood that offered 2,000,000 events/s.
Each figure is one unverified run of 5 s, and includes the flood's first second. The light Kafka client also has to read past all of the flood's results.

| flood | build | its events/s | light over HTTP: p50 / p99 in ms | light over Kafka |
| --- | --- | --- | --- | --- |
| Kafka | before | 925,000 | 729 / 922 | 1,114 / 1,810 |
| Kafka | always short beside a light client | 541,000 | 49 / 143 | 61 / 385 |
| HTTP | the same | 488,000 | 42 / 72 | 45 / 76 |
| Kafka | **short only once flooded** | 560,000 | 42 / 174 | 49 / 232 |
| HTTP | the same | 581,000 | 46 / 190 | 46 / 193 |

In the last two, the flood's first two seconds had the long waits, of up to 457 ms. From its third, each second's longest was 63 to 120 ms. No light request got 429.

Floods of reads and of retries were not measured. Reads have the same window, and a retry that is answered from memory takes no place in an epoch.

## Wrong guesses

**We took every slow epoch for the flood's doing.** The first window was only the rate times 50 ms. With the log on a disk whose fsyncs stalled for
300 ms, it shrank until the flood had 11,565 events/s of 725,000, and the light client still waited 500 ms. So the window now also grows while the
rate is well below what it has been.

**The second window held back loads that the ledger could keep up with.** In a model whose epochs take 100 ms anyway, one light client would have kept
60% of the top rate from getting through. Now the pipeline is short only once an epoch has taken 150 ms more than the quickest, and heavy flows keep
more than they had before. The price is that a light client notices a flood's beginning.

**A window that starts small makes a flood.** The backlog of its own slow start then filled the pipeline.

**Uneven flows are no sign of a light client.** Several load generators that share out the partitions differ tenfold within a lane. So unequal producers
count only if they write to the same partitions.
