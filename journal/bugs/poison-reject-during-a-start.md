# `poison reject` denied an event that `status` had just named

**How it showed.** Right after a crashed node was started, the command said that no node had found the event.

**The cause.** A node answers before it has read its notes of crashes, and the command took that silence for a denial.

**The fix.** The command waits for a node that has started no replica yet, for up to `--wait`. It also gives a node 6 s to listen, or to find a call hung again.

**What it costs.** A wrong name, or a node that is down, is reported 6 s later.

**The test.** `the_command_waits_for_a_node_that_is_starting`, in `tests/poison`.

**The attack.** It was only read, with its test, and nothing was found.
