# The checkpoint store keeps a second copy of what cannot be made again

**Problem.** Any one object of the store may go missing. Running nodes could put back rows, keys, results and the
identity, and anybody could make a manifest again. With no node running, one lost document could still end a ledger.
Worse, many documents mean something by their absence: no verdict, no accepted loss, no founding.

| option (all by reasoning) | verdict |
| --- | --- |
| Compute the lost checkpoint again from the order log | It stays as the operator's way for rows. It cannot cross a resize, as it needs the nodes that were removed, and the receipts of the next version would keep the old one from being named. |
| Count the decisions in each manifest, and stop if one is missing | It names the loss, but mends nothing, and log servers write no manifests. |
| Store everything twice | Rows and segments are nearly all of the bytes. |
| **Store twice what is small, or lives for minutes** | Chosen: decisions, the indexes of parts and layers, results and keys. |

**The order of the writes.** Creating the copy first would save a request. But then the copy would settle a race, and an
earlier release knows only the original. So the original is created first and deleted last, and a conditional write
first looks for a copy, whose content it then proposes in place of its own.

**Indexes are not looked up in two places.** Nodes ask for parts that are not there yet at every checkpoint, and find
layers by listing. So a lost index is put back by a restore that misses something, by a start during a reconfiguration,
and by the first shard's patrol.

**What has no copy.** Operators delete `HALTED`, `disputed/` and `forms/` by hand, so a copy would undo their work.
Depositions change often, and a mark that says "there was one" is enough. Pins, tokens, marks and samples are written
again in any case. A lost file of rows or a lost segment is named.

**What it costs.** None of this is measured.

- One more write and one more delete for each part and each layer.
- Results and keys are uploaded twice.
- One more read whenever a decision is absent, such as the next proposal or poison case.
- The first shard's nodes make about six more listings every 20 s, unless the ledger is idle.
