# Knowing our own processes

Reasoned, not measured, except where a time is given.

## The problem

`local up` exits and leaves a dozen processes behind. People and scripts then kill, pause and wipe them,
and call it again. It must start exactly what is down, and `local down` must never signal a stranger.

## Options

| option | fails when |
| --- | --- |
| A supervisor that stays behind | it is killed too, or restarts what a fault test wants to stay down |
| Process ids in files | an id is reused, the process is a zombie, its folder is wiped, or we die before writing the file |
| Ids with start times | the last two of those |
| **The command line**, which ends with the absolute path of the process's configuration | the folder is moved while it runs |

With the last, no record can go stale: `cluster.json` is written for others, and never read. A process found alive
is watched until it serves, since one killed a moment earlier still shows. A paused one is resumed, as `local up`
promises to return when everything serves.

Tests want the opposite of detaching. Linux can kill a child with its parent, but "parent" there means the thread
that started it. So a test's servers join the process group of a shell that waits on a pipe from the test, and kills
the group when that closes.

## Times

Two shards of two replicas and three brokers, on a 32-core Xeon (Emerald Rapids) VM, shared with builds
(load average 78), at commit 12f2cd7:

| `local up` | seconds |
| --- | --- |
| the first start, with the jars cached | 12 |
| nothing is down | 1.3 |
| a controller, a broker and a node wiped | 7 |
| every process killed | 10 |
