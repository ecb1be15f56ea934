# With 250 tables, one checkpoint stopped all events for 40 s

**Who found it.** An independent test of the limits, by a model.

**How it showed.** Each event inserted into every table. After about 9,000 events, both replicas waited for their state stores together.

**The cause.** When a table came to count as mostly inserted into, the thread that stores checkpoints changed its options. RocksDB then writes
and parses the options of all tables, which took 0.2 s each time.

**The fix.** A thread of its own changes them, and no checkpoint waits for it. RocksDB's C interface cannot change several tables at once.

**Its cost.** The work is still quadratic in the tables, in the background.

**The test.** None in CI, since only a time shows it. The finder's script was run again.
