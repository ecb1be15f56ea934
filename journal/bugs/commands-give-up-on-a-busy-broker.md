# `topics replace` and `init` gave up on a broker that was silent for five seconds

**How it showed.** On a starved machine, `topics replace` got no answer from Kafka in time, and so failed a run of `chaos` with seed 139047165913101. Its output was not kept, so which request that was is not known.

**The cause.** The client waits 5 s for metadata, and some requests are tried only once. Creating a topic can itself keep a busy broker from its heartbeats.
For that reason the first `init` waited 90 s for a leader, but not for a broker that was silent or fenced in mid-request. The other commands did not wait at all.

**The fix.** One function repeats a command's steps in Kafka for those 90 s, after either kind of error. It serves `init`, `init --fix-topics`, `topics replace`, `skip-input`,
`version activate` and a `layout apply` that adds lanes. Each of those steps was safe to repeat already.

**What it costs.** Against frozen brokers, or an address that accepts connections and never answers, these commands fail after 90 s instead of 5, with a warning at each try. A refused connection fails them as soon as before.
If `--fix-topics` is repeated halfway, it prints only the changes of its last try.

**The test.** `commands_wait_for_a_broker_that_is_silent_for_a_while` freezes the broker under `topics replace`, `init` and `init --fix-topics`. The other three commands have no such test.

**The attack.** Each repeated step was read, and does what a second run of its command would. No existing test was found that expects these commands to fail on a silent broker.
The test passed on one core of a busy machine.
