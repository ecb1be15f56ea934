# `verify` called a right answer to a Protobuf event a broken contract

**Found by** [a measurement of the fixes](../runs/smaller-fixes-of-0.2.md), by a model. It has no script in the repository.

**How it showed.** A transfer in Protobuf was rightly applied, and `verify` said "the contract is broken".

**Cause.** The serial model reads only JSON, so it expected `malformed`. It could not read a result in a schema either.

**Fix.** At such a record, `verify` fails with the offset and the schema's id, and says that it cannot judge. The model does
not decode them, since with the ledger's decoders it would no longer be an independent check.

**Cost.** `verify` still cannot check such a ledger. It agrees with `malformed` for any event in a schema, as stray bytes look the same.

**Test.** `a_record_in_a_registrys_format_is_not_judged_and_not_called_a_broken_contract`, which was seen to fail.
