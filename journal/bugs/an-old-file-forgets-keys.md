# One outdated file made retries run again

**Who found it.** An independent test of deploys, by a model, with the script `one_old_file_forgets_keys_early`.

**How it showed.** The window was an hour, and one replica was started with an outdated file that had 2 s. Copies that
were sent to the other node ran again.

**The cause.** The node took the setting from its own file, and wrote it into the batches of the lanes that it led.

**The fix.** [The ledger records its settings](../ledger-settings.md), and nodes follow that record. A replica takes the
window when it starts, and starts again if that changes.

**Its cost.** Changing the window delays events by one replay. A node whose file lengthens it waits 8 s for its peers to
notice.

**The test.** `an_outdated_file_changes_nothing_and_its_node_follows_the_ledger`, and
`a_node_with_an_outdated_file_keeps_the_ledgers_window`.
