# A way out for an event that hangs or crashes the application

**Problem.** At `1909e44`, an endless loop or a stack overflow on one event stopped the ledger for good: the event was in the order log, so
each replay met it again. `status` said that an epoch waited for "its own work", and a crash named only a thread. No test found it, because
the docs listed "finish" among the application's promises, and every test application kept it.

A verdict is dangerous, too. It changes the outcome of an event that is already ordered, so it must be shown that nobody has seen another.

## Naming the event

| option | why not |
| --- | --- |
| A clock reading or a lock for each call | The largest group runs on one core, at about 1 µs an event. |
| A marker in a mapped file | It also survives SIGKILL, but then blames innocent events, and a page under write-back can stall its writer. |
| Replay carefully after any unclean end | The first crash names nothing, and every kill would slow recovery. |
| Ask the sequencer which event an executor's *n*th transaction is | It needs messages, just when the executor's process has died. |
| **Chosen:** each thread stores 16 words before a call; a watchdog and a handler of SIGABRT read them | A call costs 12 to 13 ns more, timed alone in a loop, and an event makes two. Each transaction carries about 8 bytes of origin. It needs `unsafe`, in one file. |

## Failing again

We first planned a child process that replays from the newest checkpoint and the order log. That needs a second, serial engine, a scan of
tables that may hold a billion rows, and a reader for each kind of order log. But `apply` is a function of the packed event and its rows. So
the nodes replay as in any recovery, stop just before the call, and hand over its arguments. The child makes that one call.

## What depends on it

| option | why not |
| --- | --- |
| Refuse if any result of that epoch or a later one is out | Lanes that do not wait for the stuck executor go on publishing, so there would often be no way out. |
| Follow the event's keys through later transactions | It needs the later events declared, and one of those may be poison too. |
| Ask only the replicas of the executor whether they finished | A process that finished and died has passed its data on. |
| **Chosen:** replay with the call held, and require that all that is out is reached again | It is exact, and knows nothing of plans, lending or forwarding. |

The fence is the number of cases, which goes into the mesh's handshake beside the era. So data from before it cannot help the replay along,
and a node that missed it is never compared with one that did not. Verdicts are in the checkpoint store and not in the order log, as a replay
needs them before it comes to the event, and a stuck ledger orders nothing.

## Wrong guesses

- *"It fails now, so it never had a result."* That is false for a slow event, and after a release that brings a bug. An HTTP answer leaves no
  trace, so neither shows in Kafka. Hence the record of long calls that did return, and of each node's build.
- *"Give the trial a larger stack, to be safe."* Then an event that needs a size between the two crashes the nodes and passes its trial. With
  equal stacks that gap is only the engine's own few frames, and it errs towards refusing. That gap was [a bug too](bugs/stack-overflow-passes-its-trial.md).
- *"The handshake is enough for a node that was given up."* With one shard, such a node needs no peer, and could finish the event by itself. So
  a node that returns from a long call also looks for new cases, and discards the outcome if there is one.
- *"The operator just starts the nodes again."* `local up` waited for them to be ready, which they never are, and Ctrl-C then stopped them.
  Our tests started nodes by other means. It now says what holds the ledger, and leaves the nodes running.
- *"Epoch and position name an event."* A batch is declared before it is durable, and a rival can win. A `declare` is also named by its batch's digest.

**What catches its kind.** `crates/ledgerline/tests/poison` runs hangs, overflows and aborts at every stage on real processes, and each refusal.
We removed four checks in turn at `1cd83cf`. Without the record of long calls, the look at Kafka or the look at parts, the matching test saw an
answered event rejected. Without the fence, a node that had been given up woke, and the ledger halted as diverged.
The simulation applies standing verdicts under faults, but does not model the command.
