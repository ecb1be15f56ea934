# Frames keep rows in their stored form

## The problem

Inside the API a Tallyway event took about 1,400 ns to declare and 1,260 to apply in the serial step. The hub needs that step under 300,
and one way to apply an event for Rust and SQL alike. Each row passed through serde six times, and each key was copied twelve times.

## The options

| a slot holds | verdict |
| --- | --- |
| The Rust value, copied bit for bit | A trial took 170 to 210 ns without checks. But copying a type that is not `Copy` is unsound, a skipped field would live on until its frame ends, and a row that fails to encode is found only after later frames have used it. Not built. |
| [The decoded form](decoded-rows.md), as [the design](hub-design.md) had it | Receipts hash each write's stored form, so every write is encoded anyway. A private event then pays for two forms, and gains nothing. `f77e40ed` has it. |
| **The stored form** | Chosen. Carrying a row to the next frame is a copy, sizes are exact, and `finish` only hashes. |

A write appends its value and points a slot at it. Each event keeps its keys' places before and after, which serve the digest, the change feed and aborts.

The design's interfaces changed in three ways. Rows and events are pushed one by one, so the scheduler owns every wire form. A frame is `Send` and `Sync`,
so only streams with `parse_ahead` are unpacked ahead. And declaring keeps `Declaration`, as copying its keys into columns costs a few nanoseconds.

## Numbers

`cargo run --release -p tallyway --example cost` at `cf6e20c3`, in ns an event, on one hyperthread of an EPYC VM with a load average of over 100. Each figure is the best
twentieth of the rounds, in three runs that took turns. Medians were up to half as high again. The builds were incremental. The poison guard and the sampler are left out.

| Tallyway | declare | load | prepare | **apply** | finish | apply, unprepared |
| --- | --- | --- | --- | --- | --- | --- |
| `b4b83b40`, by the earlier example's best round | 667, 575, 413 | | | | | 836, 1,049, 599 |
| **unchecked tables, as it is now** | 300, 289, 292 | 44 | 69 | **227, 218, 222** | 68 | 288, 278, 287 |
| with a serializer for outputs (deleted) | 305, 293, 296 | 44 | 72 | 215, 207, 209 | 68 | 270, 260, 263 |
| that, with each key and row read back | 328, 318, 317 | 44 | 74 | 303, 293, 291 | 68 | 365, 353, 351 |
| that, unchecked, with postcard's own code | 307, 296, 296 | 44 | 71 | 240, 233, 232 | 68 | 297, 290, 288 |

| with all checks, and that serializer | declare | prepare | apply |
| --- | --- | --- | --- |
| a bank with JSON, text, lists and `once_per_id` | 829, 867, 780 | 267, 263, 239 | 456, 475, 433 |
| JSON transfers that append to two ordered statements | 338, 325, 320 | 143, 136, 134 | 525, 412, 402 |

- **Reading back costs 85 ns** of the serial step, and 25 of declaring. It was about 140. `Table::unchecked` opts out, and the harness still checks.
- **Our own reader and writer** of postcard's format gain a tenth of the step. They take a number's seven-bit groups a word at a time.
- **The serializer for outputs** wrote constant names without escaping them. It gained 6% for 200 lines, so it went. `cf6e20c3` has it.
- The other changes were not timed alone. The bank's declaring fell from about 1,200 by checking UTF-8 once an event, and by skipping strings a word at a time in
  the search for numbers.

## Wrong guesses

- The first frame took 430 ns, with 6,400 instructions an event and no peak. The machine has no counters, so Callgrind guided the work. Small helpers that were not inlined, such as
  `array::map` and `Vec::extend_from_slice`, mattered as much as the design.
- Loading seemed to take 210 ns. The benchmark had each row in an allocation of its own, and was timing cache misses.
- Rejecting an oversized event read the row of every system table, though an index's scope is not lent then. The simulator's `--indexes` found it before it landed.

## What is left

In a whole ledger the guard and the sampler took 240 ns an event before `cf6e20c3`, which made only the guard cheaper. For a JSON stream the sampler skims each event again within the
serial step. It could do so while the event is prepared. A write in a scope costs about 100 ns more than a named one, for recoding and hashing its key.
