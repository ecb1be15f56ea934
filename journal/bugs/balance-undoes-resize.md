# A timer with an old file undid a resize

**How it showed.** `layout apply --balance` ran on a timer, as the docs allow, with the file from before a resize. The added nodes
were removed, and exited.

**The cause.** `--balance` also applies the file's layout, and nothing told an old file from a new wish.

**The fix.** With `--balance`, a file is refused if it describes an earlier configuration and not the running one. Refusing every
change of layout would have broken resizing and balancing in one command.

**What it costs.** Going back to an earlier layout takes a `layout apply` without `--balance`, and `chaos` now leaves the flag out
in that case. A change of layout reads every earlier proposal.

**The test.** `balancing_with_an_old_file_does_not_undo_a_resize`.

**The attack.** An independent review tried old files across changes of lanes, of version and of the deal, by reading, and found no way past. An operator who does want an earlier layout is refused too, since no command can tell that file from a stale one, and the message gives the way on.
