# A quota ended every node, and a backlog raised a critical alert

**How it showed.** With `consumer_byte_rate=1048576` and a burst of 200,000 events, both nodes exited. Separately, a node that worked through a backlog of 200 KB batches
while its broker paused for 2.5 s raised `source_unreadable` for healthy partitions.

**The causes.**

- A broker answers a fetch that exceeds a quota with no partitions and a `throttle_time_ms`. The client called a missing partition invalid data, and the publisher
  treated any error without a retriable code as fatal. An offset of -1 without an error took the same path.
- Only the first partition with records is sure to get any. The consumer called a partition blocked after 2 s of empty answers, on the theory that it would have had
  its turn by then. A pause makes 2 s pass within two fetches. The probe that followed found nothing wrong, and that finding raised the alert too.

| option for the quota | verdict |
| --- | --- |
| Turn the empty answer into a retriable error | Ends the exits. But callers retry on new connections, which evades the throttle, and they give up after 10 s and raise alerts |
| Wait in the transport, and repeat the fetch in one place | Chosen. No caller sees a throttle, and a request's patience begins when the throttle ends |

A repeated fetch of committed records asks for half as much each time. Kafka charges nothing for a refused fetch, so a large one could otherwise lose to small ones for ever.
The probes of slow brokers sit a throttle out, or a request quota would make a broker look slow.

**The whole kind.** The publisher's link no longer has an error to return: an answer either passes or raises `results_refused`. An empty answer counts toward "blocked" only if no
earlier partition of that fetch got records. A probe that finds nothing raises an alert only the third time in a row. Going through the other answers found one more fault:
a results topic that a broker could not describe for a moment was left out of the witnesses of the order log.

The simulated brokers now throttle, refuse for a moment, say -1 and fill their responses, in the storm of every third seed. A run fails if a node then raises either alert.

**A check by a reader who had not written this.** On real nodes, 200,000 events got through `consumer_byte_rate=1048576` in 82 s and `producer_byte_rate=100000` in 42 s, with no hold.
The backlog raised no alert. An earlier run with the producer's quota had nodes that were not ready in 60 s. That did not recur, and its cause is unknown.
With the repeated fetch and the rule for full responses each undone, their two tests failed.

A request sat out a whole throttle, of up to 300 s, though its broker had been fenced meanwhile. The wait now looks at the metadata that the client has anyway. Before that, the new test gave up after 120 s.
A probe still takes one empty answer for a gap, which a slow read from tiered storage may also give. No broker here has such storage, so the runbook only warns of it.
