# A test of `bench` hung in place of failing

**How it showed.** In one full check, `javas_client_sends_each_event_once_while_brokers_fail` had not ended after 17 minutes. Its Java client was gone, the broker that it had killed was still down,
and the threads of librdkafka in its stand-in for the ledger were alive.

**The cause.** Every wait of that test has a bound, so it had failed, and was dropping the stand-in. That closes a librdkafka consumer, which waits without a bound for its group's coordinator.
A test's output is printed only at its end, so the hang also hid why it had failed. A consumer of that library has [stuck before](../runs/fault-runs.md) while brokers failed, which would explain both. That is reasoned from the code, and was not reproduced.

**The fix.** The stand-in reads with Ledgerline's own consumer, which stops at once, and it says so if its producer has left results unwritten. The clients under test, the faults and the assertions are as they were.

**What it costs.** Nothing.

**The test.** The suite `bench`. With the old stand-in, 1 of about 35 further runs failed in another way, at a load average of 400: the first result came so late that the load ended before the faults.
