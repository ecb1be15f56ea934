# A resize fired timers twice

A resize gives a shard's timers to another lane. What the old lane had logged beyond the boundary still ran, while the new one ordered the same firings. The event ran once, but
`<stream>.posted` had it a second time, rejected as `timer_withdrawn`. So a consumer saw a payout as both applied and rejected. The simulator excused that after any reconfiguration.

A resize of a ledger with timers now makes a new deal, as a change of the lanes does, so nothing counts that was logged beyond the boundary. The layout records that, and older boundaries replay as they ran.
The simulator's excuse is gone.

Holding the new owners' offers back was the other option. No wait covers a shard that starts late, and an idle ledger has no epochs to count.
