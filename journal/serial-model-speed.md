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

## Gathering rows on all cores

**The problem.** `verify` took 190 s for 108M events on 40M wallets, while the ledger ran 4,300,000 a second. Reading and
parsing were on many threads already. In a profile, half of the serial thread was the warming, at 100 ns a row.

Measured on 4 cores of an EPYC VM that was full of tests (load average about 300), with 10M wallets and 6M events of
native topics. Old and new alternated, three times each, and the figures are threads' CPU time.

| | the serial thread, µs an event | all threads |
| --- | --- | --- |
| warming 256 events' rows by reading them | 0.95, 1.00, 1.00 | 3.5 to 4.0 |
| prefetch instructions instead, 16 events ahead (one run) | 1.03 | 4.4 |
| **all cores copy 16,384 events' rows into small tables, and put them back afterwards** | 0.31, 0.32, 0.34 | 3.9 to 4.1 |

**The wrong guess** was that the reads waited for each other. Prefetching gained nothing, so we take the limit to be
one core's address translations. The rules are unchanged, and still run on one thread in the serial order. A row that was
not gathered is found where it was. Each window waits for its slowest worker, so on those overloaded cores the replay took
11 to 13 s, where it had taken 9.5 to 10. The gain needs idle cores.

The starting tables now fill on all cores, in 256 pieces with a lock each: 2.2 to 2.5 s, from 3.0 to 4.9. The peak of
memory is the same.

## A cheaper `bench`

On the same machine, at 500,000 events/s, `bench` took 1.19 to 1.21 µs an event outside the kernel, and now takes 0.84 to
0.98. Drawing fell from 0.38 to 0.18. A seed gives the same bytes as before, on every load.

- A bound accepts nearly every Zipf candidate with one power instead of three, and ids are spelled and read a word at a
  time. Together those gained under a tenth.
- The time that the profile showed in Zipf was mostly that of earlier stores, into 64 lots that were in no cache.
  Prefetching each lot's next place gained another tenth.
- One buffer for all of a producer's batches, and prefetching the lots that it takes, gained a few percent.

LZ4 is now three tenths. It is the product's own compressor, and was left alone.
