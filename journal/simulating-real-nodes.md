# Simulating real nodes, by standing in for the C library

**Problem.** [The simulation](simulation.md) runs the engine inside a model of the shell. Nearly every serious bug so far was in the real shell:
[a damaged manifest](lost-manifest-tails.md), [foreign results](foreign-results.md), and most of what [chaos](chaos.md) found. Tests on real
processes meet a few rare orders of events a minute, and cannot repeat one.

## Options

Only the last was built. The others were judged from their documentation and our code, and have no numbers.

| option | verdict |
| --- | --- |
| tokio's paused clock on one seeded thread, as SlateDB does | Everything must be a task. But the engine, its pools, restores, merges and the log's writer are threads that block, `checkpoints` calls `block_on`, and RocksDB has threads of its own. Each would need a second version, and those versions would be a model again. |
| turmoil 0.7, with mad-turmoil 0.2 for clocks and chance | The same limit. Its sockets are types of its own, so the mesh, hyper, reqwest and both clients would need a switch or a connector. |
| madsim 0.2 | It replaces tokio throughout the build, under a compiler flag, so all is compiled twice. It too has no threads that block. |
| Shadow or Hermit, which simulate below the process | The right level. Neither is a crate or a Debian package, so our set-up could not install them. |
| **Define the C library's functions in the simulator's own program** | **Chosen** (b94b247). It is mad-turmoil's trick, taken on to threads, futexes, `epoll`, sockets and `fsync`. corosensei provides the coroutines. |

The cost is about 2,100 lines of our own, much of it unsafe, for x86-64 Linux only. In return production code has no seam at all, and a
rewrite of the driver or the state store is simulated on the day that it lands.

Two choices within it were reasoned as well.

- **Coroutines, and not real threads that pass a baton.** A run changes threads hundreds of thousands of times, and on a busy machine each
  real change waits for the system's scheduler. Each coroutine gets thread-local variables from glibc's loader.
- **A copy of the statics for each process, and not `fork`.** RocksDB's pools, `parking_lot`'s queues and our own runtime for S3 are statics, and
  a killed process must take them along. Copying the 245 KB at each change of process is at most 16% of a run's CPU (all of `memmove`).

## What it found

- **A node that found a divergence did not always tell its peers** (fixed in f12b840). The engine's last message was queued, and the mesh was
  dropped at once. The shard stopped and the marker was written, but the other shards' nodes went on and called themselves ready. The model had
  delivered that message by decree. With the fix undone, seed 1 of `--flawed` fails; with it, 300 pass.
- **A release of held results restarted the producer's sequence at 0,** and the partition stayed held for good. By its trace that is the cause
  which the engine's simulation had found minutes before, and which 9f62dd4 fixed. The seed stands for another run since, and no later one has stalled so.

## Planted bugs

Each patch of `tools/cluster-simulator/planted` was built and run on cafe6f1's simulator, over the ledger's code as of 7c3f111. With none planted, seeds 0 to 1,271 pass there.

| bug | was real | first seed | broke |
| --- | --- | --- | --- |
| A state store is labelled without its seal | [yes](lost-manifest-tails.md) | 29 | `Agreement` |
| Unfinished uploads are listed | [yes](chaos.md) | 90 | `Durable` |
| A full disk stops a starting node | [yes](chaos.md) | 42 | `Agreement` |
| A stale copy is called expired | [yes](http-edges-review.md) | 73 | `Conduct` |
| A post is sent again under a new key | in another form, until 769de47 | 304 | `Durable` |
| The engine drops rows before the state store has them | no | 19 | `Agreement` |
| A restore keeps deleted rows | no | 5 | `Agreement` |
| A restore crosses configurations | no | 445 | `Agreement` |
| Garbage collection takes remembered keys | no | 4 | `Agreement` |
| Garbage collection takes a layer for a later one | no | 2 | `Durable` |
| The order log is trimmed too far | no | 3 | `Progress` |
| The embedded log is not synced | no | 6 | `RealTime` |
| A log server does not sync | no | 1 | `Progress` |
| Tickets start at zero | no | 9 | `RealTime` |
| A stored answer is off by one | no | 0 | `Durable` |
| Another writer's batch counts as published | no | 243 | `Progress` |

The first, the fourth and the last were missed in 100 seeds until faults were aimed at them: damage just after a restore, requests to a node that has
just returned, and results of a forgery's size.

**Three more were missed, and were dropped in cafe6f1.** A jammed state store that is not opened again (a real bug) passed 200 seeds. A restore that gives up on a collected
file, and a handed-over post that is refused as new, passed 100 each. We suppose that the first needs a write to fail inside an ingestion, the second a pin
that lapses in mid-restore, and the third a busy lane.

They have since been brought back, and each patch now names what catches it.

| bug | why no seed reached it | what catches it |
| --- | --- | --- |
| A handed-over post is refused as new | A busy lane is not enough. The new replica must find its own lane busy before it has been given all waiting requests, and the driver gives it 32 between two polls. Some of the later ones must be in the part of the order log that it has not read yet. | `a_request_that_an_earlier_replica_ordered_is_not_refused_by_a_busy_lane`, which sets that up with the real queue and two real replicas. With the bug, request 2 runs and is told `Busy`. |
| A jammed state store is not opened again | A full disk fails the file that a checkpoint stages, so RocksDB never got to write its manifest. | In one run of five, only the manifest of one node cannot grow. That comes on top of the seed's other faults. Seeds 10, 30 and 36 then failed. |
| A restore gives up on a collected file | We did not find out. Our guess of a lapsed pin was needless: a pin keeps a checkpoint, but not its layers. | `a_restore_plans_again_when_a_merge_replaces_its_layers`, which existed. The bug had been tried only against the simulator. |

A stale copy that is called expired, which seed 73 once caught, has since passed over 300 seeds, so it has a test of its own too.

Patches had also gone stale unnoticed, as nothing ran them. `scripts/check.sh` now checks that each applies, and that the test which it names exists.

## What failed, and wrong guesses

- The first runs replayed to the nanosecond, and still sent other bytes. An import names its objects by the file's inode and change time. We
  first blamed its modification time. The starting tables are now staged without files.
- One seed of 32 then took another course in one of 20 runs. We take the cause to be `parking_lot`, which hashes a lock's address to decide when
  to unlock fairly, but did not prove that. Runs now have fixed addresses, and allocate the same with a trace as without.
- Three failures among the first 600 seeds were the world's. It checked the results of an application that was flawed on purpose. It paused a log
  server before a new order log had been created, which needs them all. And it let a forgery under the ledger's producer id land within a round
  trip of the ledger's own batch, which was then not promised to be noticed. That last one did lose a result, and [has been fixed since](bugs/racing-writer-swallowed-results.md).

## Why the engine's simulation stays

It was to be deleted once this one caught all that it does. This one does not. It sets nodes up only by their configuration file, so it never
reaches the tiny limits under which epochs run in slices. It cannot see a payload's size, forge a message, or afford 512 nodes. And a seed costs
about 2 s of CPU, against 0.05 s, which matters for bugs that need thousands of seeds. The engine's planted bugs have not been run against it.

Replacing it would take a way to give a node other `Settings` and `Limits` and to watch its outputs, and a home for the tests of forgery, fan-out and failover time.
The aim of 200,000 seeds was missed too: they would take over 100 core-hours, and about 5,500 were run while the code changed. The last 916, at 1509084, all passed,
and 139 replayed exactly there. At 28a144e, 2,612 new seeds passed, as did 8,000 of the engine's simulation.
