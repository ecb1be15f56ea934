# An older version of an import hid a Protobuf field

**Who found it.** An independent test of the connectors, by a model. Its script is
`older_import_drops_a_protobuf_field`.

**How it showed.** A discount of 15% was applied as 0%.

**The cause.** The schema referred to two versions of one file, and the first that was met counted. That is right for
Avro.

**The fix.** For Protobuf, the subject's highest version counts.

**What it costs.** At most one more request for each such reference.

**The test.** `the_highest_version_of_a_protobuf_file_counts`, which failed before.
