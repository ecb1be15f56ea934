# The fixes of starting over had six faults of their own

**Who found them.** An independent test of those fixes, by a model. No release had them, and their scripts are not kept.

| how it showed | the cause | the fix | the test |
| --- | --- | --- | --- |
| A retry ran twice if `settings apply` had lowered the window before the export. | The wait was capped by the current window. | It is capped by the longest that the ledger has had. | `a_window_that_was_lowered_since_a_request_does_not_shorten_the_wait_for_its_retry` |
| `schemas = false`, `copy_headers = []`, `registry = false` and a shorter `tables` were overridden. | They looked like a silent file. | The first three are optional values, and a list of tables counts as it is. | `starting_over_inherits_nothing_that_the_new_file_spells_out` |
| No ledger could start from an export whose registry was gone. | A file cannot say "no schema". | `--accept-changed-topics` inherits no sections, and the error names it. | `a_flag_lets_a_ledger_start_over_without_the_old_topics` |
| A copy of an embedded ledger's store lacked answered events. | The flag that it needs also skipped the update. | It is brought up to date if that is possible. | `a_copy_of_an_embedded_ledgers_store_has_the_events_since_its_last_checkpoint` |
| A repeated `init` failed if it had inherited a topic's name. | It compared the file's names. | It completes the file first. `--fix-topics` covers inherited topics too, which has no test. | `an_init_that_has_inherited_the_name_of_a_topic_can_be_repeated` |
| `wallets.csv.sha256` beside an export stopped the next one. | The export used the loader's broad rule for names. | It refuses only files that hold tables. | `an_export_refuses_a_folder_in_which_it_would_not_load` |

Each test was seen to fail without its fix.

**Their cost.** After a window was lowered, starting over can wait for as long as the lanes keep keys. No event's path changes.

**What was left.** `tables = []` counts as a silent file. A load still refuses a checksum file, and an export `wallets.csv.gz`; both
name the file. Until a cluster's file has the sections that `init` prints, `layout apply` refuses an inherited name, and `verify`
looks for the usual one.
