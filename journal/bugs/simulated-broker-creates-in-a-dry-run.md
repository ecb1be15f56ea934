# A simulated broker created topics in a dry run

**How it showed.** `simulate-cluster 20` stalled with one reconfiguration owed, while two nodes were cut off. Those nodes were suspected, and so were the new second copies
of documents. Both guesses were wrong: nothing had been proposed. The trace showed the operator reading `created/stream-1.results.json` twice a second, which nobody had written.

**The cause.** The ledger tries a topic with `validate_only`, notes in the checkpoint store that it will create it, and then creates it. The simulated broker ignored
`validate_only`, so the topic existed before its note, and an outage of the store fell between the two. That broker also denies the group in which topics are claimed.
So each later try found a results topic that it could neither claim nor show to be its own, and rightly refused it. Kafka creates nothing in a dry run, so no ledger is affected.

**The fix.** The simulated broker creates nothing in a dry run. Setting `allow_unclaimed_topics` in the simulator would also have ended the stall, but would have left the notes untested.

**What it costs.** Nothing.

**The test.** Every run now fails as soon as a broker has a topic that the ledger has not noted, except one for posted events. Without the fix, each of the four seeds tried
failed so within 0.1 simulated seconds. The stall itself needed an outage at one moment, and showed in one seed of 200.
