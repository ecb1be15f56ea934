# Isolating the tests

**Problem.** About 2,200 tests each run once, and no full check that was run by hand at 8be6bd15 was green. The failures were in set-up: two tests took one
port, a killed process still held its own, a paused one still answered, and tests starved each other. Mending them singly had not ended that.

| change | what it ends |
| --- | --- |
| Each test has network, process, mount and IPC namespaces of its own. | Collisions of ports and addresses, and processes that outlive their test. |
| Each has its own cores, as many as its weight. The usual weight is two, so that threads can still race. | One test's burst starving another. Nodes and Java also size their threads by what they see. |
| Compilers and simulators run under `SCHED_IDLE`. | Keeping them off the tests' cores would have left them none, as the tests reserve all. |
| Each job has a deadline. | A hang that took the whole check with it. |
| One rig waits until a pause or a kill has taken effect. | Races between a signal and the test's next step. |
| A demand on a rare path runs up to four times its seeds. | A failure by chance whenever a change drew the seeds anew. |

A user without root gets the namespaces inside a user namespace, and then gives up its capabilities. Where the kernel forbids that, the check says so and runs without.

## What went wrong

- Java names a file in `/tmp/hsperfdata_USER` after its process id, which is the same in many namespaces. Each job mounts its own folder there.
- Some jobs install packages. Go's modules and TPC-C's tools are now fetched before the tests. The scripts under `checks/` install first and then enter a network of their
  own, but for `operations` and `release`, which install as they go.
- A first trial shared the machine with five builds and three independent tests, and got 9 of 32 cores. Pinning cannot protect a test from work outside the check,
  and the load average reached 700. That trial was stopped.

## Loosened checks

- The four planted bugs that nothing caught have catchers. Two are tests of one replica against made-up peers. One switch now covers both conditions that guard an added index,
  and one test no longer hangs when it fails.
- The test of a killed restore had stopped demanding a refusal once the identity's copy exists. It now starts a copy of each such folder, which must hold the whole ledger.

**Not done.** The rigs' `start` still returns at readiness, and not after an answered event, since no event is harmless in every application. Most sleeps remain.
So do the loosened checks of slow clocks and simulated clients, and the accepted repeats in the order log's tests.
