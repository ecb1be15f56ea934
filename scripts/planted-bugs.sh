#!/usr/bin/env bash
# Shows that the simulation can fail: plants each bug of tools/simulator/planted in a scratch copy of
# the tree, and expects the seeds that the tests run to catch it.
#
# usage: scripts/planted-bugs.sh [--cluster] [PATCH...]
#
# With --cluster, the bugs are those of tools/cluster-simulator/planted, for the simulator of real
# nodes. That needs RocksDB, so run it through scripts/prebuilt-rocksdb.sh.
set -euo pipefail
root=$(cd "$(dirname "$0")/.." && pwd)
tool=simulator binary=simulate seeds=0..2000
if [ "${1:-}" = --cluster ]; then
  tool=cluster-simulator binary=simulate-cluster seeds=0..1000
  shift
fi
patches=()
for patch in "$@"; do patches+=("$(realpath "$patch")"); done
[ $# -gt 0 ] || patches=("$root"/tools/"$tool"/planted/*.patch)

scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
git -C "$root" ls-files -z --cached --others --exclude-standard |
  tar -C "$root" --null --ignore-failed-read -T - -cf - | tar -C "$scratch" -xf -
cd "$scratch"
export CARGO_TARGET_DIR=${CARGO_TARGET_DIR:-$scratch/target}

# Prints the first failure, if there is one. A patch that does not compile has not been caught.
first_failure() {
  cargo build --quiet --release --locked --workspace --bin "$binary" 2>build.log || { cat build.log >&2; exit 1; }
  "$CARGO_TARGET_DIR/release/$binary" "$seeds" --most-failures 1 >run.log 2>/dev/null || true
  grep -q ' passed and ' run.log || { echo "the simulation itself died" >&2; exit 1; }
  sed -n 's/^\(seed [0-9]* broke [A-Za-z]*\).*/\1/p' run.log | sort -n -k2 | sed -n 1p
}

failure=$(first_failure)
[ -z "$failure" ] || { echo "with no bug planted, $failure; fix that first" >&2; exit 1; }

missed=0
for patch in "${patches[@]}"; do
  git apply "$patch" || { echo "$patch no longer fits the code; bring it up to date" >&2; exit 1; }
  failure=$(first_failure)
  git apply --reverse "$patch"
  [ -n "$failure" ] || missed=$((missed + 1))
  printf '%-42s %s\n' "$(basename "$patch" .patch)" "${failure:-MISSED}"
done
echo "$((${#patches[@]} - missed)) of ${#patches[@]} caught"
[ "$missed" -eq 0 ]
