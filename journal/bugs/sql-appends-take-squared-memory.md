# SQL that appended in a loop took a node far over its memory

**Found by** an independent test of SQL applications, by a model.

**How it showed.** Eight events that each gathered 4,000 numbers took a node over `memory_mib` by more than a quarter.

**The cause.** Each append copied its array, which made 192 MB of garbage. Each thread and frame kept that until its next event.

**The fix.** The longest value of a buffer grows in place, and a large arena is freed when its event ends. The limit counts as before, so no
result changes. Other copies in a loop can still take 256 MiB while their event runs.

**The cost.** One small module has unsafe code.

**Tests.** `values_that_grow_side_by_side_take_memory_in_proportion_to_their_lengths` and
`a_value_stays_as_it_is_whichever_others_are_made_from_it`.
