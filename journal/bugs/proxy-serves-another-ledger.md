# The proxy sent events to another ledger

**Who found it.** An independent test of clients, by a model.

**How it showed.** One node of two was stopped, and an unrelated ledger began to listen at its Kafka address. Within a second the proxy sent every
client there. Fifty events were acknowledged, and ran in the wrong ledger.

**The cause.** The proxy took any answer to a probe as the truth, and brokers have the same numbers in every ledger.

**The fix.** Keeping the first cluster id would have left three holes, so the fix has three parts.

- A probe speaks only for its own connection, and the proxy also dials a node that it takes for closed, if it has no other. So every
  connection asks for metadata after its login, and carries nothing until the ledger is the right one.
- A restored copy has its original's cluster id. So a node now also tells the proxy its ledger's own id, and that of any ledger
  from which it has taken over. A first version gave every heir its founder's id, and an independent test of this fix showed that the
  heir of a copy then passed for the original.
- A proxy that starts while the other ledger listens could keep the wrong id. So a node also tells digests of its store's address and its
  nodes' addresses, which the proxy compares with its file. Either is enough at the start, since the file may be from before a resize, and
  since the proxy never needed a right address for the store. Reading the ledger's id from the store would have needed the store's
  credentials on every client's machine.

**Its cost.** One round trip more for each connection. A proxy whose file has neither the ledger's store nor its present nodes serves nobody,
and says why. A proxy that starts while only another ledger of the last release answers still takes that one.

**The test.** `another_ledger_at_a_nodes_address_gets_no_request`, and the tables in `proxy/ownership.rs`.
