#!/usr/bin/env bash
# Writes the pins of the newest format again, in tools/upgrades/pins. CONTRIBUTING.md says when that is right.
set -euo pipefail
cd "$(dirname "$0")/.."
UPDATE_PINS=1 "${CARGO:-cargo}" test --release --lib --test lone_replica \
  -p ledgerline-mesh -p ledgerline-order-log -p ledgerline-checkpoints -p ledgerline-engine pins::
git status --short tools/upgrades/pins
