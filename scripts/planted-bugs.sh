#!/usr/bin/env bash
# Shows that the simulation can fail: plants each bug of tools/simulator/planted in a scratch copy of
# the tree, and expects the seeds that the tests run to catch it.
#
# usage: scripts/planted-bugs.sh [PATCH...]
set -euo pipefail
root=$(cd "$(dirname "$0")/.." && pwd)
seeds=0..2000
patches=()
for patch in "$@"; do patches+=("$(realpath "$patch")"); done
[ $# -gt 0 ] || patches=("$root"/tools/simulator/planted/*.patch)

scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
git -C "$root" ls-files -z --cached --others --exclude-standard |
  tar -C "$root" --null --ignore-failed-read -T - -cf - | tar -C "$scratch" -xf -
cd "$scratch"
export CARGO_TARGET_DIR=$scratch/target

# Prints the first failure, if there is one. A patch that does not compile has not been caught.
first_failure() {
  cargo build --quiet --release --locked -p ledgerline-simulator 2>build.log || { cat build.log >&2; exit 1; }
  target/release/simulate "$seeds" --most-failures 1 >run.log 2>/dev/null || true
  grep -q ' passed and ' run.log || { echo "the simulation itself died" >&2; exit 1; }
  sed -n 's/^\(seed [0-9]* broke [A-Za-z]*\).*/\1/p' run.log | sort -n -k2 | sed -n 1p
}

failure=$(first_failure)
[ -z "$failure" ] || { echo "with no bug planted, $failure; fix that first" >&2; exit 1; }

missed=0
for patch in "${patches[@]}"; do
  git apply "$patch" || { echo "$patch no longer fits the engine; bring it up to date" >&2; exit 1; }
  failure=$(first_failure)
  git apply --reverse "$patch"
  [ -n "$failure" ] || missed=$((missed + 1))
  printf '%-42s %s\n' "$(basename "$patch" .patch)" "${failure:-MISSED}"
done
echo "$((${#patches[@]} - missed)) of ${#patches[@]} caught"
[ "$missed" -eq 0 ]
