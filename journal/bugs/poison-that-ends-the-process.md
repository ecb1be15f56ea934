# An event that ended the process was never named

**How it showed.** An event called `exit`, or had its process killed at once. The node died at each start, and `poison reject` refused even the right name.

**The cause.** Only the handler of SIGABRT and the watchdog named events.

**The fix.** A process that starts from the same checkpoint as the one before it writes each call to a file, until the next checkpoint. Two processes that end in the same call make it a suspect.
A node that is merely killed twice in a slow event looks the same. So the suspect is held for only 10 s, doubling to 80 s with further deaths, and then runs again. Only `poison reject` rejects it, after its usual checks and a trial.
The marks are written and not mapped, as a mapped file on a failing disk would kill the node.

**What it costs.** After two starts from one checkpoint, each event costs four small writes until the next checkpoint. That was not measured. An innocent event in which a node is killed twice waits for 10 s or more. A node's folder has a new `calls/`.

**The test.** `an_event_that_ends_the_process_in_any_way_is_named_and_rejected` and `an_event_in_which_the_node_is_killed_again_and_again_runs_by_itself`, in `tests/poison`.

**The attack.** A healthy embedded ledger was killed 30 times, mostly in its replay. Fourteen calls had one death each, none had two, and nothing was held.
A replay with marks took 1.1 s of CPU instead of 0.3 s, on a busy machine. Marking ends at the next checkpoint, so it cannot keep a node from catching up.
