# Activating a version with an old file turned schemas off

**Who found it.** An independent test of deploys, by a model, with the script
`activation_with_an_old_file_drops_schemas`.

**How it showed.** Avro results became plain JSON, and the command said only that the version changed.

**The cause.** `settle_schemas` replaced all of the layout's schemas by the file's. `zones apply`, `local resize` and
`--change-feed` also applied the whole file.

**The fix.** [One function](../deriving-layouts.md) derives every layout. A version takes only its new topics from the
file. It is refused if the file names another schema for an existing topic. The other commands take only the nodes, or
only the feed.

**Its cost.** A new schema for an existing topic takes a `layout apply` of its own.

**The test.** `a_file_that_mentions_no_topic_takes_nothing_away_unless_it_is_applied_whole` and
`a_version_does_not_change_the_schema_of_an_existing_topic`.
