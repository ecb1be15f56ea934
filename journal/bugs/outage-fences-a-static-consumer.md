# An outage of a minute ended a static consumer for good

**Found by** an independent test of clients, by a model. The script is `outage_fences_a_lone_static_consumer`.

**How it showed.** After an outage of 51 s, a librdkafka consumer with `group.instance.id` stopped as fenced by another consumer. There was no other. Release 0.2.0 did not do this.

**The cause.** librdkafka forgets its member id when its session ends, and then sends a commit that it had put off. Since [static members' ids are recorded](replaced-static-member-undoes-a-commit.md), the empty id counted as that of a replaced process.

**The fix.** A request without a member id gets `UNKNOWN_MEMBER_ID`. The commit is still refused, and the client joins again.

**What it costs.** Nothing.

**The test.** `a_static_member_that_has_forgotten_its_id_is_not_fenced`.
