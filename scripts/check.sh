#!/usr/bin/env bash
# Runs every check: format, licences, layout, linters, clippy, docs, tests, and what surrounds the binary.
#
#   scripts/check.sh [--fast]    # --fast: format, layout, linters, clippy, 300 seeds, and the quick tests
#
# scripts/check/main.py has the schedule. RocksDB is prebuilt where it can be; see scripts/prebuilt-rocksdb.sh.
set -euo pipefail
cd "$(dirname "$0")/.."
case $* in
  '' | --fast) ;;
  *) echo "usage: scripts/check.sh [--fast]" >&2 && exit 2 ;;
esac
scripts/setup.sh
if command -v rustup >/dev/null && ! { cargo fmt --version && cargo clippy --version; } >/dev/null 2>&1; then
  rustup component add rustfmt clippy
fi
exec scripts/prebuilt-rocksdb.sh "${PYTHON:-/usr/bin/python3}" -B scripts/check/main.py "$@"
