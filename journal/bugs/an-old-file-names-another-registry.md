# One outdated file had valid events rejected

**Who found it.** An independent test of deploys, by a model, with the script
`one_old_file_rejects_events_of_a_new_schema`.

**How it showed.** After a move to a new schema registry, one replica was started with an outdated file. Events of a new
schema were `malformed`. Where the former registry had given that id to another schema, a transfer ran with payer and
payee exchanged.

**The cause.** The node took the setting from its own file, and logged that registry's answer for all replicas.

**The fix.** [The ledger records its settings](../ledger-settings.md), and nodes follow that record. While some file
names a registry that the ledger never had, a missing schema makes events wait, and rejects none.

**Its cost.** A node sends no password to a registry that its file does not name, so it may be unable to look schemas
up.

**The test.** `an_outdated_file_changes_nothing_and_its_node_follows_the_ledger`, and
`the_registry_changes_once_all_files_agree_and_never_back`.
