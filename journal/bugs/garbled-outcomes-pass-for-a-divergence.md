# Garbled outcomes on disk passed for a divergence

**Who found it.** A review of changed tests, by a model. It has no script.

**How it showed.** By reading only. A spilled body of outcomes that was damaged between its first check and its use
could fail to parse, and the node would then report a divergence in place of a bad disk.

**The cause.** The bodies were checked again only after they had all been parsed.

**The fix.** Each body is also checked just before it is read, and all are checked before a failure is reported.

**What it costs.** One more checksum of each body that has spilled to disk.

**The test.** There is none. The damage must fall within one call, which has no place for a test to step in.
