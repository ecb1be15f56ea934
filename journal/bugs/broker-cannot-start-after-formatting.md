# A power cut just after formatting left a broker unable to start

**How it showed.** Once, in a trial with real power cuts, a broker never started again after a cut that came just after its folder was formatted.

**The cause.** We took a folder with `meta.properties` for formatted, and never synced what Kafka's tool had written. If `bootstrap.checkpoint` or that file is then empty, Kafka stops at every start.
That this is what the cut left was reasoned. Emptying either file by hand does keep a broker from starting.

**The fix.** The launcher syncs the folder's files before it starts the server. A folder that holds no log at all has nothing to lose, so it is formatted anew, whatever else is in it.

**What it costs.** A few fsyncs at a server's first start.

**The test.** `a_broker_starts_though_a_power_cut_tore_the_files_that_formatting_wrote` in `tools/local/tests/servers.rs`.

**The attack.** It was only read. Formatting anew deletes two of Kafka's own files and no log, so it cannot destroy records.
