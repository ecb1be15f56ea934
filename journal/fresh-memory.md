# Touching memory ahead of need

Measured on separate 4-core AMD EPYC VMs: 8 shards × 2, 11 or 12 brokers, the standard load. Single, unverified runs.

**The problem.** At 800,000 events/s the ledger fell behind while its machines were 62% idle. We had blamed such
stalls on the VMs' hosts. A real-time thread on each core of the nodes' machines showed otherwise: in 20 s at
700,000/s, hardly one woke 10 ms late. A profile then put 12% of a node's busy time in the kernel's zeroing of huge
pages, on the very threads that an epoch waits for. On these VMs fresh memory costs 2 s a gigabyte, or 4 ms a page.

There were two sources. The read cache grows with the tables, and takes whatever is free. And the allocator's purge
delay of 30 s is one timer for all free memory, as we understand it, so what was freed a moment ago goes back too.

| option | verdict |
| --- | --- |
| Small pages | Each stall is shorter, but the total is no less, and the large tables miss the TLB. Reasoned. |
| Touch all of `memory_mib` at the start | A small node would hold half its machine. Reasoned. |
| **Never purge by time, and keep up to 256 MiB touched ahead** | 82305b4. |

A thread borrows the allocator's next few free chunks ten times a second, touches those that it has not seen before,
and gives them back. That needs no `unsafe` and no knowledge of the allocator's state.

| 800,000/s | p50 / p99 ms | |
| --- | --- | --- |
| before, under `perf` on one node | 315 / 684 | and falling behind |
| after | 94 / 377 | its load generator stalled for 230 ms |
| after, with S3 off the generators' machines | 103 / 212 | |

In a profile afterwards, at a lower rate, the zeroing was 1.5% of the machine on that thread, 0.7% on the one that
stores checkpoints, and 0.3% on the engine's and the jobs'.

**The cost** is that a process no longer shrinks after a peak, unless it nears [its bound](memory-bound.md).

**What is left.** The hosts do matter for Kafka. Brokers lost up to 1.2 of their 4 cores to them, at other times none,
and their page cache is all fresh memory.
