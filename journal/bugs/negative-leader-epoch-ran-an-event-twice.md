# An event ran again after the sign of its batch's leader epoch had flipped

**How it showed.** The first batch of a new leader had the top bit of its epoch set, and was the last that a node read. Once the broker served a healthy copy, its event got a second result.

**The cause.** The reader took any negative epoch for that of an old message format, and read the batch under the epoch before it. Such a batch is no landmark, so the healthy one looked like a new record after a lost tail.

**The fix.** An epoch below -1 is damage, and holds the partition like any other.

**What it costs.** Such a batch used to run. It now waits for a healthy copy, or for `skip-input`.

**The test.** `damage_that_no_checksum_covers_hides_no_good_record`, which failed without the fix.
