# `layout apply` took a schema's id from a former registry

**Who found it.** An independent test of the fixes, by a model, with the script
`old_file_registers_in_the_former_registry`.

**How it showed.** Results carried an id that meant another schema in the ledger's registry.

**The cause.** Commands ask the registry in their own file.

**The fix.** A reconfiguration that gives a topic a new schema is refused unless the file names the ledger's registry.

**Its cost.** None.

**The test.** `a_file_that_names_another_registry_gives_no_topic_a_schema`.
