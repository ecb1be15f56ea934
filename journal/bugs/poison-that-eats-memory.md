# An event that ate all memory could not be rejected

**How it showed.** An endless loop that allocates was named after 4 s. Its trial was then killed for lack of memory, which "proves nothing".

**The cause.** Only a timeout or an abort counted as a failure, since anyone can kill a process. A trial that called `exit(0)` even counted as healthy.

**The fix.** A trial that returns ends with an exit code of its own. Any other end counts once it has happened three times in a row, while an idle process of the same command has survived.
The trial asks the kernel to kill it before any node. We set no limit on its memory, as a healthy event could then fail it.

**What it costs.** Such a verdict takes three trials. Someone who kills exactly those three processes, and spares the fourth, still makes an event fail that nobody has answered.

**The test.** `an_event_that_ends_the_process_in_any_way_is_named_and_rejected` and `a_trial_that_is_killed_from_outside_proves_nothing`, in `tests/poison`.

**The attack.** The kernel itself could be that someone. Only the trials asked to be killed first, so when another process took all memory they died, and the idle one was spared. It now asks for the same.
That was reasoned. The second test checks that both ask, and failed before.
