# A later version refused an earlier one's export

**Found by** an independent test of upgrades, by a model. Script: `later_version_refuses_an_earlier_export`.

**How it showed.** A build of version 2 without version 1 said that an added column was missing.

**Cause.** Fewer columns were accepted only from a version that the binary held.

**Fix.** An export may lack the last columns of its table, if those have defaults.

**Cost.** None.

**Test.** `a_version_loads_the_export_of_one_that_its_binary_has_dropped` in
`crates/tables/tests/tables/own_exports.rs`.
