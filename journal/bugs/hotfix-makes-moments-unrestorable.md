# The moments after a hotfix could not be restored

**Who found it.** An independent test of backups, by a model. The script is `thinning_loses_moments_after_a_hotfix.py`.

**How it showed.** A quarter of an hour after a hotfix, neither build could restore the moments between it and the next checkpoint. If no follower ran during the hotfix, all moments until its return were lost at once.

**The cause.** A replay must start at the checkpoint from which the new build started. Thinning spared the one after it, and the ledger did not keep it for a follower that was away.

**The fix.** Thinning also spares the point before each first one. A replica that starts from another build's checkpoint marks it as a *handover*, which collectors keep and a follower copies first. The mark goes once every backup has that checkpoint, once the archive's time or room is used up, or after 720 checkpoints. (`checkpoints/src/handovers.rs`)

**What it costs.** While a follower is away after a change of build, the ledger's store grows by up to the archive's size again. Beyond those limits the moments are still lost.

**The test.** `a_follower_that_was_away_gets_the_checkpoint_from_which_a_new_build_started`, and `forty_days_of_points_thin_out_and_still_cover_the_stated_time`.
