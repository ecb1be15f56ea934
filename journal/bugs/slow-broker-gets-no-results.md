# A broker that always took 3 s to answer got no results

**How it showed.** On a starved machine, a shard [gave no result for five minutes](../runs/unexplained-failures.md#a-flood-of-huge-reads-on-a-starved-machine). To try our guess, a real broker was put behind a relay with a round trip of 3.2 s.
It answered every request, and got no result in 120 s.

**The cause.** A broker that has forgotten the producer takes any batch, so a publisher writes only upon an end that it asked for in the last 3 s. Such a broker's ends were all stale on arrival.
Beside another writer, half that delay was enough, as each read then confirms only the end that the one before it saw. A stuck batch was never repeated either.

**The fix.** If the last two ends both came late, the lesser of their delays is added to the 3 s, up to 50 s in all. A single pause of the node adds nothing, and one prompt answer ends it.
Those 50 s were already the limit for repeating a batch, and nodes check that brokers remember a producer for a minute longer than they keep a silent connection.
A replica that goes by the broker's word on a stuck batch's age now leaves room for them too. Behind that relay, three writes in a row then took 7, 6 and 10 s, and each result came once.

**What it costs.** A slow broker that would fail that check, and that the nodes may not ask, has less slack than before. A replica that has just started repeats a stuck batch only if it is up to 50 s younger than it had to be.
That leaves 12 hours by default, and 10 s on the most forgetful broker that passes the check. A broker that takes over 10 s for one request still counts as unreachable.

**The test.** The publisher's `slow.rs`, in which `a_broker_that_is_always_slow_still_gets_results` and the two after it failed without the fix, and the rest guard the limit.
Two tests use a broker that forgets after 4 s, which no node would accept. They passed unchanged, and now tell their publishers that it remembers for 3 s, so that a starved machine cannot fail them.

**The attack.** The limits were worked through for every expiry and idle time that the check accepts, and hold. The simulation trusts every end for the longest time, so it does not use the new rule.
With the short trust cut to 120 ms for a trial, 1,000 seeds passed. The planted bug `an-end-never-goes-stale` is still caught.
