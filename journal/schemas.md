# Avro and Protobuf without a value tree, and a registry that no replay needs

**The problem.** A company's topics hold Avro or Protobuf in Confluent's wire format, and the ledger rejected every such record as malformed. A record cannot be read without its writer's schema.
That lives in a registry, while codecs are pure and replays must agree for ever. We also wanted it by configuration alone, and no dearer than JSON.

## Reading

Nanoseconds to declare and apply one transfer, from `format_costs`: the best round of each of two runs, on a busy machine.

| | serde's derive | Tallyway's codec |
| --- | --- | --- |
| JSON | 714 to 748 | 792 to 813 |
| Avro into fields, first version | 428, 449 | 810, 811 |
| Protobuf, first version | 460, 483 | 845, 849 |
| Avro, with names and tokens copied at fixed sizes | 420, 443 | 706, 714 |
| Protobuf, likewise | 458, 462 | 764, 776 |

| option | verdict |
| --- | --- |
| The libraries' readers | `apache-avro` takes 285 ns only to build its tree, before any event is made of it. `serde_avro_fast` is under the MPL, which `scripts/licences.sh` refuses. `prost-reflect` builds a tree too, and was not timed. |
| Turning each record into JSON | It costs all that JSON does, and more. It remains for codecs that know nothing else. |
| Deserializing straight from the bytes | Not built. Executors, kept samples and poison cases would all need the schemas. |
| **One walk of a compiled schema into self-describing fields** | Chosen. Nothing after the sequencer knows of schemas, and serde's rules for names, defaults and aliases take the place of schema resolution. |

The first version missed the goal for Tallyway, whose JSON parser is written by hand. Each field's name had cost a call of `memcpy`.

`apache-avro` and `protox-parse` parse the schemas. The log holds what they were compiled to, so a parser that grows stricter cannot change a replay, and the engine's build does not wait for those crates.
`protox` itself was left out: it adds `prost-reflect`, and refuses a file unless it has every import, while registries list none of Google's or Confluent's.

## Writing

Results are made as JSON, since receipts hash that, and are then written in their schema. That adds 130 to 200 ns to a result. Only the application's own members are parsed for it.
A schema cannot be derived from `Serialize`, so the operator gives one. A value that does not fit is found after its transaction has run. Holding its partition would be for good, as the schema is part of the configuration that ran it, so it is published as JSON.

## The registry

- **A missing id is not remembered.** Registries give ids out in turn, so one stray record with the next id would have condemned that id's later events. A refusal counts only for events that arrived a second before it was asked for.
- **Only the replica that cuts a batch asks.** A sibling that finds the partition neglected steps in and asks too, which also covers a node that alone cannot reach the registry.
- **On native topics, holding a batch was not enough.** Held batches fill their gateway's window for the lane, and a connection answers in order, so other partitions would wait too. After 3 s the batch is logged without its records,
  and every replica gives it a verdict that makes the producer retry.
- Carrying every schema in every batch would have needed no state. But after a restart, a registry that is down would hold every partition.

## Wrong guesses

We let a producer's retry count as a new batch. On an overloaded machine the check then stalled: look-ups of missing ids took over 3 s, so each answer was too old for the retry that met it.
A retry now keeps its first arrival, by the hash of its bytes, and the check has a step with a slow registry.

We took a Protobuf schema in a registry to be text. Confluent's Python client registers a descriptor in base64, and Apicurio 2.3.1 gives that back as it is. Both forms are now read.
