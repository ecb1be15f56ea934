# A renamed stream ran its whole source again

**Found by** an independent test of the operator's tools.

**How it showed.** The tables were copied into a ledger whose SQL had renamed a stream, and kept its topic. `--start export` applied all 100 payments a second time.

**The cause.** An export's positions were looked up by the stream's name. A stream without any counted as new.

**The fix.** They are looked up by the topic's id, then by the stream's name, and then by the topic's name, which leads to the refusal of a recreated topic.

**What it costs.** Nothing.

**Test.** `a_stream_that_has_another_name_than_in_the_export_goes_on_in_its_topic`.
