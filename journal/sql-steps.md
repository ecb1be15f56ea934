# The engine applies SQL by flat steps

**Problem.** Applying a Tallyway event took about 1,500 ns in SQL and 250 in Rust. The hub applies at least 38% of the events on one
thread, which capped SQL near 1,700,000 events/s. [Tuning the trees](sql-in-the-engine.md) had gained nothing that could be measured.

**Choice.** Each stream becomes a list of steps over one frame of values. Calls are inlined, constant arguments remove branches, and
conditions become jumps. A step can hand any statement or expression to the interpreter, so the language is still defined once, and
loops and scans cost what they did. A machine with unboxed integers would be faster, but would be a second evaluator of everything.

These are for `--example cost sql`: callgrind's instructions an event, and the best twentieth of 60 rounds in three alternating runs.
The VM's load average was about 100, and a busy sibling thread makes the same code take up to twice as long.

| Change | Instructions to apply | ns to apply | Instructions to declare |
| --- | --- | --- | --- |
| trees | 16,700 | 1,423, 1,512, 2,164 | 14,000 |
| steps, and rows read a word at a time by a table of their columns | 11,800 | 1,277, 700, 794 | 14,100 |
| a parameter's row looked up once; names and simple domains checked inline | 10,500 | 600, 618, 1,105 | 13,100 |
| Rust | about 4,300 | 351, 376, 367 | 4,800 |

The changes within a row were not measured apart. In quieter moments Rust took 231 ns.

**What failed.** We expected 5,000 instructions. A payment is 58 steps of about 60 each, with their bounds checks and tags, and
loading and storing its rows takes 4,000 more. We also guessed that copying a value just after writing it stalls the processor.
Copying it field by field took 676, 756 and 950 ns, so that was dropped.

**Next.** Unpack events in the hub's parallel step, which has 800 instructions to save. Declare by steps too, as trees take 5,000 there.
