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

**The second fix.** The node that restarted first still asked the other registry for some seconds. A node whose file
names another registry than the ledger's now reads the record again before it takes a schema. So its new schemas also
wait for an absent checkpoint store. The script's event now waits for `settings apply`, which the script reports as a
failed set-up. The test is `no_schema_is_taken_from_a_registry_that_the_ledger_has_just_left`, which was not run
without the fix.
