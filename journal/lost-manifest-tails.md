# Sealing the tables before they are labelled

**Problem.** A wrong answer. In a `chaos` run of disk faults alone (seed 4101268032363), the ledger halted because two replicas had lent
different rows. One had restored from nothing, and had then had its files damaged. It started again without complaint, on empty tables. With
one replica to a shard, nothing would have noticed.

RocksDB takes a manifest that is cut short, or has a garbled length, for an unfinished write. It opens as it was earlier, and deletes the files
that it no longer knows. We knew that, and kept its sequence number in the label. But the label said `"sequence":0`: an ingested file gets
a new number only if it overlaps another, and nothing does in a first restore. Our one test of a short manifest had written three overlapping checkpoints.

| option | verdict |
| --- | --- |
| Hold a snapshot while ingesting, which forces a number | As we recall RocksDB's rules, every file of a restore would become a sorted run of its own. Not tried. |
| Keep the manifest's length in the label | It misses a garbled length inside the file. A checksum would not, but means reading up to 16 MiB at each checkpoint. Reasoned. |
| Put a marker, and flush it | Brings in the memtable and flushes, with failures of their own on a full disk. Reasoned. |
| **Ingest a one-row file last, which overlaps the one before** | 8955eb4. |

The manifest is a log, so whatever loses an ingestion loses the seal after it, and the number with it. The label's format stays. It costs one
more small file at each checkpoint, which was not timed apart.

`no_damage_to_the_manifest_passes_older_rows_for_the_labelled_ones` cuts and garbles three stores' manifests at 40 places each. It failed at
once before the change. After it, it also passed with 500 places or more for each.

**Wrong guesses.** That a sequence number counts changes. And that dealing every fault once would find such things: this took a restore and then
damage to one file before the next checkpoint, and showed in one of about 20 runs of 30 rounds that dealt only disk faults and kills.
