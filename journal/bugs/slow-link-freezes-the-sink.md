# A backlog on a slow link froze the sink

**Found by** an independent test of the sink, by a model. Script: `slow_link_freezes_the_sink`.

**How it showed.** With 40,000 transfers to copy at 5 Mbit/s, the sink committed nothing for 90 s, though its link was full.

**Cause.** It reads all partitions at once, and gave each whole request 5 s. They timed out together, and began again.

**Fix.** It leaves a node only after 5 s of silence. The script's backlog was then copied in 72 s, in one run.

**Cost.** A node that answers at a trickle is no longer left for another.

**Test.** Only that script.
