# The application API: serde types outside, bytes inside

**The problem.** Authors want typed tables and tests without a server. The engine wants bytes, and the loader,
exporter and HTTP API want named columns. Early trials also showed two faults in Streaming Ledger that the API
should make impossible: a transfer to oneself creates money, and an abort keeps in-place changes.

These choices were reasoned, not measured. [tallyway-event-cost.md](tallyway-event-cost.md) has what they cost.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Where do columns come from? | The row's `Deserialize`, traced one field at a time | A derive macro is another crate and another thing to learn. Tracing a whole value must invent values, which validating types refuse |
| How are rows stored? | postcard, without field names | JSON or CBOR would repeat the names in every row of the largest table |
| How does `apply` reach a row? | `get` copies it, and `put` buffers it, both by key | Mutable handles per declared access are how both faults above arise |
| What does an undeclared access return? | `None`, and the transaction is doomed | A `Result` on every call is noise, and an application could catch it and go on |
| How does an executor know which row is which? | It runs `declare` again | Shipping the keys would about double a packed Tallyway event |
| What does a panic's result say? | Its message, only if that is a literal | A formatted message can hold an address, a backtrace or a hash map's order. Replicas would disagree, and that stops the ledger |
| An output that uses a name like `id`? | It appears whole under `output` | Rejecting would undo a good transaction over its presentation. Merging would let it forge a result |

**What tracing can't do.** A tuple's elements can't be skipped, so the earlier ones get sample values. If one of
them refuses its sample, `build` says to use a struct as the key. `skip_serializing_if` is invisible to
`Deserialize`, so it is caught only when a row is put, and rejects that event.

**Not solved.** An endless loop or a stack overflow in application code is not contained. That would take a sandbox.
