# A slow load stopped the sink

**Who found it.** An independent test of the connectors, by a model. Its scripts are
`sink_freezes_after_a_load_outlasts_the_retention` and `sinks_reload_of_a_large_copy_never_ends`.

**How it showed.** After one long load the copy stood still without a word. Another load began again for ever.

**The cause.** The sink waited for a change that retention had deleted during the load. And it pinned its checkpoint
only after it had emptied the tables.

**The fix.** It loads again if its search for the first change comes to the partition's end, and pins the checkpoint
first.

**What it costs.** Nothing.

**The test.** `outlast_the_retention_in_a_load` in the suite `outputs`. Only the script shows the missing pin.
