# Deleting sidelining

**The problem.** [Sidelining](slow-brokers.md) held a slow broker out of sync with Kafka's throttles. It was measured with `replica.lag.time.max.ms=200`, where it cost a
stall of 0.2 s. That setting proved to [lose records](bugs/kafka-loses-acknowledged-records.md) and became 2,000. With it, a run on 28 machines with no fault stalled for 3.5 s
in the second in which the nodes sidelined a broker. Another sidelined brokers again and again, and had a p99 of 2,703 ms. A
[known bug](bugs/sideline-keeps-a-healthy-broker-out.md) could also stall a triple whose brokers all ran.

| option | for | against |
| --- | --- | --- |
| Keep it, with a higher threshold | A truly slow broker took the p99 from about 90 ms to 725, or to 27,263 with a slow disk | Each action still costs the lag time, and every rule and throttle stays |
| Keep only the commands | No action without a person | The nodes must still feed and release the broker, which is nearly all of the code |
| Delete it, and advise stopping the broker | A clean stop moves the leaders first, and leaves the same two copies | The broker lags by the whole repair, and does not return by itself if another fails |

**The choice** is the last. The numbers above are from earlier runs; a clean stop was not timed.

**What stays.** The probes that name a slow broker, and `kafka lost-disk`, which had borrowed the sideliner's view of the cluster and now reads it itself.
It needs fewer rights than before. Its tests used a sideline to put a running broker behind. They now pause that broker until Kafka fences it, and resume it once
no leader is left to catch up from.

**Upgrades.** Keeping `kafka restore` alive would have kept most of the code, so the old binary does that step. Every value that sidelining wrote begins with `00`,
and so `doctor` can name what is left without understanding it. `dedicated` is refused and not ignored, because that refusal is the one message which every affected operator sees.
