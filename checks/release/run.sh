#!/usr/bin/env bash
# Checks the packaging with the build that scripts/check.sh has made, and compiles only an application.
# from-scratch.sh has the slow rest, for a real release.
#
#   checks/release/run.sh LEDGERLINE
set -euo pipefail
ledgerline=$(realpath "${1:?usage: checks/release/run.sh LEDGERLINE}")
cd "$(dirname "$0")/../.."
root=$PWD python=${PYTHON:-/usr/bin/python3}
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
export PYTHONDONTWRITEBYTECODE=1

check_crates() {
  cargo package --quiet --locked --workspace --allow-dirty --no-verify --exclude-lockfile --target-dir "$scratch/crates"
  "$python" checks/release/crates.py includes "$scratch"/crates/package/*.crate
}

# Cargo would compile every dependency again of the server for another workspace, so this calls rustc for that.
check_template() (
  mapfile -t libraries < <(cargo build --quiet --release --locked --workspace --test new --message-format json |
    "$python" checks/release/crates.py externs ledgerline ledgerline_api serde)
  cd "$scratch" && "$ledgerline" new shop >/dev/null && cd shop
  cargo fmt --all --check
  cargo test --quiet --jobs 2 --target-dir "$scratch/rules" --package shop-rules | tee tests.txt
  grep -q '^test result: ok. [1-9]' tests.txt
  compile=(rustc --edition 2024 -D warnings -C overflow-checks -C strip=debuginfo "${libraries[@]}")
  "${compile[@]}" rules/src/lib.rs --crate-type lib --crate-name rules
  "${compile[@]}" src/main.rs --extern rules=librules.rlib -o shop
  "$python" "$root/checks/release/jobs.py" template ./shop
)

check_crates
check_template
scripts/release.sh --binary "$ledgerline" --out "$scratch/dist"
checks/release/install.sh "$scratch/dist"
