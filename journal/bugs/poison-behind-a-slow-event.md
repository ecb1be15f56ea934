# A poison event behind a slow one could not be rejected

**How it showed.** A healthy event took 6 s, and one that never returns followed before the next checkpoint. `poison reject` timed out, while the node began its replay again and again.

**The cause.** While a case is open, a call that lasts 4 s restarts the replica, to free its thread. The new replica holds that call until it returns, and then restarts to run it, which takes 4 s again.

**The fix.** A call restarts the replica only if the checkpoint store has no record that it has returned. Such records were kept already, and they outlast the process.

**What it costs.** One read of the checkpoint store a second, while a case is open and a slow call runs. `--wait` must cover the slow events.

**The test.** `a_slow_event_before_a_poison_one_is_waited_for`, in `tests/poison`.

**The attack.** Both scripts pass with the other fixes merged. By reading, a slow call without a record restarts the replica only until it has returned once, and then has one.
