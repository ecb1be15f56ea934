# A file that was edited for a resize kept the nodes down

**How it showed.** The file was edited as deploy/README.md says, and the machines restarted before `layout apply` had run. Every
node exited in a loop. After an edit that removes a node or a log server, that process did the same, though the ledger still
needed it.

**The cause.** Until a ledger's first proposal, a node refused a file with another layout. And a process had to find its own name
in the file.

**The fix.** A node always follows the layout in the checkpoint store. A process that its file does not list looks for itself in
the store, and starts if the ledger still has it and its recorded folder exists. Configurations now record the folders of nodes
for this.

**What it costs.** A file with a mistaken layout no longer stops a new ledger's nodes; `init` and `doctor` still name it. A ledger
of an earlier release has no folders of nodes on record until its next `layout apply`. A relative folder is recorded as the
command's machine resolved it, so elsewhere an unlisted node may still need the old file.

**The test.** `a_ledger_resumes_with_a_file_that_was_edited_for_a_change_that_is_not_applied_yet`.

**The attack.** An independent review read the fix for variants of the fault and for harm to a healthy ledger, and found none. It ran no new variant.
