#!/usr/bin/env bash
# Runs the tests that lean on Kafka's behaviour against Kafka 3.9, the oldest that Ledgerline supports.
# Further arguments go to the test programs, such as `--test-threads 4`.
set -euo pipefail
cd "$(dirname "$0")/.."
scripts/setup.sh
LEDGERLINE_KAFKA=3.9 cargo test --release --locked --workspace --no-fail-fast \
  --test brokers --test kafka_log --test results --test init --test local --test secured --test cluster -- "$@"
