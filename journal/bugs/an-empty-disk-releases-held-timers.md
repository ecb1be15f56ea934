# An empty disk releases held timers (open)

**Who found it.** An independent test of the fixes, by a model.

**How it showed.** A ledger was restored onto clocks that were two days ahead, and held its timers. It took a checkpoint,
and both replicas stopped. One returned with an empty folder, and fired a timer a day early. Its sibling then gave up its own hold.

**The cause.** Only the nodes' `boot-time` notes record the hold. A node without one goes by its checkpoint's date, which
the fast clocks had set.

**The fix.** None has been tried. The hold could be kept in the checkpoint store, or a checkpoint could carry the date up to
which timers may fire.

**The test.** The expected failure `empty_disk_releases_held_timers`.
