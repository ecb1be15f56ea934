# Restoring every moment

## The problem

A backup promises every moment within `--keep`, and three kinds were excepted. A new user's trial added that `backup verify` called
a backup whole whose earlier moments needed an executable that nobody had been told to keep.

## After a hotfix

The ledger keeps the checkpoint from which another build starts. After 720 later ones it [kept only its files](bugs/handover-lapses-before-the-archive.md),
and the topics' retention could delete its records. The cap is gone, with the inventory that it needed. The archive's time and size bound
what is kept, so listings grow for up to 12 hours while a follower is away after a change of build. That was not timed.

## After accepted changes

The epochs since a checkpoint run again, and get new receipts. The backup had copied the old ones, so no replay got past them.

| option | why not |
| --- | --- |
| Copy a checkpoint at the boundary | The boundary is the last epoch that ran again, and a checkpoint needs a new batch. Epochs that were in flight lie between. |
| Skip the old receipts in a replay | Nothing would check those epochs, so the wrong executable would restore wrong rows in silence. |
| Begin a new stretch at the checkpoint | The new receipts can lie thousands of epochs behind their batches, beyond what a follower holds. |
| **Store the new receipts beside the chunks** | Chosen. The checkpoint before them is kept as after a hotfix. (`backup/src/reruns.rs`) |

**What cannot be done.** If the code is not deterministic, no replay gives its results again, by definition. The backup then has
only its checkpoints, and the receipts make a restore of any other moment a refusal.

## Before an added index

A chunk says where the log goes on, and that depends on whether the index can be built. So the follower held the last epoch back, with
those that shared its chunk, for as long as the build took. Their answers had been given. It now writes them at once, with a cursor that
says that the next configuration is open. A restore of that epoch takes the path of an index that was refused, so it builds none and keeps
the old version. Once the backup has that epoch's checkpoint, a restore starts there, in the new version.

## The tests

`a_handover_stays_however_many_checkpoints_follow_and_only_until_it_is_released`, `the_moments_after_accepted_changes_are_restored_and_checked`,
`the_moment_before_an_index_is_restored_while_it_is_built` and `a_restore_by_other_logic_names_the_build_that_it_needs_and_halts_nothing`.
