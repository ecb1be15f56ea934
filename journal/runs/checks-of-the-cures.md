# Independent tests of the cures for files, clocks and starting over

Three models that had written none of the changes read each for an assumption, and broke it on real processes. They recorded what clients sent and
got back while nodes were killed, and checked that against the promises. The machine's load was between 60 and 300, so no timing was judged.

| tested | events checked | finds |
| --- | --- | --- |
| producers' repeats, groups, leaping offsets and reused ids | 149,593 | An honest retry got `id_reused` if an unread member held half an emoji (fixed), or is not UTF-8 (open). A second restore can land below one that has leapt twice (open). |
| second copies, recorded log servers, dropped voters and starting over | about 143,000 | A successor began with a hole in a topic. A successor could not change its log servers. A pair stalled on another spelling of its store's path. All are fixed. |
| the sink, a registry's denial and the clocks | 16,970 | Timers fired early after a wiped replica, a lone reboot and a hasty `clocks confirm` (fixed), and after all nodes were replaced at once (open). |

Nobody independent has tried the backup's settings and `--keep`, takeovers, `version hotfix`, `--at` after a fast clock, the refusal of unmended
brokers, the limits of a native batch, or foreign records in an outside Kafka.
