# A burst of events with many keys took a node past its memory

**How it showed.** An independent test of storage posted 16,000 events that each deleted 999 rows to an embedded ledger of 512 MiB. It took 702.

**Cause.** An owner marked every epoch whose keys had come, and kept the marks for ten epochs. One epoch can have 800,000 keys,
whose marks take about 70 MiB.

**Fix.** The next epoch waits while the unsettled ones fill their room. Beyond its room, a settled one is reduced to its written keys, which may be spilled.

**Cost.** See [the design](../the-receivers-room.md).

**Test.** `a_window_of_epochs_with_as_many_keys_as_can_be_declared_fits_on_one_node`, in `crates/config/tests/memory`.
