# `doctor` blamed the network of a host that stalls

**How it showed.** On a busy machine, `it_names_slow_brokers_and_unsafe_settings_and_leaves_kafka_and_s3_as_they_were` froze a broker for 300 ms at a time, and `doctor` said to look at its network.
An earlier failure of that test, in which the broker was not named at all, had been met by fitting a threshold to that one run (7226e50).

**The cause.** A slow median round trip was always put down to the network, and came before any other sign. But a host that wakes from a stall has a backlog, which also raises the median.
Stalls were measured against that same raised median, and compared only by their share of the time, which peers on a busy machine come close to. Outliers were listed by their ids.

**The fix.** The network is named only if even the quickest answer is slow. Stalls are measured against the quickest answer. They are also compared by the wait that they cause a request
which comes at any moment, with the same rule as every other outlier: twice the peers', and 5 ms more. The fitted threshold is gone. Of several signs the one that costs the most is named, and the slowest broker comes first.
Beside stalls, a slow median of fsyncs or round trips is named only if the quickest is slow too, since on a busy disk most of the few samples can meet a stall. That case was reasoned, and not seen.

**What it costs.** `stalled_percent` in `doctor --json` can be higher than before.

**The test.** The four tests in `crates/ledgerline/src/commands/doctor/judge.rs` give the judge such samples, and each fails without the fix. The test on real brokers had [a race of its own](doctors-test-outruns-a-slow-broker.md).
