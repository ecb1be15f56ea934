# A backlog of events with a wide schema was partly rejected

**Found by** an independent test of schemas, by a model. Script: `backlog_rejects_valid_protobuf_events`.

**How it showed.** Of 100,000 valid transfers whose message had 400 unset fields, about 11% were `malformed`.

**Cause.** One partition's records in one batch could decode to at most 128 MiB, and unset fields count too.

**Fix.** New batches have no such limit. Each record keeps its own, and older batches replay as they ran.

**Cost.** A batch takes as long as its records need. The worst native one, of 200,000 records, decodes to about 4 GiB, one
record at a time. That time was not measured.

**Test.** `no_record_is_rejected_for_the_size_of_its_neighbours`. It was not run without the fix.
