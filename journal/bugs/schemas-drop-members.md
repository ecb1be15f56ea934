# Schemas dropped members, and let small records grow large

## Members that were dropped

A result or an output lost any member that its Avro or Protobuf schema lacked, with no sign of it. So did the earlier of two members of a `oneof`, the microseconds of a `timestamp-millis`, and the digits beyond a `float` or a `double`.
A JSON schema never dropped anything.

The ledger's own members are known beforehand, so the command refuses a schema that lacks one. The application's are not, as `Serialize` cannot be traced without a value.

| for a member that shows only once its event has run | verdict |
| --- | --- |
| Reject the event | An operator's file would decide results, and receipts would depend on it. |
| Publish plain JSON, as for a value that does not fit | Every consumer's deserializer would fail as soon as a version adds a member, or on the upgrade. |
| **Write the record as before, put its JSON in a header, and raise the alert** | Chosen. |

Leaving a member out may be what the operator wants, so `leave_out` names those. Batches up to version 6 get no such headers, so that a replay gives the same bytes.

## Records that grew

A record of six bytes could decode to 16 KiB, and one partition's batch to 128 MiB. The sequencer kept all of that, in up to three copies, for each partition and lane. One batch took a node of 512 MiB to 470.

| option | verdict |
| --- | --- |
| A lower limit, or one by the batch's own size | Honest Protobuf with hundreds of absent fields would be rejected for the batch that it came in. |
| A limit on names and symbols | Taken, at 512 bytes. Alone it is no cure, as thirty such names make the same 16 KiB. |
| **Keep only what the lane has room for** | Chosen. Events beyond the lane's share of declared keys were already declared again by their executor. They now travel to it as they were logged, with each schema once. No result changes. |

These are the peak MiB of an embedded `desk` with 520 MiB, which idles at 112. Each batch had 8,000 records with thirty names of 500 bytes. The runs were on a busy machine.

| partitions | before | after |
| --- | --- | --- |
| 1 | 402, 411, 420 | 289, 317 |
| 4 | 442 | 382 |

That is less of a gain than we expected, most likely since the share of 48 MiB is itself held several times. Counting extreme growth several times over toward it should lower that, and was not tried.

Reading the writer for the same fault found a worse one. Avro defaults that hold two more defaults double at each level, and the size was checked only at the end. The walk now counts its bytes and steps.
