# A prebuilt RocksDB, and quicker checks

**Problem.** A first build took about 55 CPU-minutes, most of them to compile RocksDB, and the only check ran every test. A contributor
waited for all of it, which took 12 minutes on 32 cores at 1909e44 and has grown since.

## Where RocksDB comes from

| option | verdict |
| --- | --- |
| Compile it, through `librocksdb-sys` | It works everywhere and links statically. It stays for `cargo build --release`, releases, benchmarks, and as the fallback. |
| The distribution's package | Its version differs from that of the headers which the crate binds, and from one distribution to the next. Reasoned. |
| A library that we build and host | Somebody would have to host it and be trusted. Reasoned. |
| **The shared library in RocksDB's release for Java** | It is the same version, 11.8.1, and exports the C API. Maven, which already fetches Kafka, fetches it. The checks use it. |

`scripts/prebuilt-rocksdb.sh` pins the library's SHA-256, and falls back to the source if the checksum, the platform or the version in
`Cargo.lock` differs. It builds in `target/prebuilt`, because cargo compiles RocksDB again whenever `ROCKSDB_LIB_DIR` has changed.

We ran `measure_store FOLDER 2000000 4000000 256 12` at d7bdb34 three times with each library, in turn. The machine was a shared 32-core
AMD EPYC VM at a load average above 200, so these are CPU times and only a guide. Stolen time was not recorded.

| CPU time | from source | prebuilt |
| --- | --- | --- |
| restore, µs a row | 0.27, 0.33, 0.29 | 0.30, 0.37, 0.30 |
| ingesting a checkpoint, µs an event | 2.04, 2.38, 2.16 | 1.96, 2.01, 2.21 |
| reading a present key past our cache, µs | 19.9, 24.8, 19.0 | 16.6, 20.3, 16.3 |
| reading an absent key past our cache, µs | 9.7, 11.4, 9.3 | 12.5, 13.4, 12.9 |
| warming the cache after a restart, µs a row | 0.62, 0.62, 0.65 | 0.67, 0.72, 0.85 |
| the whole run, s | 18.7, 19.0, 18.6 | 18.7, 21.2, 20.7 |

In all, the prebuilt library costs up to an eighth more, and single operations differ by up to a third, in both directions. That is fine for
tests and too much for figures, so no figure is taken with it. We had expected its lack of fast CRC32 to slow every read, and reads of present keys were faster.

## The fast check

`scripts/check.sh --fast` runs format, the layout check, clippy, 300 seeds and the test binaries that start no servers. Our first list took 171 s
for its slowest binary alone, on the same busy machine. Timing each test showed two causes:

- The simulation's tests take 724 CPU-seconds, and the other quick ones about 110 together. So the fast check runs only 300 seeds.
- The tests of tables and of the state store wait for fsync. One used 11 s of CPU in 200 s. So the fast check keeps their files in `/dev/shm`.

With nothing to compile it then took 48 s, and 189 CPU-seconds, at a load average of 500. Compiling comes on top of that, and after a change to
the engine it takes longer than the tests. The full check still runs every seed, on a real disk.

## The full check

Cargo runs one test binary at a time, and there are more than fifty. Most spend their time waiting for a last test or two. The check now runs
one binary for every eight cores, the longest first, and divides the cores among them, so that no more tests are in flight than before.
The checks of operations and of the upgrade run beside them. This has not been timed on a quiet machine.
