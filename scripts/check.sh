#!/usr/bin/env bash
# Runs every check: format, licences, clippy, docs, tests, and what surrounds the binary. One profile
# serves them all, so that RocksDB is compiled once.
set -euo pipefail
cd "$(dirname "$0")/.."
scripts/setup.sh
if command -v rustup >/dev/null && ! { cargo fmt --version && cargo clippy --version; } >/dev/null 2>&1; then
  rustup component add rustfmt clippy
fi

cargo fmt --all --check
scripts/licences.sh
scripts/layout.sh
cargo build --release --locked --workspace --all-targets
cargo clippy --release --locked --workspace --all-targets -- -D warnings
RUSTDOCFLAGS='-D warnings' cargo doc --release --locked --workspace --no-deps
cargo test --release --locked --workspace --no-fail-fast
if command -v go >/dev/null; then
  cargo test --release --locked --workspace --test bench -- --ignored franz_go
else
  echo "Go is not installed, so the settings for franz-go were not tested." >&2
fi
checks/operations/run.sh "${CARGO_TARGET_DIR:-target}/release/ledgerline"
checks/upgrade/run.sh "${CARGO_TARGET_DIR:-target}/release/ledgerline"
