# With Kafka down and the backlog full, requests got 504 after 30 s, and not 429

**How it showed.** With `posted_backlog_events = 4000` on four lanes, and batches of 100 events sent to four nodes in turn, a request waited for 30 s and ended in doubt.

**The cause.** A gateway learnt that a lane was busy only from the reply to a request that it had already sent, and such a request can no longer be refused. The last eighth of the bound was meant for those.
With a small bound, or many gateways, they did not fit, and the lane held them until Kafka was back.

**The fix.** From an eighth of its share on, a lane has each gateway ask before it sends, so the refusal comes in time. A request that was sent all the same now runs, though it passes the bound.

**What it costs.** One more round trip between nodes for each request while over an eighth of the bound waits for Kafka. The bound can be passed by what gateways had under way. A lane still holds requests
once it is a million events over, so that the backlog stays bounded whatever gateways do.

**The test.** `clients_that_take_turns_are_refused_before_the_backlog_passes_its_bound` and `requests_that_were_sent_before_the_backlog_was_full_run_and_the_next_are_refused`.

**The attack.** A reviewer only read the change, and found nothing.
