# A slow link froze the sink

**Who found it.** An independent test of the connectors, by a model.

**How it showed.** With a backlog of 40,000 transfers and a link of 5 Mbit/s, the sink committed nothing in 90 s, though the
link carried 55 MiB (`slow_link_freezes_the_sink`).

**The cause.** The sink reads all partitions at once, and gave each request 5 s in all. The pages shared the link, so they
timed out together, and began again at the same size.

**The fix.** The 5 s now limit a node's silence, before the answer and within it.

**What it costs.** The sink stays with a node that answers slowly but steadily, even if another would be faster.

**The test.** `the_sink_hears_a_slow_answer_out`, which failed without the fix. With it, the script copied everything in 72 s.
