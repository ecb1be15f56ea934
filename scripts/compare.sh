#!/usr/bin/env bash
# Sends Tallyway's standard load to a new, tuned PostgreSQL or TigerBeetle, checks its balances, and prints the figures last.
#
#   scripts/compare.sh --runs "RATE:CLIENTS:BATCH ..." [--postgres BIN_FOLDER | --tigerbeetle BINARY] [--ids "random ordered"]
#     [--wallets 40000000] [--seconds 60] [--warmup 10] [--memory-gib 24] [--binary FILE] [--port 17000]
#
# A run offers RATE events a second on CLIENTS connections, with at most BATCH in a request (up to 7000 for TigerBeetle).
# A rate that the database cannot reach shows its top rate. Each word of --ids gets all runs, and starts with no earlier events.
# --runs rules compares PostgreSQL's answers with Tallyway's serial model instead. The default is the installed PostgreSQL.
set -euo pipefail
root=$(realpath "$(dirname "$0")/..")
usage() { sed -n '2,9s/^# \?//p' "$0" >&2 && exit 2; }
declare -A option=([runs]="" [postgres]="" [tigerbeetle]="" [ids]="random ordered" [wallets]=40000000 [seconds]=60 [warmup]=10
  [memory-gib]=24 [binary]="" [port]=17000)
while (($#)); do
  [[ $1 == --?* && $# -ge 2 && -v option[${1#--}] ]] || usage
  option[${1#--}]=$2 && shift 2
done
[[ ${option[runs]} =~ ^(rules|([0-9]+:[0-9]+:[0-9]+ *)+)$ && ${option[ids]} =~ ^((random|ordered) *)+$ ]] || usage
if [[ -z ${option[binary]} ]]; then
  (cd "$root" && cargo build --release --locked --package ledgerline-compare)
  option[binary]=$(cd "$root" && realpath "${CARGO_TARGET_DIR:-target}/release/compare")
fi
# shellcheck source=../examples/tpcc/postgres/server.sh
source "$root/examples/tpcc/postgres/server.sh"
sql=$root/tools/compare/postgres PATH=${option[postgres]:+$(realpath "${option[postgres]}"):}$PATH
work=$(mktemp -d -t compare-XXXXXX) server='' figures=()
compare=("${option[binary]}" --wallets "${option[wallets]}")

stop_tigerbeetle() {
  [[ -z $server ]] || { kill -9 "$server" && wait "$server"; } 2>/dev/null || true
  server='' && rm -f "$work/tigerbeetle"
}
trap 'stop_tigerbeetle; stop_postgres "$work/postgres"; rm -rf "$work"; printf "%s\n" "${figures[@]}"' EXIT

# One replica, with direct I/O. A third of its memory caches accounts.
start_tigerbeetle() {
  "${option[tigerbeetle]}" format --cluster=0 --replica=0 --replica-count=1 "$work/tigerbeetle"
  "${option[tigerbeetle]}" start "--addresses=127.0.0.1:${option[port]}" --experimental "--memory=${option[memory-gib]}GiB" \
    "$work/tigerbeetle" 2>"$work/log" &
  server=$!
  until sleep 0.2 && grep -q 'listening on' "$work/log"; do kill -0 $server || { cat "$work/log" && exit 1; }; done
  "${compare[@]}" load
}

if [[ -n ${option[tigerbeetle]} ]]; then
  # TigerBeetle's Python package carries the C library on which all its clients are built.
  "$root/scripts/python-environment.sh" "$work/client" "$root/tools/compare/requirements.txt"
  compare+=(--tigerbeetle "127.0.0.1:${option[port]}" --library "$(find "$work/client" -path "*/$(uname -m)-linux-gnu*/libtb_client.so")")
  figures+=("$("${option[tigerbeetle]}" version), ${option[wallets]} wallets")
else
  # Each commit is synced, as each of Ledgerline's results is. No checkpoint falls into a short run.
  start_postgres "$work/postgres" "$work" "shared_buffers=${option[memory-gib]}GB" max_connections=300 wal_buffers=256MB \
    max_wal_size=32GB checkpoint_timeout=30min wal_level=minimal max_wal_senders=0 wal_compression=lz4 jit=off random_page_cost=1.1 \
    plan_cache_mode=force_generic_plan deadlock_timeout=100ms maintenance_work_mem=2GB max_parallel_maintenance_workers=7 \
    max_parallel_workers_per_gather=7 autovacuum_naptime=5s autovacuum_vacuum_cost_delay=0
  compare+=(--postgres "host=$PGHOST user=$PGUSER dbname=$PGDATABASE")
  figures+=("$(postgres --version), ${option[wallets]} wallets")
  "${compare[@]}" load
fi
if [[ ${option[runs]} == rules ]]; then
  "${compare[@]}" check-rules
  exit
fi

for ids in ${option[ids]}; do
  if [[ -n ${option[tigerbeetle]} ]]; then stop_tigerbeetle && start_tigerbeetle; else psql -Xqc 'TRUNCATE entries'; fi
  for run in ${option[runs]}; do
    IFS=: read -r rate clients batch <<<"$run"
    arguments=(--rate "$rate" --clients "$clients" --batch "$batch" --seconds "${option[seconds]}" --warmup "${option[warmup]}")
    [[ $ids == random ]] || arguments+=(--ordered-ids)
    line=$("${compare[@]}" run "${arguments[@]}")
    figures+=("$ids ids, $clients x $batch: $line")
    echo "${figures[-1]}" >&2
  done
done
