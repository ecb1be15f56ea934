#!/usr/bin/env bash
# Builds what users of the library would: an application that takes this repository's HEAD by a git
# URL, with the newest dependencies that Cargo finds, and every crate from its package.
# It shares nothing with the usual build, so it is for releases, and is not part of scripts/check.sh.
#
#   checks/release/from-scratch.sh LEDGERLINE
set -euo pipefail
ledgerline=$(realpath "${1:?usage: checks/release/from-scratch.sh LEDGERLINE}")
cd "$(dirname "$0")/../.."
root=$PWD
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
export CARGO_TARGET_DIR=$scratch/target CARGO_PROFILE_DEV_DEBUG=0 CARGO_INCREMENTAL=0 PYTHONDONTWRITEBYTECODE=1
# The application's own profile decides its overflow checks. Optimising it would show nothing more.
export CARGO_PROFILE_RELEASE_OPT_LEVEL=0
linked=$root/scripts/prebuilt-rocksdb.sh

(
  cd "$scratch"
  "$ledgerline" new shop --git "file://$root" --rev "$(git -C "$root" rev-parse HEAD)"
  cd shop
  "$linked" cargo test --release
  "$linked" cargo install --locked --path . --root "$scratch"
  "$linked" "${PYTHON:-/usr/bin/python3}" "$root/checks/release/jobs.py" template "$scratch/bin/shop"
)
"$linked" cargo package --locked --workspace
echo "An application builds from the repository's URL, and every crate from its package."
