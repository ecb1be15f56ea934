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

## The whole ledger

`scripts/benchmark.sh --embedded --native --wallets 10000000 --rate 3300000 --warmup 1 --seconds 2`, with and without `--app`. The runs
took turns on that VM, at a load average of about 30, and each was verified. In four of the six the generator fell behind.

| | Results a second | The node's CPU, in µs an event |
| --- | --- | --- |
| SQL | 1,301,000, 1,541,000, 1,783,000 | 7.26, 7.31, 6.65 |
| Rust | 2,802,000, 2,713,000, 3,103,000 | 5.22, 4.74, 5.00 |

**The target of 70% is missed: the medians give 55%,** and their CPU 69%. One earlier pair, at a load of 100, gave 1,427,000 and 1,844,000.
The trees were not timed this way, and no profile shows whether the serial step is still the limit.

PostgreSQL 15.18 ran the same file at 4,260, 3,950 and 3,140 events/s, from 16, 32 and 64 connections of `pgbench` for 5 s each, at a load of
about 100. An earlier run from 16 gave 2,400. Each `CALL` was one serializable, durable transaction, and 7 to 9% were retried. Its load was simpler:
2 million wallets, one currency, no refunds, and one merchant with 15% of the payments. Its results were not verified.

## What failed, and what is next

We expected 5,000 instructions. A payment is 58 steps of about 60 each, with their bounds checks and tags, and
loading and storing its rows takes 4,000 more. We also guessed that copying a value just after writing it stalls the processor.
Copying it field by field took 676, 756 and 950 ns, so that was dropped.

Next, unpack events in the hub's parallel step, which has 800 instructions to save. Declare by steps too, as trees take 5,000 there.

## Small changes that did not pay

These were tried on e131f614, and none was committed. Instructions are callgrind's for each event of a round of `--example cost sql`, which declares it once and applies it twice. Times are the medians
of three alternating runs of 200 rounds, on a Xeon VM with a load of about 130. The third row had its own turns, in which the first took 2,771 to 2,867 and 2,028 to 2,045 ns.

| Change | Instructions | ns to declare | ns to apply |
| --- | --- | --- | --- |
| none | 37,765 | 2,678, 2,668, 2,690 | 1,949, 1,961, 1,976 |
| integers parsed eight digits at a time; patterns without an early exit; a shortcut for keys of one integer | 37,370 | 2,628, 2,641, 2,720 | 1,967, 1,941, 1,979 |
| those, with a path for stored numbers of up to 56 bits, and keys found inline | 36,731 | 2,695, 2,730, 2,670 | 1,954, 1,978, 1,926 |
| the first three, with a tag of eight bytes that makes a value 32 bytes long | 37,182 | 2,581, 2,578, 2,609 | 1,957, 1,970, 1,978 |

The best saves about 4% of either step, which would be 1 to 2% of a node's CPU. The wider tag was expected to speed up applying, as a value's odd bytes are now copied in overlapping pieces. It did not.
Of the 9,000 instructions that apply an event, the steps take 3,500, loading rows 1,700 and storing them 1,200, without the functions that those call. Walking trees takes about 6,000 to declare it.
