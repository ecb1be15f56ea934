# Three rare kinds of event that 0.2.0 applied were `malformed`

**Found by** an independent test of clients, by a model. Its script, `schemas_of_0_2_0_are_now_malformed`, shows the first two.

| event | cause | what came of it |
| --- | --- | --- |
| Its Avro schema has two references with one name and different subjects. | [An earlier fix](avro-names-and-references.md) kept only the first reference of a name. | Fixed. The second subject is read after all other references, so it adds types and replaces none. The log holds compiled schemas, so no replay changes. |
| It has an unread `google.protobuf.Struct` that is nested over 15 deep. | That type [is now decoded](protobuf-built-in-types.md), and each takes four of the 64 levels. | Not fixed, as a higher limit would change logged rejections in a replay. The changelog has a step. |
| Its Avro schema has a union of records with 1,500 fields. | [Each such field has a mark](avro-union-changes-shape.md) of 4 bytes, which counts toward the 32 KiB. | Not fixed, as the marks and the limit are part of the stored form. The changelog has a step. |

**Cost.** One more request to the registry for each such subject. No event's path changes.

**Test.** `a_second_subject_under_one_name_adds_its_types_and_replaces_none`, which was seen to fail.
