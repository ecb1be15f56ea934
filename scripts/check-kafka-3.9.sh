#!/usr/bin/env bash
# Runs the tests that lean on Kafka's behaviour against Kafka 3.9, the oldest that Ledgerline supports.
# Further arguments go to the test programs, such as `--test-threads 4`.
set -euo pipefail
cd "$(dirname "$0")/.."
scripts/setup.sh
# The skipped test stages the election of a replica that is not in sync, which only Kafka 4 can hold.
LEDGERLINE_KAFKA=3.9 cargo test --release --locked --workspace --no-fail-fast \
  --test brokers --test kafka_log --test results --test init --test deployment --test local --test secured --test cluster --test lost_disks \
  -- --skip a_deposed_leader_gets_back_in_sync "$@"
