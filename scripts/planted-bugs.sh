#!/usr/bin/env bash
# Shows that the tests can fail. Each patch in a folder named `planted` puts one bug into the code, and
# names what must pass without the bug and fail with it, in one of these forms:
#
#   Caught by: simulate ARGUMENTS            seeds of the engine's simulation
#   Caught by: simulate-cluster ARGUMENTS    seeds of the simulation of real nodes
#   Caught by: test BINARY NAME              a test, as in `cargo test --test BINARY NAME`
#
# usage: scripts/planted-bugs.sh [--check | --in-place] [PATCH...]
#
#   --check     Builds nothing. Checks only that each patch still applies, and that its test exists.
#   --in-place  Plants the bugs in this tree, which reuses its build, and not in a scratch copy.
set -euo pipefail
root=$(cd "$(dirname "$0")/.." && pwd)
mode=scratch
case ${1:-} in --check | --in-place) mode=$1 && shift ;; esac
patches=()
for patch in "$@"; do patches+=("$(realpath "$patch")"); done
(($#)) || patches=("$root"/{crates,tools}/*/planted/*.patch)
cd "$root"
catcher_of() { sed -n 's/^Caught by: //p' "$1"; }

stale=0
for patch in "${patches[@]}"; do
  read -r kind _ name <<<"$(catcher_of "$patch")"
  if ! git apply --check "$patch" 2>/dev/null; then
    problem="no longer applies. Bring it up to date with the code"
  elif [[ ! $kind =~ ^(simulate|simulate-cluster|test)$ ]]; then
    problem="has no valid line 'Caught by:'. The top of scripts/planted-bugs.sh lists the forms"
  elif [[ $kind == test ]] && ! grep -rqF --include='*.rs' "fn $name(" crates tools examples; then
    problem="names the test $name, which does not exist. Name the test that catches it now"
  else
    continue
  fi
  echo "The planted bug ${patch#"$root"/} $problem." >&2
  stale=1
done
((stale == 0)) || exit 1
[[ $mode != --check ]] || { echo "All ${#patches[@]} planted bugs still apply." && exit; }

scratch=$(mktemp -d) planted=
trap '[[ -z $planted ]] || git apply --reverse "$planted"; rm -rf "$scratch"' EXIT
log=$scratch/log
if [[ $mode == scratch ]]; then
  mkdir "$scratch/tree"
  git ls-files -z --cached --others --exclude-standard |
    tar --null --ignore-failed-read -T - -cf - | tar -C "$scratch/tree" -xf -
  cd "$scratch/tree"
fi
export RUST_BACKTRACE=0

# Runs what a patch names, and prints how it failed, if it did. Code that does not compile, a
# simulator that dies and a test that does not run are errors, because they have caught nothing.
failure_of() {
  local options=(--quiet --release --locked --workspace)
  die() { cat "$log" >&2 && echo "$1" >&2 && exit 1; }
  cargo() { scripts/prebuilt-rocksdb.sh cargo "$@" >"$log" 2>&1; }
  if [[ $1 == test ]]; then
    cargo test "${options[@]}" --test "$2" --no-run || die "The test does not compile."
    cargo test "${options[@]}" --test "$2" "$3" || true
    grep -qE '^test result: (FAILED|ok\. [1-9])' "$log" || die "The test $3 did not run."
    ! grep -q '^test result: FAILED' "$log" || echo "failed: $(sed -n '/panicked at/{n;p;q}' "$log" | cut -c1-90)"
  else
    cargo build "${options[@]}" --bin "$1" || die "The simulator does not compile."
    # shellcheck disable=SC2016
    scripts/prebuilt-rocksdb.sh bash -c '"${CARGO_TARGET_DIR:-target}/release/$0" "$@"' "$@" --most-failures 1 >"$log" 2>&1 || true
    grep -q ' passed and ' "$log" || die "The simulator itself died."
    sed -n 's/^\(seed [0-9]* broke [A-Za-z]*\).*/\1/p' "$log" | sort -n -k2 | sed -n 1p
  fi
}

mapfile -t catchers < <(for patch in "${patches[@]}"; do catcher_of "$patch"; done | sort -u)
for catcher in "${catchers[@]}"; do
  # shellcheck disable=SC2086
  failure=$(failure_of $catcher)
  [[ -z $failure ]] || { echo "With no bug planted, $catcher: $failure. Fix that first." >&2 && exit 1; }
done

missed=0
for patch in "${patches[@]}"; do
  catcher=$(catcher_of "$patch")
  git apply "$patch"
  planted=$patch
  # shellcheck disable=SC2086
  failure=$(failure_of $catcher)
  git apply --reverse "$patch"
  planted=
  [[ -n $failure ]] || missed=$((missed + 1))
  printf '%-46s %s: %s\n' "$(basename "$patch" .patch)" "$catcher" "${failure:-MISSED}"
done
echo "$((${#patches[@]} - missed)) of ${#patches[@]} caught"
((missed == 0))
