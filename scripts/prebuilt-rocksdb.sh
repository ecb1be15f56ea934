#!/usr/bin/env bash
# Runs a command so that cargo links a prebuilt RocksDB, and does not compile one.
#
#   scripts/prebuilt-rocksdb.sh cargo test --release --workspace
#
# The library comes from RocksDB's own release for Java, which also exports the C API. What links it
# goes to target/prebuilt, and runs only through this script. Take no figure from such a binary.
#
# The command runs unchanged, and so RocksDB is built from source, if the library cannot be had, if
# target/release has RocksDB already, or if ROCKSDB_COMPILE=1.
set -euo pipefail
version=11.8.1
sha256=265c656af5c6502cb8d71db1a74858509f706cc47f1a5b6f603c736d11ce677d
root=$(cd "$(dirname "$0")/.." && pwd)
target=${CARGO_TARGET_DIR:-$root/target}
folder=${XDG_CACHE_HOME:-$HOME/.cache}/ledgerline/rocksdb-$version

is_intact() { sha256sum --check --status <<<"$sha256  $1" 2>/dev/null; }

fetch() (
  mkdir -p "$folder" && staging=$(mktemp -d -p "$folder") || exit
  trap 'rm -rf "$staging"' EXIT
  echo "Fetching RocksDB $version through Maven into $folder (once)" >&2
  cd "$staging" &&
    mvn --batch-mode --quiet dependency:copy -DoutputDirectory=. \
      "-Dartifact=org.rocksdb:rocksdbjni:$version:jar:linux64" >&2 &&
    unzip -q ./*.jar librocksdbjni-linux64.so &&
    is_intact librocksdbjni-linux64.so && mv librocksdbjni-linux64.so "$folder/librocksdb.so"
)

if [[ -n ${ROCKSDB_COMPILE:-}${ROCKSDB_LIB_DIR:-} ]] ||
  compgen -G "$target/release/deps/liblibrocksdb_sys-*.rlib" >/dev/null; then
  exec "$@"
elif [[ $(uname -sm) != 'Linux x86_64' ]] || ! getconf GNU_LIBC_VERSION >/dev/null 2>&1; then
  reason="the prebuilt one is for x86-64 Linux with glibc"
elif ! grep -A1 '^name = "librocksdb-sys"' "$root/Cargo.lock" | grep -qF "+$version\""; then
  reason="Cargo.lock has another version than $version; update $0"
elif ! is_intact "$folder/librocksdb.so" && ! fetch; then
  reason="Maven gave no prebuilt one with the pinned checksum"
else
  # A folder of its own, because cargo would compile RocksDB again after each switch between the two.
  export CARGO_TARGET_DIR=$target/prebuilt ROCKSDB_LIB_DIR=$folder
  # Line tables are most of each of some 150 executables. Set this to line-tables-only for lines in backtraces.
  export CARGO_PROFILE_RELEASE_DEBUG=${CARGO_PROFILE_RELEASE_DEBUG:-0}
  export LD_LIBRARY_PATH=$folder${LD_LIBRARY_PATH:+:$LD_LIBRARY_PATH}
  exec "$@"
fi
echo "RocksDB will be built from source, which is slow: $reason." >&2
exec "$@"
