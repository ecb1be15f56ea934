#!/usr/bin/env bash
# Shows that the order log's tests can fail: plants each bug of crates/order-log/planted in a scratch
# copy of the tree, and expects the test that the patch names to pass without it and fail with it.
#
# usage: scripts/planted-log-bugs.sh [PATCH...]
set -euo pipefail
root=$(cd "$(dirname "$0")/.." && pwd)
patches=()
for patch in "$@"; do patches+=("$(realpath "$patch")"); done
[ $# -gt 0 ] || patches=("$root"/crates/order-log/planted/*.patch)

scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
git -C "$root" ls-files -z --cached --others --exclude-standard |
  tar -C "$root" --null --ignore-failed-read -T - -cf - | tar -C "$scratch" -xf -
cd "$scratch"
export CARGO_TARGET_DIR=${CARGO_TARGET_DIR:-$scratch/target} RUST_BACKTRACE=0

# A patch that does not compile has not been caught.
passes() {
  local tests=(cargo test --quiet --release --locked -p ledgerline-order-log --test log)
  "${tests[@]}" --no-run 2>build.log || { cat build.log >&2; exit 1; }
  "${tests[@]}" -- --test-threads 3 "$@" >run.log 2>&1
}
test_of() { sed -n 's/^Caught by: //p' "$@"; }

mapfile -t named < <(test_of "${patches[@]}")
passes "${named[@]}" || { cat run.log; echo "with no bug planted, a test fails" >&2; exit 1; }

missed=0
for patch in "${patches[@]}"; do
  git apply "$patch" || { echo "$patch no longer fits the code; bring it up to date" >&2; exit 1; }
  if passes "$(test_of "$patch")"; then
    verdict=MISSED missed=$((missed + 1))
  else
    verdict=$(sed -n '/panicked at/{n;p;q}' run.log | cut -c1-90)
  fi
  git apply --reverse "$patch"
  printf '%-46s %s\n' "$(basename "$patch" .patch)" "$verdict"
done
echo "$((${#patches[@]} - missed)) of ${#patches[@]} caught"
[ "$missed" -eq 0 ]
