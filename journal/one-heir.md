# One ledger takes over, whatever is out of reach

## The problem

A takeover was recorded in its own backup, and looked for one in the others. That failed open. An independent test of `b4edeaf4`
listed three ways to two ledgers: the other backup was out of reach, no follower of that release had listed it, or it had the same
URL on another server, so that both shared one report. [An earlier entry](bugs/two-backups-two-heirs.md) called the first impossible.
It is impossible only to *allow* the right takeover unaided. Refusing until an operator vouches for it is always possible.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| Refuse whenever a listed backup cannot be read | A backup whose follower stopped before the second one began lists nothing, nor does one of an earlier release. |
| Ask for the operator's word at every takeover | Most ledgers have one backup. A flag that every runbook contains protects nobody. |
| Record the heir in the old ledger's store | That store is what the disaster has taken. |
| **One backup is the first, and only it needs no word** | Chosen. |

## The choice

The ledger's store names its first backup's token by a conditional write, and the follower notes the outcome in the backup before
its first checkpoint. A backup that has no such note is not the first, so a lost file or an earlier release leads to a refusal.
The first backup needs the word too if it lists another that it cannot read. Otherwise a takeover from the second, with the word,
could be followed by one from the first without it. Reports are named by token.

The word is a flag of `backup fence`, and is stored in the backup. A flag of the restore would have had to be spelled in three
commands, and repeated at each start of `serve`. The word never overrides a takeover that can be seen.

**The cost.** A ledger whose backup was once moved to a new location needs the flag for ever. The old location may still exist,
and the ledger cannot know.

## An older copy under a running follower

The proposal was to ask at each renewal whether the backup ends before its own report. Reading the follower showed that this would
not hold: within a second it writes its reach into the copy, which then looks current, also to the next follower.

So each renewal writes a numbered stub into the backup, and the ledger keeps the number. The next one writes the following stub, and
then must find the ledger's. A follower never writes that one again, so no copy that lacks it comes to pass. It costs a write, a listing
and a deletion a second, and only with a lease. (`backup/src/renewals.rs`)

The first version stopped only the renewals. Its test then found that the *original* was refused once it was mounted again, since the follower
had reported epochs that only the copy held. So a follower looks for the stub before each report too, and waits while it is missing. Without a
lease there are no stubs, and a copy that is mounted under a running follower gets a hole, which `backup verify` names.

## What cannot be done

**Without a lease, a region that is cut off answers on.** Take two runs in which the old region's links fail at the same instant. In one,
an operator then fails over, and in the other nobody does. The old nodes get the same input in both, so they act alike. They must stop in
the first. To stop in the second too is to need word from the other region within a bound, which is a lease. So the lease stays a choice,
and `backup fence` refuses a ledger that has neither a lease nor an end until the operator confirms that it is stopped.

**A copy of a backup's last state passes for the backup.** Stop the follower, copy every file, and mount the copy at the same address.
Each request then gets the bytes that the original would give, and the follower must renew from the original. A file's inode or date
would differ, but so they do after a restored volume or a bucket's migration, and the store's interface shows no inode. Likewise a takeover
from a copy reads the same bytes as one from a backup that was merely moved.

**The word can be false,** or be given for a backup that the first never heard of. And a ledger's store that is put back from before its
first backup names another as the first. It has the bytes of a ledger that never had one.

## The tests

`a_takeover_from_a_backup_that_is_out_of_reach_prevents_a_second`, which was an expected failure, `two_backups_at_one_url_are_told_apart`,
`a_backup_that_knows_of_no_other_as_those_of_earlier_releases_takes_the_operators_word` and
`an_older_copy_that_is_mounted_under_a_running_follower_renews_no_lease`.
