# A return to a former registry by restarts decoded events wrongly

**Who found it.** An independent test of the fixes, by a model, with the script
`return_to_a_registry_swaps_payer_and_payee`.

**How it showed.** All nodes were restarted with a second registry, and later with the first again. The ledger stayed on
the second, where the id meant another schema. No release had this bug.

**The cause.** The record took a former registry for an outdated file, and trusted every schema that its own registry
had.

**The fix.** Once all files have gone back, nodes ask no registry until a file names the ledger's again, or `settings
apply` decides.

**Its cost.** In a ledger of one node, such a file makes events of new schemas wait.

**The test.** `the_registry_changes_once_all_files_agree_and_never_back`.

**What is left.** `return_to_a_registry_swaps_payer_and_payee` still shows its bug. For some seconds after the restarts, a node asks the other registry. Release 0.2.0 did not have this bug, but the one that the record cures needs only one outdated file, and lasts.
