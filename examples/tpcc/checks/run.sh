#!/usr/bin/env bash
# Checks TPC-C on a local cluster under faults, with DuckDB and against PostgreSQL. It takes 20 ports.
#
#   examples/tpcc/checks/run.sh BINARY FIRST_PORT
set -euo pipefail
here=$(dirname "$(realpath "$0")")
tpcc=$(realpath "$1")
# shellcheck source=../postgres/server.sh
source "$here/../postgres/server.sh"
work=$(mktemp -d -t tpcc-XXXXXX)
trap '"$tpcc" local down --dir "$work/ledger" >/dev/null 2>&1 || true; stop_postgres "$work/postgres"; rm -rf "$work"' EXIT

"$tpcc" generate --warehouses 2 --out "$work/tables"
start_postgres "$work/postgres" "$work/tables" fsync=off jit=off shared_buffers=512MB random_page_cost=1.1 plan_cache_mode=force_generic_plan
"$tpcc" local up --dir "$work/ledger" --from "$work/tables" --shards 2 --replicas 2 --brokers 0 --no-topics --no-s3 \
  --port-base "$2" --tune memory_mib=1024 >/dev/null
"$here/python.sh" "$here/faults.py" "$tpcc" "$work" || { tail -n 30 "$work"/ledger/node-*/output.log && exit 1; }
