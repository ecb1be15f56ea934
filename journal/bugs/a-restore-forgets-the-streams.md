# A restore forgot the streams' settings

**Who found it.** An independent test of restores, by a model, with the script `restore_forgets_the_streams_settings`.

**How it showed.** After a planned move into an empty folder, Avro events were acknowledged and rejected for good as
`malformed`. Renamed topics, copied headers, dead letters and change feeds were gone too.

**The cause.** `Restore::layout` took the routes and outputs from the new file alone.

**The fix.** [One function](../deriving-layouts.md) derives every layout. For a restore it first fills in what the file
leaves out. An embedded ledger also writes that into its file, so that a later `layout apply` keeps it. A restore that
would have no schema registry to decode by is refused.

**Its cost.** A restore can no longer turn a feed or `registry` off by leaving it out. That takes a `layout apply`
afterwards.

**The test.** `a_restore_into_an_empty_folder_keeps_the_topics_headers_dead_letters_and_feeds`.
