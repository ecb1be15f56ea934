# Replicas compare what is uploaded, and only the uploader sorts

**Problem.** At `b4edeaf4` both replicas sorted a checkpoint's rows and compared a hash of them. [To spare the second sort](saving-rows.md), they came to compare a running sum of their writes,
taken as each was made. A bit that flipped in the uploader's memory after that reached the checkpoint, and nobody noticed.
`a_bit_that_flips_in_the_uploaders_memory_is_noticed_by_its_sibling` showed it: the sibling accepted the part.

Figures are ns an event on one core of a busy EPYC VM, for the rows of a real checkpoint of Tallyway. Each is the best of nine, and the ranges are over six such runs.

| option | uploader | each sibling | |
| --- | --- | --- | --- |
| A running sum of writes | not timed | the same | It misses the flip, and is on the events' path: two hashes a write. |
| Both sort, as at `b4edeaf4` | a hash | 85 to 126, and a hash | It misses a flip during compression. |
| Check the write log against a running sum of its own | | | Not built. It cannot tell which of a key's writes the sort has kept. |
| The sibling downloads the files | | | Not built. It decodes as much, and moves 50 bytes an event. |
| **Sum each key's last row** | **47 to 65** | **38 to 55** | Chosen. |

The uploader decodes each finished block as a reader would, after its checksum is taken, and sums a hash of each row. So a flip before that changes the sum, and one after it fails the checksum.
A sibling finds each key's last write with a small hash table. That shares no code with the sort, so it checks the sort too. With one replica nobody compares, so nothing is decoded, and the sum takes 11 to 14 ns.

A key is told by 128 bits of its hash. With 64, by calculation, a busy ledger would halt for no reason about once in twenty years.

**What is still not compared:** a merged layer, which one replica writes alone, as at `b4edeaf4`. And the comparison may come after the checkpoint is complete. The ledger then halts, and discards that checkpoint.
