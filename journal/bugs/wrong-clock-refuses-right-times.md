# After one clock had been ahead, every request with the right time was refused as expired

**How it showed.** An embedded ledger's clock was 70 s ahead for 30 s, and was put right. When those times really came, it refused every new request. So did all nodes of a cluster, after a node and a log server
had shared a wrong clock while another log server was down.

**The cause.** A lane that forgets a key refuses that key's time for good, to everybody, so a time that lies ahead must not get in. But one clock cannot be outvoted, and two machines that disagree are a tie, which a node broke in favour of its own.

**The fix.** A lane keeps a *trace* of the requests with the latest times: the time and 20 bits of the key, for 16,384 requests in the whole ledger. Times that lie ahead are the latest, so this needs no clock.
A request with a forgotten time runs only if the lane has traced every request with that time, and none has its key. Seals leave traces too. Checkpoints and changes of lanes carry them, and the times of dropped traces stay refused.
So no clock decides whether a request runs twice. A node that breaks a tie now answers 503, and not 400 or `expired`, to a time that only the other log server would let in.

| not chosen | why |
| --- | --- |
| One vote for each machine, and 503 in a tie | One wrong clock would stop every client while a log server is down. |
| Go by the earlier of two clocks | The same, if the wrong one is behind. |
| Keep a key until its time has passed | A lone clock says that it has passed, for as long as that clock is wrong. And a key that is a year ahead would keep a year of results in the checkpoint store. |

**What is left.** If more requests than that got in, the earliest of their times are still refused when they come. Adding lanes meanwhile lowers that number, as each inherits its predecessors' traces and keeps its share. No bounded memory can cure this. To a ledger with one clock, a clock that is ahead looks like one that is right,
and a copy can be told from a new request of the same time only by its key. It would have to keep every key for ever. `many_wrong_times_refuse_right_ones` shows it.
Noticing that the clock has stepped back does not help either. A right clock that is set back by mistake looks the same, and letting those times in again would then run a late copy twice. The refusal is safe, and a key without a time is served throughout.

**What it costs.** Up to 350 kB in each checkpoint's manifest, and as much over its parts, once clients have sent that many times. A batch with timed requests copies its lane's traces, which is at most 140 kB. Neither was timed.
A batch with posted events ends in one more number, which says how many traces to keep. Older batches lack it and leave none, so their replay reaches the same state as before. All nodes must be upgraded together.

**The test.** `times_that_a_wrong_clock_let_in_are_not_refused_when_they_really_come` in the simulation, whose other runs now keep 0, 1, 8 or all traces, and check that nothing runs twice. `crates/protocol/tests/dealing.rs` has the rules
for dropped, inherited and older traces. `a_node_that_sides_with_one_of_two_clocks_sends_the_others_clients_elsewhere` runs real processes.

**The attack.** An embedded ledger ran 20 keyed requests on 61cd04c and 20 after the upgrade, and sealed 20 more. Once all were forgotten, its clock was set back to each group's time. Every copy was refused as expired.
New keys ran with the times of the last two groups, and not with the older build's, which have no traces. Dropped and inherited traces, `refuse_times` and mixed settings were only read: none can end a refusal.
