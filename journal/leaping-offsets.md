# Never using an offset again

[Naming histories](naming-histories.md) protects only the readers that send the name back. After a failover, an HTTP reader without `history` at the lost
offset 20 skipped the new ledger's first 20 records. So did a group that committed without a leader epoch, or through a coordinator in another shard.

| option | verdict |
| --- | --- |
| Require `history` and leader epochs | It breaks every simple reader, and several Kafka clients have no epochs. |
| Stamp each commit with the ledger's history | A consumer that outlives the failover commits its lost offset in the new history. |
| Ask the partition's shard to rewind a commit | It covers one case of three, and waits for the store. |
| Leap in the engine's counts | Markers, the publisher, keys and lag would each need a second count. |
| Keep storage dense, and translate when serving | Every fetch needs each partition's boundaries, which only a replay finds after an accepted loss. |
| **Count densely, and add a shift as a record is shown or acknowledged** | Chosen. Segments hold the offsets that readers see, and only the catalogs learn of gaps. |

The shift travels in each batch, so a replay or a backup needs no other file to give an event its offset. A result keeps its event's offset, also
when it runs again. Outputs and posted results leap from the first epoch that may run otherwise, since their number can change.

A partition's end moves only with its first new record. An end in the gap would hang every tool that reads up to it. A fetch in the gap waits, and
retention cuts at the end of the last deleted record, since "out of range" sends a stock consumer to the end.

## How far

A random leap was proposed. But a ledger often never hears of a lost history: its backup lagged, or the same backup is restored twice. Half of those
readers would land beyond the end. So a leap is the sum of four parts:

| part | why |
| --- | --- |
| 2^21 for each second since the last leap | A later restore lands above an earlier one. All seconds to 2088 take 2^52. |
| 2^32 | It covers the loss if the clock is wrong. A million histories take the other 2^52. |
| The fullest partition's count | An offset's size then tells its history, with no look-up. A trillion records leave room for 4,000 histories. |
| A random number under 2^20 | Two copies of one second share a leader epoch, but not their first offsets. |

A takeover from a ledger that has ended does not leap. A copy of one does, as it may have a twin.

The cost is that Kafka's tools show a huge lag until a group crosses the gap, and that a reader which counts records instead of reading offsets breaks.
Rewinding commits is gone with its stall, but for a commit of another restore, which needs no waiting. Nothing was timed.

## What cannot be fixed

- An outside Kafka numbers a new topic from 0, and pages have its offsets. A request without `history` is then the same from an old reader as from a new one.
- A Kafka consumer that comes from another restore, with no leader epoch, does not say where that restore began. It has missed nothing if that was at
  the same moment. A broker cannot move it back, and "out of range" would by default move it to the end. HTTP readers get 409.
- A later restore can land below an earlier one that has leapt again, since each leap's 2^32 is worth 34 minutes. A trial showed a consumer without a
  leader epoch then jump to the end. A smaller least leap would shorten that time, but cover less when a clock is wrong.
  No size ends it: the first ledger may leap any number of times, each beyond a loss, and the second knows nothing of it but the clock.
- Copies that run side by side cannot agree on offsets, as a copy may only read the backup. Their offsets meet once one has had about a million
  more records in a partition for each second between their starts.

## Three smaller bugs of readers

- A read that gave up behind 64 MiB of foreign records returned an empty page. A 503 with an offset would have stopped every reader that simply retries. So the
  node remembers how far it got, and the retry goes on from there.
- A reader without a record number stays in front of foreign records, and got 410 when those were deleted. Its `history` now says where they end. Any reader
  also goes on if the oldest kept record is the one that it is due.
- Only a checkpoint brings the calendar's time and applies a cut. So an idle ledger now takes one in each turn of the retention that finds overdue segments.

The engine's simulator leaps in a third of its seeds, with replicas that know different histories. The planted bug `events-use-their-offsets-again` fails it.
