#!/usr/bin/env bash
# Runs every check: format, licences, layout, linters, clippy, docs, tests, and what surrounds the binary.
#
#   scripts/check.sh [--fast]    # --fast: format, layout, linters, clippy, 300 seeds, and the quick tests
#
# One profile serves them all. RocksDB is prebuilt where it can be; see scripts/prebuilt-rocksdb.sh.
set -euo pipefail
cd "$(dirname "$0")/.."
case $* in
  '' | --fast) ;;
  *) echo "usage: scripts/check.sh [--fast]" >&2 && exit 2 ;;
esac
if [[ -z ${LEDGERLINE_CHECK_PREPARED:-} ]]; then
  scripts/setup.sh
  if command -v rustup >/dev/null && ! { cargo fmt --version && cargo clippy --version; } >/dev/null 2>&1; then
    rustup component add rustfmt clippy
  fi
  LEDGERLINE_CHECK_PREPARED=1 exec scripts/prebuilt-rocksdb.sh scripts/check.sh "$@"
fi

# The test binaries that start no Java and end within seconds. One that is not listed counts as slow.
quick=(messages renewal consumer_groups sequences topic_store requests checkpointing state_store tables mesh forgery publisher batches transactions versions
  indexes emits output_partitions decoded lone_replica timers confluent
  config backpressure hand_over admission embedded_order_log hosts tokens strangers contract parser tutorial new reference model load verify)
# These take longest, and so start first.
longest=(cluster native lost_disks real_nodes simulation heavy bench log_servers poison local checkpoint_store embedded
  kafka_log divergence log results)

# Cargo runs one test binary at a time, and most spend their time waiting for a last test or two.
# So several run at once here, with no more tests in flight than there are cores.
jobs=$((($(nproc) + 7) / 8))
export RUST_TEST_THREADS=${RUST_TEST_THREADS:-$(($(nproc) / jobs))}

# Runs one suite. If it fails, its output is printed and kept.
suite() {
  local log status=0 test=(cargo test --release --locked --workspace --no-fail-fast)
  local built=${CARGO_TARGET_DIR:-target}/release
  log=$(mktemp -t "ledgerline-check-$1-XXXX.log")
  case $1 in
    lib | bins | doc) "${test[@]}" "--$1" ;;
    few_seeds) "$built/simulate" 0..300 ;;
    franz_go) "${test[@]}" --test bench -- --ignored franz_go ;;
    operations | independent | old-ledgers | formats | release) "checks/$1/run.sh" "$built/ledgerline" ;;
    power_cuts) checks/independent/run.sh --power-cuts "$built/ledgerline" ;;
    outputs_and_timers) checks/independent/run.sh --outputs "$built/ledgerline" ;;
    scopes_and_indexes) checks/independent/run.sh --scopes "$built/ledgerline" ;;
    random_programs) tools/fuzz/run.sh "$built/ledgerline-fuzz" ;;
    # These would take every core, and no clock matters to them.
    simulation | real_nodes) nice -n 19 "${test[@]}" --test "$1" ;;
    # Each of their tests is a cluster under load, which needs two or three cores.
    cluster | native) RUST_TEST_THREADS=$(((RUST_TEST_THREADS + 1) / 2)) "${test[@]}" --test "$1" ;;
    *) "${test[@]}" --test "$1" ;;
  esac >"$log" 2>&1 </dev/null || status=1
  if ((status)); then cat "$log"; else grep -E '^skipped: |NOT checked' "$log" || true; fi
  if ((status)); then
    printf 'FAILED %4d s  %s. Its output is in %s\n' $SECONDS "$1" "$log"
  else
    rm "$log" && printf 'ok     %4d s  %s\n' $SECONDS "$1"
  fi | tee -a "$summary"
  return $status
}

run_suites() {
  summary=$(mktemp)
  trap 'rm -f "$summary"' EXIT
  export summary && export -f suite
  # shellcheck disable=SC2016
  printf '%s\n' "$@" | awk '!seen[$0]++' | xargs -P "$jobs" -n 1 bash -c 'suite "$0"' ||
    { echo && grep ^FAILED "$summary"; exit 1; }
}

cargo fmt --all --check
scripts/layout.sh
scripts/lint.sh
scripts/docs.sh
scripts/planted-bugs.sh --check
if [[ $* == --fast ]]; then
  cargo clippy --release --locked --workspace --all-targets -- -D warnings
  cargo test --release --locked --workspace --no-run --quiet --lib "${quick[@]/#/--test=}"
  # On a disk these tests mostly wait for fsync. The full check runs them there.
  if (($(df -k --output=avail /dev/shm 2>/dev/null | tail -1) + 0 > 4 << 20)); then export TMPDIR=/dev/shm; fi
  run_suites few_seeds "${quick[@]}" lib
  echo "The fast checks passed in $SECONDS s. Run scripts/check.sh before you send a change."
  exit
fi

scripts/licences.sh
cargo build --release --locked --workspace --all-targets
cargo clippy --release --locked --workspace --all-targets -- -D warnings
RUSTDOCFLAGS='-D warnings' cargo doc --release --locked --workspace --no-deps
# Its build would hold up every suite that calls cargo, so it goes first.
scripts/planted-bugs.sh --sample 12
mapfile -t all < <(cargo metadata --locked --no-deps --format-version 1 |
  grep -o '"kind":\["test"],"crate_types":\["bin"],"name":"[^"]*' | sed 's/.*"//')
((${#all[@]} > ${#quick[@]})) || { echo "Cargo did not list the test binaries." >&2 && exit 1; }
if command -v go >/dev/null; then
  all+=(franz_go)
else
  echo "Go is not installed, so the settings for franz-go were not tested." >&2
fi
run_suites operations independent "${longest[@]}" power_cuts outputs_and_timers scopes_and_indexes old-ledgers formats release random_programs doc "${all[@]}" lib bins
echo "These bugs are still open. docs/reference/known-issues.md describes them."
checks/known-bugs/run.sh "${CARGO_TARGET_DIR:-target}/release/ledgerline"
echo "All checks passed in $SECONDS s."
