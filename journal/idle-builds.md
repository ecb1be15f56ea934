# Noticing changed logic on an idle ledger

## The problem

A new build was compared only on the events since the last checkpoint, and a clean stop leaves none. In a trial, a fee went from
2.9% to 3.5% under the same version with no word from the ledger. The same gap was the documented way to ship a hotfix.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| Replay from the oldest kept checkpoint | It reloads every table at each deploy, which takes minutes at 400 GB. And the three kept checkpoints may hold no event: a request for one, or a read, makes an empty one. |
| Refuse a build that was compared on nothing | Every ordinary deploy to an idle ledger would need a command. |
| Keep each sample's real outcome | The executor would have to encode rows that it leaves decoded, on every event's path. |
| **Both builds run the samples, and compare digests** | Chosen. |

## The choice

Nodes already keep some hundreds of events of each stream with their rows, and the first of each kind. After each checkpoint, the build
that made it runs the new ones again on a thread of its own, and saves a digest of each one's keys, outcome and writes. A build that
starts from another's checkpoint does the same. If a digest differs, it claims no lane. (`runtime/src/samples/conduct.rs`)

A refusal must never strike an ordinary deploy, so whatever is in doubt passes:

- Digests of another build or version than the checkpoint's are ignored. An earlier release saved none, so an upgrade compares nothing.
- Both trials use the event's own time and one fixed set of the engine's rules. Of the engine's own rejections only the reason counts.
- An event is applied only to the rows that it had, and not if it was a repeat. One that looks up other rows counts only by its keys.
- So does one with a row that lacks a column. The first version refused a changed default that the documents allow, as an existing test showed.
  That test failed once more, since a handler with the old row type gives a new row the default. So in a table with defaults, a new row counts only by its key.
- Builds compare nothing if they differ in which tables have defaults, or if an index of 0.2.0 was rebuilt between them. (By reading.)
- A trial gets one second, once in a process, and before the node takes part.

A hotfix takes `version hotfix`, which records the digest of its own executable. The word could have stayed `POST /v1/checkpoints`, and
then no script would have had to change. But a hook that takes a checkpoint before each stop would have turned the check off for good.

A run of the new tests found no digests saved by a ledger that was stopped a quarter of a second after its start. By reading, its only checkpoint lay
before its first claim, so such a checkpoint now counts as any build's.

**The cost.** Each sample runs twice, and a node writes one more small file for each checkpoint at which its samples have changed.

## What cannot be done

**No check notices every change.** Whether two programs give the same results on all inputs is undecidable. And whatever finite set of events
a check runs, there is a build that differs only on another one. It acts in that check exactly as the unchanged build does, which must pass.
Replaying all of history would not close the gap for events that have yet to come. So the check is a sample, and what is guaranteed is
narrower: no answer that was given changes, and a restore that would differ is refused and names the build that it needs.

## The tests

`changed_logic_takes_an_idle_ledger_over_only_on_the_operators_word` and `changed_logic_is_refused_by_an_idle_cluster_and_a_build_that_agrees_is_not`.
The second failed in 4 of 11 runs on a busy machine. Slow saves were a wrong guess, as the digests were there. So was a test that looked too early: made
to wait for the exit, it failed again. Each node had compared only its own shard's samples. By reading, a shard with none won the claim for the build,
and the refusal of the other then lapsed. Now every node reads every node's samples, once in a deploy.
