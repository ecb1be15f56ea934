# An older version of an import hid a Protobuf field

**Who found it.** An independent test of the connectors, by a model. Its script is
`older_import_drops_a_protobuf_field`.

**How it showed.** A discount of 15% was applied as 0%.

**The cause.** The schema referred to two versions of one file, and the first that was met counted. That is right for
Avro.

**The fix.** For Protobuf, all versions are fetched and their fields united. Where they differ, the schema's own
reference counts. A first fix took the highest version, and an independent test of it found that this hid a field which
that had removed (`newer_import_drops_a_protobuf_field`).

**What it costs.** One more request for each such reference, which counts toward the limit of 64.

**The test.** `no_version_of_a_protobuf_file_hides_a_field_of_another`, which failed before.

A second test found that the schema's own version could cut an integer which another had widened (`united_imports`). The
wider type now counts: `an_integer_has_the_width_of_the_widest_version`.
