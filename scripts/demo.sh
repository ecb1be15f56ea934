#!/usr/bin/env bash
# Builds Ledgerline and runs its demo. Arguments go to `ledgerline demo`.
set -euo pipefail
cd "$(dirname "$0")/.."
scripts/setup.sh --demo
cargo build --release --locked --package ledgerline-cli
exec "${CARGO_TARGET_DIR:-target}/release/ledgerline" demo "$@"
