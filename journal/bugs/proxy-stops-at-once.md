# An orderly stop of the proxy ran events twice

**Who found it.** An independent test of clients, by a model.

**How it showed.** librdkafka with default settings sent its unanswered batches again after each SIGTERM to the proxy, and both copies ran.

**The cause.** The process ended at the signal. It also closed sockets with unread bytes whenever a node hung up, and such a reset can
destroy responses that were already sent.

**The fix.** It stops reading, passes on the verdicts that are owed, and parts as a node does. After the fix, 0 of 15,509 events ran twice in
four restarts.

**Its cost.** A stop takes up to 1 s, or up to 10 s while the ledger is stalled and a batch has no sequence.

**The test.** `a_proxy_that_stops_answers_the_batches_that_it_has_passed_on_and_takes_no_more`.
