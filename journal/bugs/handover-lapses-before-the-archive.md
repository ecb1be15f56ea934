# A hotfix's checkpoint lapsed before the archive did

**Who found it.** An independent test of the fixes to backups, by a model. Its script is `handover_lapses_before_the_archive`.

**How it showed.** A follower was away during a hotfix and for 730 checkpoints. No build could then restore the moments after the hotfix, though the archive had their log.

**The cause.** Keeping a checkpoint meant keeping all later ones, so collectors let it go after 720.

**The fix.** After 720 checkpoints a collector writes that checkpoint's manifest and indexes into its mark, and collectors spare only the files that those name. Raising the limit would have made every listing of parts grow for 12 hours. (`checkpoints/src/handovers.rs`)

**What it costs.** One more read for each collection while such a mark exists.

**What is left.** Segments of native topics are not spared. If their retention is shorter than the follower's absence, it finds them gone, and warns.

**The test.** `only_the_files_of_an_old_handover_stay_and_only_until_it_is_released`.
