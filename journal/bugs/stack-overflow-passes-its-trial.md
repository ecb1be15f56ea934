# An event that overflowed the stack by a little passed its trial

**How it showed.** A recursion just too deep for a node was found healthy by `poison reject`, and crashed the node again, for ever.

**The cause.** The trial had the same 8 MiB of stack, but none of the engine's frames beneath the call.

**The fix.** If a node testifies that it has crashed in the call, the trial gets 256 KiB less. A call that has only hung keeps the whole stack.

**What it costs.** An event that needs over 7.75 MiB of stack, and in which a node has aborted for some other reason, fails its trial.

**The test.** `an_event_that_overflows_the_stack_by_a_little_is_rejected`, in `tests/poison`.

**The attack.** An event whose keys its batch has no room for is declared again by its executor, without a guard. That call was 1,344 bytes deeper in the stack than the first, so an event could pass the first,
and then crash every replay unnamed. The first call now has 32 KiB less stack. `an_event_that_is_declared_again_has_no_less_stack_than_at_first`, in `engine/tests/held_calls.rs`, failed before.
