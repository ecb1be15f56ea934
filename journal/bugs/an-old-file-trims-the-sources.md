# One outdated file trimmed an outside Kafka's sources

**Who found it.** An independent test of retention, by a model, with the script `one_old_file_trims_the_sources`.

**How it showed.** Sources were kept for a year, and one replica was started with an outdated file that had 5 s. All 100
records were deleted within 15 s.

**The cause.** The node took the setting from its own file, and each replica of shard 0 trims alone.

**The fix.** [The ledger records its settings](../ledger-settings.md), and nodes follow that record. The trimmer reads
the time from the store in each turn.

**Its cost.** A shorter time takes `settings apply --accept-data-loss`.

**The test.** `an_outdated_file_changes_nothing_and_its_node_follows_the_ledger`. The trimmer is no longer given the
file.
