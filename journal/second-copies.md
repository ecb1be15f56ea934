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

## Every decision, with no list

**How the choice above failed.** A table, `COPIED`, picked the documents by name, and a backup's report, its `heir.json` and its
`lease-ended.json` were not in it. An independent test lost each, and two ledgers spent the same money. Damage did the same, as
only a missing original led to its copy, and no listing showed a copy.

| option (all by reasoning) | verdict |
| --- | --- |
| Add the three names | The next document would be forgotten too. |
| One control record for all decisions | Log servers, followers and commands write at once, and a backup would need its own. Every reader would change. |
| Copies beside their originals, so that one listing shows both | It halves the listings, but a lost folder takes both, and existing copies would have to move. |
| Readers copy whatever they read | Racing a deletion, a reader would bring the document back. `status` would write to the store. |
| **`put` and `create` store twice, unless the caller says `once()`** | Chosen. Forgetting now costs requests, and no decision. |

**The copy now goes first.** With the original first, a writer that died in between left a decision that others acted on, and an older
copy or none. With the copy first, it leaves a write that may yet take effect, as any unanswered request may. Earlier releases are kept
out by the ledger's format, so the reason for the old order is gone. A creation first looks for an original, which may be from such a
release, so that no rival's proposal becomes its copy. Rival `put`s can cross, so each reads the copy afterwards.

**Mending overwrites no original.** Writing a copy over a damaged original could undo a `put` that came in between. So the original is
deleted, and created again from the copy as it is then.

**One list is left,** of the folders in which earlier releases stored decisions once. It never grows. Walking the whole store would
have needed a list of exemptions, and would have copied the documents of a backup that lies within it. A lost copy is noticed only in those
folders, or in one that has another copy.

**What it costs.** Requests were counted by reading, and not measured. A listing, and a read of something absent, take two requests. A
creation takes three, as before, and a `put` takes three. So a follower makes four more requests a second for its reach and its report. An operator deletes
two files to give up a backup.

**The tests.** `no_lost_or_damaged_file_lets_a_second_ledger_answer` lists a real store and backup, and loses and damages a file of each
kind. `checkpoint_store/copies.rs` covers rivals, and writes that fail halfway.

**A write that failed halfway passed for done.** The copy is written first, and a reader takes it if it cannot put the original back,
since it may have no right to write. So a writer's retry found its own copy, and reported no failure. An export whose store took no
parts then waited for ever. A process now remembers the originals that it has failed to write, and reads of those fail until they are
back. The two tests `an_export_that_cannot_…_fails` showed it.

**An idle ledger asked its store a third more often,** since every poll for a document that is absent also asks for its copy. The cluster simulator's
`--zones --native` broke its bound on that in six of eight seeds. Most were the log servers' polls for their next record. Four of five of those now ask for the original alone.

**`backup verify` called a healthy backup damaged.** In the cluster simulator's `19 --backup --native`, a follower died between the two writes of a bundle of documents.
Only a half-written point had been excused. Now a missing half counts only for a document that something names, since that is written afterwards.
