# An export joined other tables in its folder, and then did not load

**Who found it.** A review of starting over, by a model. It has no script.

**How it showed.** An export into a folder with `wallets.tsv` succeeded. `--from` then refused the folder, as it had that table twice.

**The cause.** The export looked only for the names that it writes itself, and a load looks for many more.

**The fix.** An export now refuses any file that holds a table, by its ending or its content. Subfolders no longer keep an export from loading, if it counts the
rows of every table.

**Its cost.** An export refuses a folder that has a file such as `report.csv`. It reads the start of each file there.

**The test.** `an_export_refuses_a_folder_in_which_it_would_not_load`. It was seen to fail without the fix.
