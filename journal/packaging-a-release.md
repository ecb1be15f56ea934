# Packaging a release that is published nowhere

**The problem.** To try Ledgerline, a user compiled RocksDB for over an hour of CPU. `cargo package` failed, because the crates named each other without versions,
and `ledgerline-trials` included four files from `examples/`. There is no registry entry and no public repository to point anything at.

## What `ledgerline new` depends on

| option | outcome |
| --- | --- |
| `ledgerline = "0.2"` | Not built. It would find nothing, or a stranger's crate. |
| always demand `--git URL` | Kept as a flag. Somebody who has only the archive has no URL. |
| ship the source in `share/ledgerline`, and name it by path | Chosen. It always matches the binary. A binary in a clone names that clone. |

A wheel's `data` folder lands beside `bin/`, so the archive and a virtual environment have one layout, and one look-up serves both.
The new crate gets our `Cargo.lock`, which Cargo prunes, so it starts from the tested versions.

**Still open:** an application's author compiles RocksDB once. Shipping `librocksdb.a` would spare that, but ties their build to our C++ toolchain. It was not tried.

## The wheel's tag

The binary linked `libssl.so.3`, through the librdkafka of `bench` and `verify`, and no manylinux tag allows that. `auditwheel repair` would bundle it, but rewrites the executable,
so the archive and the wheel would hold different builds. So releases compile OpenSSL in, behind a feature that no other build pays for, and `auditwheel show` picks the tag.
The binary of the checks links the prebuilt RocksDB, and honestly gets `linux_x86_64`.

maturin was not used, because it wants to run the build, and the checks must package a binary that exists.

## Checking it within three minutes

| step | the whole thing | in `scripts/check.sh` |
| --- | --- | --- |
| the release's binary | 23 minutes, at the lowest priority on a busy machine | the binary that the checks have built |
| `cargo package` | 137 s even without verifying, with a lock file for each of 39 crates | no lock files, and a search of each package for includes that it lacks |
| the new application | Cargo compiles every dependency again for another workspace | `rustc` on one file, against the workspace's libraries |

The right column took 97 s on the same busy machine, of which 20 were a warm-up of `bench` that has since been cut. `checks/release/from-scratch.sh` has the slow forms of the last two rows, which took 50 CPU-minutes and over 6 GB of disk.

## Consumers' lag

The nodes export no series for each consumer group, as clients choose those names, and labels never hold clients' text. The alert uses `kafka_exporter`'s metrics instead.
That exporter could not be had here, so the rule is tested only on made-up series, whose names are from memory.
