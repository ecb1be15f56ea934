# A batch in a format of Zstandard from before 1.0 holds its partition

**How it showed.** Our batch reader was compared with Java's on Kafka 4.2.2, whose broker stores such batches and whose consumer reads them. Only a forging producer writes one.
Its partition is held until an operator runs `skip-input`. Nothing else is held, and no answer is wrong.

**The cause.** Our Zstandard library, 1.6.0, is built without its old decoders. Kafka 4.4 refuses these batches.

**What was tried.** The `zstd` crate's feature `legacy` switches them on. Their source is in the crate that the lock file names already, so an offline build would need nothing new.
We built that C code by itself with AddressSanitizer, and fed it about 380,000 frames from a small coverage-guided fuzzer. About 94,000 of those also went to the library in Kafka 4.2.2's jar.

- **The two libraries read some frames as different bytes,** and neither reports an error. Both decoded 21,826 frames, and at least 5 of those differed, all in format 0.5.
  In the one that we looked at, Java's ends in `22222` and ours in `klmno`. So a producer could have the ledger run one event while the broker and Java's consumer see another.
  That frame is `25b52ffd06400040`, the first 64 bytes of a repeated lower-case alphabet, and `000019f000003203f402000001df8400de02033f0200046e0100c3f0c00000`.
- **Their windows escape the reader's count.** After a frame of 13 bytes that asks for a window of 128 MiB, the library said that its decoder took 96,000 bytes.
  The reader frees a decoder by that number, so each would keep its window, beside up to eight paused ones. The reader could count these windows itself.
- The sanitizer found nothing, and no output depended on uninitialised memory or on an earlier frame. A few minutes of fuzzing say little, though.
  It is 24,000 lines of C that its authors have retired, and the feature also turns it on for every other use of the library, such as Parquet files. No frame of format 0.4 was decoded in our trial.

Three other ways were only reasoned:

- Allowing formats 0.6 and 0.7, or reading only uncompressed blocks in Rust, would let the expected failure's script pass. A forger would just pick another frame, so neither ends the hold.
- Calling the batch `malformed` would end it. But that rejects for good events that Java's consumer reads, which [the rules for odd batches](../../docs/reference/outside-kafka.md#odd-batches) forbid.
- Decoders of our own for these formats would have to copy Java's reading of every broken frame, for batches that no real producer writes.

**Why it stays open.** A hold costs time, raises an alert, and leaves the batch in Kafka. The decoders that we have would trade it for wrong answers. Deny strangers the right to write to a source.

**The test.** The expected failure `early_zstandard_holds_a_partition`.
