# Elections come from our own heartbeats

**Problem.** An epoch waits for every lane, so a failed leader must cost about 100 ms, and overload must cause no elections.
openraft has one lease for two purposes: a follower does not vote during it, and a leader takes no appends after it. A short lease
makes a loaded leader refuse appends, and a long one makes failover slow. A first trial with 40 ms stalled for over 3 s under
heavy load, as elections fed on themselves. Its heartbeats are also per lane, and share threads with the records.

**Choice** (`fa0bc12`). The lease is a second long. A follower that misses its leader ends the lease at once, by a handover to
nobody, which is safe because we make no lease reads. One heartbeat between two servers covers all lanes, on a thread of its own.
An election waits for one fsync, the voter's, and not four: no id survives a crash, so none can vote twice.

**Figures** from `tests/log/speed.rs`, between `2719738` and `8de3372`: the time until an epoch's slowest lane is read back. Three servers and the
client shared four cores of a machine that was busy compiling, with logs in tmpfs and no network delay. Each is one run of 3 s, so
they show only that the mechanism works. Times are in ms.

| a batch a lane every 10 ms | p50 | p99 | worst, a leader paused | killed | idle CPU of a server |
| --- | --- | --- | --- | --- | --- |
| 8 lanes of 156 KB | 4 | 14 | 59 | 94 | 3% of a core |
| 64 lanes of 16 KB | 13 | 15 to 69 | 63 | 148 | 8% |

**A thread for heartbeats was not enough.** We offered 64 lanes of 156 KB, several times what those cores could take, for 6 s.

| | campaigns | changes of leader |
| --- | --- | --- |
| as first built | 213, 474 | 16, 30 |
| heartbeats take no lock of the store, a commit counts as a sign of life, and a higher priority | 1, 308, 0, 2, 31 | 1, 57, 0, 1, 4 |
| `8de3372`, without the priority (measured just before it) | 0, 0, 0, 0 | 0, 0, 0, 0 |

The heartbeats had been arriving all along. But a leader said in them that it led only while openraft's lease held, and that
lapsed on the saturated threads. A new leader also had only 50 ms to begin saying so, which made each election breed another.
Now a leader keeps its claim while a majority's heartbeats show the right ids, for up to 10 s, and holds appends back meanwhile.
The overload test had missed this because it slows the disks and not the CPU, and lengthens the timeout so that a busy test
machine cannot fail it. Only the measurement covers it still.

**Wrong guesses.** We raised the heartbeat thread's priority, saw no gain, and removed that. We blamed bursts of silence on Linux
growing the table of open files, but they were the servers exiting at the end of the run. The growth is real, though: 17 to 32 ms
for each doubling on that machine, for the thread that opens the file. So a server grows the table once, at its start.
