# A replica that lagged kept its lanes

**How it showed.** Other changes redrew the simulation's seeds, and seed 73 of `losing_any_one_replica_delays_no_result_by_a_quarter_of_a_second` took 270 ms. At cf65cf9 the worst of those 150 seeds took 243.

**The cause.** A replica was cut off from its peers for 170 ms, but not from the order log. It could finish no epoch, yet it went on following the other lanes with batches, up to its window of 32 epochs.
So it stayed the author of a batch whose results it could not publish for another 400 ms, and its sibling gave it the usual 150 ms first. A replica that lags already took no lane, but it gave none up.

| option | verdict |
| --- | --- |
| Hedge sooner for posted events | It would burden a slow broker in every ledger, and leave the cause. Not built. |
| Tell the sibling how far the author is, in each announcement | It changes the wire. Not built. |
| **Follow other lanes only up to twice `epochs_in_flight` beyond the last done epoch** | The replica falls silent, and its sibling steps in as usual. The lane that is furthest behind is never held by this, so nothing can stall. |

Seed 73 now takes 135 ms, and the worst of seeds 0 to 599 takes 234. A slow replica now loses its lanes at 16 epochs behind, and no longer at 32. That was not timed under overload.
