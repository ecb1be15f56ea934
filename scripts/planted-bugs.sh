#!/usr/bin/env bash
# Shows that the tests can fail. Switches on each bug of crates/planted/bugs.txt in turn, and runs
# what must catch it. The seed or test that fails with the bug must then pass without it.
#
#   scripts/planted-bugs.sh [NAME...]          all bugs, or those named
#   scripts/planted-bugs.sh --sample N [SEED]  N of the bugs that a simulator catches within seconds
#   scripts/planted-bugs.sh --check            builds nothing: do the list, the switches and the tests agree?
#
# One build serves all bugs. It shares its dependencies with the usual build, and its binaries go to
# the folder `planted` in the target folder, so that they never replace a release's.
set -euo pipefail
cd "$(dirname "$0")/.."
list=crates/planted/bugs.txt
fail() { echo "$*" >&2 && exit 1; }

declare -A catcher_of
while read -r name catcher; do
  catcher_of[$name]=$catcher
done < <(awk '/^[a-z]/ { name = $1 } sub(/^  Caught by: /, "") { print name, $0 }' $list)
mapfile -t all < <(grep '^[a-z]' $list | sort)

check() {
  local switches tests name kind test
  switches=$(grep -rhzoP --include='*.rs' 'planted!\(\s*"\K[^"]+' --exclude-dir=planted crates | tr '\0' '\n' | sort -u)
  # A suite with a harness of its own names its tests in strings.
  tests=$(grep -rhoP --include='*.rs' '\bfn \K\w+(?=\()|\("\K\w+(?=", )' crates tools examples)
  for name in $switches; do
    [[ -v catcher_of[$name] ]] || fail "Add the planted bug $name to $list, with a line 'Caught by:'."
  done
  for name in "${all[@]}"; do
    grep -qxF "$name" <<<"$switches" ||
      fail "No code has planted!(\"$name\"). Plant it where that code is now, or remove it from $list if the bug cannot be made any more."
    read -r kind _ test <<<"${catcher_of[$name]:-}"
    [[ $kind =~ ^(simulate|simulate-cluster|test)$ ]] || fail "$name has no valid line 'Caught by:'. The top of $list has the forms."
    [[ $kind != test ]] || grep -qxF "$test" <<<"$tests" ||
      fail "$name names the test $test, which does not exist. Name the test that catches it now in $list."
  done
}

# Ranks the bugs by a hash, so that a new bug displaces at most one of the sample.
sample() {
  local name
  awk '/^[a-z]/ { name = $1 } /^  Caught by: simulate/ { fast[name] } /^  Rare/ { delete fast[name] }
    END { for (name in fast) print name }' $list |
    while read -r name; do echo "$(sha256sum <<<"$2 $name") $name"; done | sort | awk -v count="$1" 'NR <= count { print $NF }'
}

check
case ${1:-} in
  --check) echo "All ${#all[@]} planted bugs have a switch and a catcher." && exit ;;
  --sample) mapfile -t names < <(sample "${2:?Say how many bugs to run.}" "${3:-0}") ;;
  '') names=("${all[@]}") ;;
  *) names=("$@") ;;
esac
[[ -n ${LEDGERLINE_PLANTED_PREPARED:-} ]] || LEDGERLINE_PLANTED_PREPARED=1 exec scripts/prebuilt-rocksdb.sh scripts/planted-bugs.sh "$@"

export CARGO_BUILD_BUILD_DIR=${CARGO_TARGET_DIR:-$PWD/target} RUST_BACKTRACE=0
export CARGO_TARGET_DIR=$CARGO_BUILD_BUILD_DIR/planted
options=(--quiet --release --locked --workspace --features ledgerline-planted/bugs)
# With a test among the targets, the dependencies have the features that scripts/check.sh builds them with.
targets=(--test dealing)
for name in "${names[@]}"; do
  [[ -v catcher_of[$name] ]] || fail "$list has no bug named $name."
  read -r kind binary _ <<<"${catcher_of[$name]}"
  if [[ $kind == test ]]; then targets+=(--test "$binary"); else targets+=(--bin "$kind"); fi
done
cargo build "${options[@]}" "${targets[@]}"
log=$(mktemp)
trap 'rm -f "$log"' EXIT

# Runs a catcher, and prints how it failed, if it did. A simulator that dies and a test that does not
# run are errors, because they have caught nothing.
failure_of() {
  if [[ $1 == test ]]; then
    cargo test "${options[@]}" --test "$2" "$3" >"$log" 2>&1 || true
    grep -qE '^test result: (FAILED|ok\. [1-9])' "$log" || fail "$(cat "$log")"$'\n'"The test $3 did not run."
    ! grep -q '^test result: FAILED' "$log" || echo "failed: $(sed -n '/panicked at/{n;p;q}' "$log" | cut -c1-90)"
  else
    "$CARGO_TARGET_DIR/release/$1" "${@:2}" --most-failures 1 >"$log" 2>&1 || true
    grep -q ' passed and ' "$log" || fail "$(cat "$log")"$'\n'"The simulator itself died."
    sed -n 's/^\(seed [0-9]* broke [A-Za-z]*\).*/\1/p' "$log" | sort -n -k2 | sed -n 1p
  fi
}

missed=0
for name in "${names[@]}"; do
  read -ra catcher <<<"${catcher_of[$name]}"
  started=$SECONDS
  failure=$(LEDGERLINE_PLANTED_BUG=$name failure_of "${catcher[@]}")
  if [[ -n $failure ]]; then
    [[ ${catcher[0]} == test ]] || catcher[1]=$(cut -d' ' -f2 <<<"$failure")
    unplanted=$(failure_of "${catcher[@]}")
    [[ -z $unplanted ]] || fail "$(cat "$log")"$'\n'"With no bug planted, ${catcher[*]}: $unplanted. Fix that first."
  else
    missed=$((missed + 1))
  fi
  printf '%-46s %4d s  %s: %s\n' "$name" $((SECONDS - started)) "${catcher_of[$name]}" "${failure:-MISSED}"
done
echo "$((${#names[@]} - missed)) of ${#names[@]} caught"
((missed == 0))
