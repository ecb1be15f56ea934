# Scheduling the check

**Problem.** `scripts/check.sh` took 43 minutes on 32 cores, and kept no timings. Its five phases ran in turn. Four suites ran at once, so one
that waited on a timer held a quarter of the machine. `divergence` and `heavy` ran their 40 and 18 cases one after another.

All figures here are from a 32-core VM that seven other builds shared, at a load of 100 to 300. So they are CPU times, and only a guide.

## Where the time goes

| part, at d14b8c39 | CPU-minutes |
| --- | --- |
| the build of every target, with a prebuilt RocksDB | 152 |
| Kafka's and S3Proxy's Java machines, of which about 900 start | 180 |
| nodes, log servers and commands | 57 |
| the simulators | about 190, estimated from samples of seeds |
| clippy, rustdoc and the planted bugs | 52 |

That run was stopped before its simulators had ended. The sum is about 20 minutes of 32 cores, so the check is now bound by CPU,
and a better schedule would gain little more.

## The scheduler

| option | verdict |
| --- | --- |
| More suites at once, through `xargs` | A suite's tests still wait for each other. Reasoned. |
| cargo-nextest | It has weights and single tests. But it starts nothing until everything is built, the Python checks would need wrappers to join its queue, and each machine would have to compile or download it. Reasoned. |
| **About 500 lines of Python, in `scripts/check`** | It reads cargo's messages, and so starts the simulators as soon as they are built. The tests run without cargo, so clippy, rustdoc and the planted bugs can hold cargo's lock meanwhile. |

Tests with real clocks start only after the build, and share the cores by weight. A suite gets half of the cores at most, which on 32 is eight
tests of `cluster` or `native`, as before c27539fd. The simulators run under `SCHED_IDLE`. Three suites stay in one process, since their tests
share a broker or a built program. The five executables that are their own nodes now use libtest-mimic, so that they can be listed.

Priorities only count within a session where the kernel has `sched_autogroup_enabled`. So the scheduler starts no sessions, and another terminal's
`nice` build takes its full share. That starved the first run: `layout apply` took over 120 s in the independent check, and a broker answered after its `SIGSTOP`.
The latter was a race in the test harness, which now waits until the broker has stopped.

## Compiling less

- An `async fn` is compiled in each crate that polls it. At b4edeaf4 six binaries and eight tests each compiled the server again, for 190 to 550 s.
  Boxing `Command::run`, a node's life, an embedded ledger's opening and a replay left the slowest of them at 177 s, under a similar load.
  We did not time the boxes singly. `CheckpointStore`'s methods are still compiled in many crates, and are the largest part of what is left.
- The checks' build has no line tables. With the boxes, that took its folder from 24 to 5.6 GB.
- The demo builds only `ledgerline-cli`, in 84 CPU-minutes with RocksDB from source. Every tool and example took 157 at b4edeaf4.
- The fast check compiles incrementally at `opt-level = 1`, into a folder of its own.

## Not done

- **Sharing Java's classes.** An archive from `-Xshare:dump` took a broker's first 12 s from 4.3 to 2.2 CPU-seconds, and formatting from 1.5 to 0.9.
  One from `jcmd VM.cds static_dump` took S3Proxy's start from 2.8 to 2.2. That would save about 35 CPU-minutes, or one minute. It is the next gain,
  but each class path needs its own archive, and we had no quiet machine on which to try the Kafka suites with it.
- **Caching Python's environments.** All of Python took under 5 CPU-minutes.
- **Rotating the sample of planted bugs.** Every change redraws the simulators' seeds, and nobody has measured how surely each bug that can be drawn is caught.

A whole run beside other builds took 2,138 s, of which the build took 582. The simulators used 275 CPU-minutes, and not 190.

## Coverage

We tried to demand again ten tables that turn to inserts in the first 200 seeds of `real_nodes`, and five overtaken followers in the first 20 of each mode.
Three builds gave 12, 9 and 8 of the former, and one gave 4 of the latter. So the demands stay spread over 400 and 50 seeds, until the simulator
takes those paths more often.
