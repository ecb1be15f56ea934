# What one Tallyway event costs to declare and to apply

**The problem.** At 1M events/s a replica has about 12 µs of CPU for everything that an event needs. `apply` also
bounds the largest conflict group, which runs on one core. The aim was 0.4 µs for each step.

**Method.** `cargo run --release -p tallyway --example cost`: 20,000 events in the standard mix with rows already
in memory, all applied. Figures are the best of 100 rounds, in ns an event, on one core of a 32-core Xeon
(Emerald Rapids) VM, shared with builds. Repeats of `declare` ranged from 350 to 490 ns with no change to it.

| version | declare | apply |
| --- | --- | --- |
| first version (f0c2e39) | 375 | 786 |
| executors skip hashing keys to slots | 376 | 694 |
| ... and integers copied byte by byte, not by `memcpy` (dropped) | 382 | 691 |
| ... or one codegen unit (dropped) | 377 | 653 |
| ... or fat LTO (dropped) | 483 | 714 |
| **no slot hashing, and account ids as seven plain bytes, not varints (d9a7d46)** | **406** | **598** |
| ... and a special case for each short copy (dropped) | 353 | 597 |

The dropped variants were a few lines or a build flag each, and were not committed. With the machine's load average
at 60, `declare` took about 610 ns and `apply` 625 to 995.

`declare` meets the aim, and **`apply` misses it by half**. What is left has no peak in the profile. It encodes each
key three times (to declare, get and put), and then come the rows and the result. Handles returned by `declare` would
save two of the three, at the price of a clumsier API. That has not been tried.

Neither step allocates: under valgrind, one round and three rounds made the same number of allocations. A malformed
event allocates its `detail`.

**Why a parser of our own.** Correctness came before speed. With a derived struct, `serde_json` refused an unpaired
surrogate in a name, and accepted both invalid UTF-8 and 200 levels of nesting in an unknown field. The contract wants
the opposite in all three cases. In one run on the loaded machine it took 462 ns into a borrowing struct with no range
checks, against 210 ns for ours and 73 ns to unpack. Ours agreed with an independent simple parser on 3 million fuzzed
events, and the fuzzer caught each of five bugs planted to test it.

**Sizes.** An event is 154 bytes as JSON and 45 packed. With its table and slot, a typical wallet is 11 + 7 bytes of
key and row, and an entry with a UUID 20 + 23. On the loaded machine, text fields became a stored wallet in 137 ns and
a stored entry in 314 ns.

**Wrong guesses.** Parsing was expected to be the dear step, but `apply` was twice `declare`. And `memmove` topped the
profile at 18%, yet avoiding the calls gained nothing: the time moved to the callers. Writing fewer varints did help.

## Revisited: encoding each key once

This gave wrong balances, and [was removed](key-order.md).

`apply` ran `declare` again, and encoded every key there, in `get` and in `put`. Figures are `apply` in the `cost` example, now with 4,000
events, as the best of six runs side by side on a shared AMD EPYC VM.

| option | ns | |
| --- | --- | --- |
| as it was | 440 | |
| `declare` returns handles, which `apply` takes | not built | A trial outside the engine took 235 against 880, with no access checks or result. Every application would have to change, and the bank would grow. |
| keys of up to 24 bytes are built in registers and compared as numbers (24f9160) | 370 | It still encodes three times, and went to 400 when the compiler inlined differently. |
| **a key that is a field of its event is told by its address and type (d56c5be)** | **305** | The API is as it was. |

In the `stages` example, the whole of executing went from 585 to 418 ns an event.

The executor notes where each declared key lies. If that gives as many keys as the sequencer counted distinct ones, no two are the same row,
and the *n*th is row *n*. Otherwise, as in a transfer to oneself, it encodes them all as before. It also does so when `get` or `put` names
a key that it does not find, so a copy of a field still reaches its row, and an undeclared key gets the same rejection. A property test
compares events that use fields with events that use copies.

**The price.** An address stands for a value only while the event does not change. Rust cannot yet demand that a type has no interior
mutability, so `Event` now requires `Sync`. That refuses a `Cell` or a `RefCell` when the application is compiled, and also an `Rc`, which is
the one way in which an application for 0.1 can fail to compile. A key behind a `Mutex` inside the event, overwritten in `apply`, is not
caught: the access goes to the row that was declared through that field. The tutorial forbids it. Keys in a `Vec`, and computed keys, gain nothing.

**Wrong guess.** Encoding more cheaply was expected to come close to not encoding. It gave half the gain.

**Reading each key and row back before it is stored** (`85be82b`) has a price. With the same example, in three alternating runs, `apply` took 667 to 697 ns with that check and 483 to 511 ns
with it switched off, and `declare` took about 20 ns more. It stays because it stops a row from being stored that cannot be read again. It is the first thing to look at if one hot group limits a ledger.

## Revisited: stalls from moving rows

Sorting keys and reading rows back had made `apply` the limit of an embedded ledger. Figures are the `cost` example's, in three alternating runs on a shared AMD EPYC VM.

| option | `apply`, ns | |
| --- | --- | --- |
| as it was | 655 to 672 | The read-back is about 135 of that. |
| compare and append short pieces byte by byte, or word by word | no gain | Not committed. `memcmp` and `memmove` are a fifth of the profile, and again the time moved to their callers. |
| **a row is deserialised where it is returned or compared (ad1913f)** | **553 to 580** | Every check stays. |

A row is written field by field, and was then copied through an `Option` and two `Result`s. Each copy loaded words that several recent stores had written, which stalls the processor.
`perf annotate` showed that, and the profile by function did not.
