# `POST /v1/checkpoints` got no answer while the disk was full

**How it showed.** An embedded ledger's disk was filled, and the request was still open after 45 s. Only the node's log said why.

**The cause.** The request waited five minutes for any checkpoint, and knew nothing of the upload that kept failing.

**The fix.** After 10 s, a request whose node's upload fails gets 503 with that error. The node goes on trying.

**What it costs.** A caller must repeat the request to wait out a longer outage of the checkpoint store. The commands already did.

**The test.** `a_request_for_a_checkpoint_is_told_why_the_disk_takes_none` in the suite `embedded`.

**The attack.** The test fails without the fix. While the store refused parts for 25 s, a bare request got its 503, and `snapshot export` waited and ended with 0. The other commands ask through the same function, which repeats after a 503 for two minutes, as before.
