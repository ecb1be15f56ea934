# A serial model that keeps up with the ledger

**The problem.** No figure counts until `verify` has run every event of it serially, and a ten-minute run has 150M.
Parsing (0.33 µs an event) spreads over threads, but applying cannot, and the first model managed under 1M events/s.

Measured with 40M wallets and 20M to 30M events of the standard load, by a throwaway program, on a 32-core Xeon
(Emerald Rapids) VM shared with builds (load average 30 to 67). Differences under 20% between runs are noise.

| entries kept in | rows warmed first | µs to apply an event | commit |
| --- | --- | --- | --- |
| 1,024 growing vectors, each with an index | no | 0.87-1.41 | d9e5ab2 |
| the same | yes | 0.89-1.48 | not committed |
| pages that never move, under an index that holds part of the id | no | 0.67-0.77 | ccba755 |
| the same | yes | 0.53-0.58 | ccba755 |

The last two rows alternated every thousand events within one run.

**The wrong guess** was that the time went to cache misses on wallets, and warming them alone showed nothing. A profile
put a sixth of all time in the kernel, clearing fresh pages for vectors that doubled. With that gone, warming 256 events'
rows in loops of independent lookups saves a fifth. Both stay. The peak was 5.6 GiB after 20M events.

Ids are kept as 128-bit digests, so a snapshot that lacks an entry is reported by its count, not by the missing id.
