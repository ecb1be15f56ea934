# The test of `doctor` outran a slow broker

**How it showed.** `it_names_slow_brokers_and_unsafe_settings_and_leaves_kafka_and_s3_as_they_were` failed in CI after 98 s, where a pass takes about 130 s. The assertion's message was not kept.
The first three of its seven reports were right. It passed about 20 times running on an overloaded machine.

**The cause.** This is the likeliest one, and is not proved. The test gives one broker fsyncs of 3 s, releases it, makes a topic unsafe, and expects `doctor` to say so. It waited only until *some* broker knew of the change.
The slow broker was measured to learn of it 1.5 s after the others, and `doctor` asks the brokers in turn. That step comes at the time of the failure, and the race is likelier on a quick machine.
The wait for the deletion of the scratch topic had the same flaw.

**The fix.** The test waits until every broker knows. `doctor` is right to report what a broker says, and is unchanged in that.

**What it costs.** Nothing.

**The test.** It is the same, with the same assertions.
