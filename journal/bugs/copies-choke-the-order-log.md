# The order log drowned in copies of its own batches

**How it showed.** A backlog of a million events met a link of 30 Mbit/s to the log servers, which could carry it in under 30 s. After 90 s, a sixth
of the events had a result, and the servers had been sent 341 MB. Nothing had failed.

**The cause.** Three timers took a slow log for a broken one, and each answered with more load. The sequencer appended every batch under way again each
400 ms, into a queue that kept the earlier copies. Its sibling stepped in at least every 800 ms, and cut rivals to all those batches. And a
record that had waited 5 s behind others closed its connection, so that all of them were sent again.

**The fix.** The client queues no record while an equal one waits. The sequencer's wait doubles with each repeat, up to 6.4 s, and only a batch that needed no
repeat resets it. A sibling counts its wait from the lane's last batch, allows twice the time that batches have lately taken, and does not blame the
leading replica for events while that waits for the log. A record's timeout runs from its connection's last answer, and doubles up to 40 s.
Dropping copies and backing off cured a ledger with one replica only: with two, the servers were still sent 340 MB. A choked link also causes
elections, after each of which all that was in flight is sent again, so the client now halves its window each time. On a very busy machine the backlog then took 25 s and 90 MB
with one replica, and 72 s and 271 MB with two, in one run each.

**What it costs.** Just after the log has been slow, a sibling may take up to 6.4 s to replace a leading replica that is cut off from it, where it took 0.8 s. A
dead or paused replica is replaced as quickly as before. This is reasoned, not measured.

**The test.** `a_record_that_is_appended_again_while_it_waits_is_queued_only_once`, `a_client_whose_appends_take_longer_than_its_timeout_still_gets_on`,
`a_batch_that_is_slow_to_show_in_the_log_is_appended_again_ever_more_rarely` and `a_replica_soon_stops_cutting_rivals_to_the_batches_of_a_sibling_whose_log_is_slow`.

**The attack.** An independent review read the fix for variants of the fault and for harm to a healthy ledger, and found none. It ran no new variant.
