# A full consumer group turned its own members away

**Who found it.** An independent reading of the Kafka port, by a model.

**How it showed.** In a test against a ledger in memory, one consumer too many got every member `GROUP_MAX_SIZE_REACHED`.
So did a commit that found no room during a rebalance.

**The cause.** When the ledger refused a write, the coordinator gave that error to all who waited.

**The fix.** It goes only to the newcomers that the write would have added. Without any, the commits in the write are
refused, or else the members with new ids. The others get `NOT_COORDINATOR`, and ask again.

**What it costs.** Nothing. The members still rebalance once for each newcomer that is refused.

**The test.** `a_full_group_turns_away_only_its_newcomer`, `a_commit_that_finds_no_room_turns_no_member_away` and
`a_static_member_that_restarts_keeps_its_place_in_a_full_group`. All failed without the fix.
