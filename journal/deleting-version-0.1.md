# Deleting what served version 0.1

**Problem.** Commit `1909e44` was called version 0.1, and was never released. Yet the code could take one of its ledgers across, and that
reached further than the `order-log migrate` command. Each of these had to be kept in mind by every change near it:

| what was kept | where it reached |
| --- | --- |
| an offset added to each lane's, since the log once began in Kafka | every read and trim of the order log, and recovery |
| results without a seal, counted by their producer sequence | the publisher's proof of how many results a partition holds |
| batches to which the limits on a transaction's bytes did not apply | a flag in every batch and in every payload to an executor |
| tickets after source records; `.posted` topics added later; state stores without overlays | the decoders, the ledger's identity, and opening a state store |
| seven settings that had been renamed or had no effect; five old words in JSON | the configuration, manifests and `status --json` |

**Options.** We could keep it until a first release, keep only the readers, or delete it. Nobody has such a ledger, so we deleted it (3eea974):
872 lines went, and 160 came.

**Formats keep their version numbers.** Those of the checkpoint store's documents and of the order log's batches went to 2. An older ledger
is therefore refused at its first document, with the advice to export it with the binary that wrote it.

**Wrong guess.** A search for "0.1" found about half of it. The rest said "the first version" or "an earlier release", or was a silent
`#[serde(default)]`, which would also have taken a field that went missing by mistake for a zero. A review then found a reader of LZ4 row files
that we had missed. And one "old" path was still in use: the stand-in ledger in the tests of `bench` had no `.posted` topics.
