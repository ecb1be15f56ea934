# A NULL was published as 0 in Protobuf

**Found by** an independent test, by a model.

**How it showed.** A credit limit of NULL had the bytes of a limit of 0, with no header and no alert.

**The cause.** A null member was passed over unless its field was `required`.

**The fix.** It counts as left out if its field has no presence, so the record has its JSON in a header, and an alert is raised.

**The cost.** It needs the fourth rules.

**Tests.** `a_null_that_protobuf_would_show_as_zero_is_named`.
