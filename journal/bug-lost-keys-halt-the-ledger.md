# A node that started without lost keys could halt the ledger

**How it showed.** In a test of the engine. It came with [letting a node start without lost keys](bug-lost-keys-keep-nodes-down.md). If a sibling that had them ordered the rest of a half-ordered request,
the two could make different checkpoints.

**The cause.** A later piece joined the cohort of its request's first piece, which a node without that key had to guess. The guess was wrong for an older request that a retry took up again, and for a key that was forgotten
while the piece was on its way. After a change of lanes it could even be a cohort of other slots, from which a restore would drop the piece.

**The fix.** No replica goes by the key any more. A later piece joins the cohort that ends last, of those that may hold its key. That follows from the lane's state, which all replicas have. It is nearly always the key's own,
and it is never forgotten before that, so a restore that finds a key finds all its pieces. A piece that outlives its key is ignored, and dropped if the key is used again.

Taking the keys from a sibling was rejected, and so was waiting until it has put them back. A node cannot tell a paused sibling from a dead one, so it must start at some point, and the sibling can still return.
Undoing the earlier fix would keep a shard down for good.

**What it costs.** The record of such a piece may be kept for up to a window longer. So may the `Idempotency-Time` of a retry that changed it, which is refused as expired only from then on.
No format changes, but replicas must agree on the rule. Batches of `61cd04c` are told by their lack of traces, and keep the old one. A build between that commit and this fix must not run beside a later one,
and should be stopped cleanly, or the two may halt on a request that spans two cohorts. If a future build shortens the grace period, the key's own cohort wins where it lasts longer, and a node without the key would differ there.

**The test.** Those in the engine's `request_keys/tests.rs`. Three failed before, among them `they_agree_on_an_older_request_that_is_taken_up_again`, which was an expected failure.
The simulation, whose replicas differ in their windows and grace periods, checks that no line runs twice. It loses no keys, and two real replicas of which one lacks them were not tried.
