#!/usr/bin/env bash
# Formats, lints and tests this crate, which the workspace's own commands leave out. scripts/check.sh runs it.
set -euo pipefail
cd "$(dirname "$0")"
# A folder of its own, so that it neither waits for the workspace's build nor holds that up.
export CARGO_TARGET_DIR=$PWD/target
cargo fmt --check
cargo clippy --release --locked --all-targets -- -D warnings
cargo test --release --locked --no-fail-fast
