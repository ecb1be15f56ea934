# The hub, as it was built

[hub-design](hub-design.md) has the rules. This entry says where the code departs from them, what was measured, and what is
missing. The code is in `crates/engine/src/hub`. A layout chooses it with `scheduler = "hub"` under `[tuning]`, or with
`serve --tune 'scheduler="hub"'`. The planner is still the default, as the two have yet to be timed on every load.

## The problem

Every size of ledger stopped near 1,600,000 events/s. The engine's thread waited for each step of the owners, a batch was
declared on one thread, and only two epochs could be lent at once.

## Choices

| question | choice | why, and what lost |
| --- | --- | --- |
| What is a payload? | One for each step and pair of a lane, shard or hub. It has a *piece* for each chunk and range. | A payload for each chunk and range would be about 770 an epoch in one process, each through the exchange's maps. Every receiver needs all pieces anyway. Within a shard the pieces are handed over as they are, and only hashed if there is a sibling to compare with. |
| How does a turn pass? | A run that is early is left at a turnstile, and the thread that ends the turn before goes on with it. | Threads that block for their turn need a pool of their own, pay a wake-up in the serial step, and cannot be simulated. Going through the engine's thread pays two. |
| How does the hub name a row? | By its *cell*: the key's number in its range and epoch. A later epoch refers to that epoch and cell. | The hub then hashes no key, and keeps nothing but its last few frames. |
| What if rows are too large? | The owner withholds them, and the hub asks by key once the epoch before has settled. | The same round serves scopes, later slices, undeclared events, and rows of an epoch that ran in slices. So there is one slow path. |
| Where are marks? | Each epoch has a small table for a moment, and the earlier epochs' hashes are read past it. | See below. |
| How many threads does a light load wake? | A job takes ranges until they have 2,048 rows to work on. Under 512, the engine's thread does it. | No payload depends on that. |
