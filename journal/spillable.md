# One type for spilled bytes, and derived messages

**The problem.** Spilled bytes are a mapped file that looked like any `Bytes`. Sixteen files had to remember to check them, and nothing failed if one did not.
Each mesh message also had a tag, a writer and a reader, written by hand.

## Spilled bytes

| option | verdict |
| --- | --- |
| Copy and check whenever they are read | Spilling exists because they do not fit in memory. |
| A guard that checks when it is dropped | The tracks of an executor share their input, and the last reference can go after the results have left. |
| **A type with no `Deref`, whose accessors check** | Chosen. `Spillable::read` checks before and after a closure. |

Work that no closure can span calls `open`, which checks once. The executor and the making of answers check again when they are done. A plan is still checked only when it is decoded.

The compiler found one missing check. An executor's later slices copied their events out of a body that may be spilled, and only the copy was checked afterwards.
No test shows it, as that takes a disk that goes bad between two slices.

## Messages

postcard derives every message but a payload, whose body must follow its head uncopied. serde cannot hand a field the buffer that it is read from, so a derived `Bytes` would copy
each reply and each bundled payload. Keeping those by hand would have kept half of the code. Instead the frame is in a thread-local while it is decoded, and a `Spillable` slices it.
Hashes and tickets are now varints, of up to two bytes more for each 64 bits. What the order log and checkpoints hold is still written by hand, and has not changed.

The new bytes gave the forgery test other mutations. One found an old overflow: a plan that names a group of over 2^31 transactions made an executor panic.
