# An event's keys are sorted, and found by value

**The problem.** An event is parsed and declared by its sequencer, again by its executor, by every replica of both, and in every replay. Rows
reached the executor by position, and the positions were the order of declaration. A `HashMap` has another order each time that it is parsed. So a thousand
transfers of 1 left a balance of 62, and another at each replay. On two replicas the payloads differed, and the ledger halted.

A second fault came from [telling a key by its address](tallyway-event-cost.md#revisited-encoding-each-key-once). A key that `apply` changed behind a `Mutex`
still reached the row that had been declared.

**How it got past the tests.** The documents forbade both, so no test application did either. The executor compared only the *number* of its keys
with the sequencer's. And `Harness` ran each event once.

## The options

Figures are CPU ns an event in the `stages` example, the best tenth of its epochs, on one core of a shared 32-core VM. The runs alternated, and repeats agreed within 3%.

| option | declare | execute | |
| --- | ---: | ---: | --- |
| as it was, at 9f36eb2 | 435 | 522 | wrong |
| ship the keys with the event, and declare only once | | | Not built. It more than doubles what goes to executors, and an event of 1 MiB could grow to 11 MiB. |
| sort the keys, and keep telling fields by their address | | | Not built. Stable Rust cannot ask whether a type can change behind a shared reference. |
| sort by a hash, and encode and hash the key of each `get` and `put` | 486 | 835 | Not committed. Copying and hashing a few bytes at a time cost more than all the rest. |
| **sort by bytes, and compare a key with the stored ones while it is serialised (5bc9fb6)** | **476** | **682** | |

**The price** is about 200 ns an event. That is 8% of the engine's 2,550 ns in `stages`, which leaves out disks and sockets, but it is 31% more for the execute stage,
which bounds the largest conflict group. A packed event grows by 4 bytes.

## What else depended on the order

- **Other keys at the executor.** A codec that does not round-trip could change a key and keep the count. A packed event now ends with a digest of its keys,
  and the executor rejects the event as `undeclared_access` if its own differ.
- **Which fault was reported.** The first bad key won. Now a panic in `declare` comes first, and is not quoted. Then comes `too_many_keys`, and then the least
  of the other faults by its text. A transaction's own faults are chosen likewise, and the one about too many bytes no longer says how many had been put.

An application can still be impure, for instance by returning at the first entry of a `HashMap` that fails a check. `Harness` now parses and runs each event
16 times, and panics if the results, ids, keys, packed forms or rows differ.

**What catches its kind.** `crates/api/tests/key_order.rs` shuffles declarations with repeats, faults, panics and counts around the limit, and compares every byte.
All seven of its tests failed before the change.

**Wrong guess.** Hashing each key once looked cheaper than comparing it with several. An event has about one key in each table, so there is little to compare.

## Revisited: the keys travel with the event

An executor no longer declares an event again, and the digest is gone. [That takes a sixth off executing,](a-million-a-second.md) for 45 more bytes an event on one hop.
The sequencer still sorts the keys, and `get` and `put` still find them by value. So an event that its codec changes can reach only the rows that were declared, each under its own key.
