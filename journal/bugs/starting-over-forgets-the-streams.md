# Starting over forgot the streams, schemas and feeds

**Who found it.** A review of starting over, by a model. It has no script.

**How it showed.** After `serve --from` a final export into an empty folder, the change feed was gone. So were renamed topics, dead
letters, and `registry = true`, without which valid events are rejected.

**The cause.** An export held the ledger's settings, but nothing of its layout.

**The fix.** The export of a ledger that has ended or is given up holds its `[streams]`, `[change_feed]` and `[schemas]`, by name,
since the successor's application may have other tables. The successor fills in what its file leaves out,
[as a restore does](a-restore-forgets-the-streams.md). It refuses to take a schema's id to another registry.

**Its cost.** `snapshot.json` has a new member. Older exports load, but have nothing to inherit. Leaving a feed out no longer turns
it off, and an inherited schema needs its registry while the ledger is created. No event's path changes.

**The test.** `starting_over_in_an_empty_folder_keeps_the_streams_and_the_change_feeds` and
`a_cluster_that_starts_over_keeps_the_streams_and_the_change_feeds_that_its_file_lacks`. Both were seen to fail without the fix.
