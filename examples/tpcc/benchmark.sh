#!/usr/bin/env bash
# Times TPC-C's mix on Ledgerline, checks its tables, and then times a tuned PostgreSQL on the same starting tables.
#
#   examples/tpcc/benchmark.sh [--warehouses 32] [--rates "20000 40000 100000"] [--remote-orders "standard 0 10 100"]
#     [--seconds 30] [--shards 0] [--clients "32 96"] [--memory-mib 16384] [--binary FILE] [--port 17000]
#
# Each rate is run with each share of remote orders. With --shards the ledger is a local cluster of two replicas,
# and otherwise it is one process, like PostgreSQL. --clients "" leaves PostgreSQL out. TMPDIR needs 400 MB for each warehouse.
set -euo pipefail
here=$(dirname "$(realpath "$0")")
declare -A option=([warehouses]=32 [rates]="20000 40000 100000" [remote-orders]=standard [seconds]=30 [shards]=0
  [clients]="32 96" [memory-mib]=16384 [binary]="" [port]=17000)
while (($#)); do
  [[ $1 == --?* && $# -ge 2 && -v option[${1#--}] ]] || { sed -n '2,8s/^# \?//p' "$0" >&2 && exit 2; }
  option[${1#--}]=$2 && shift 2
done
tpcc=${option[binary]}
if [[ -z $tpcc ]]; then
  (cd "$here/../.." && cargo build --release --locked --workspace --bin tpcc)
  tpcc=$(cd "$here/../.." && realpath "${CARGO_TARGET_DIR:-target}/release/tpcc")
fi
# shellcheck source=postgres/server.sh
source "$here/postgres/server.sh"
work=$(mktemp -d -t tpcc-XXXXXX) server='' figures=()
config=$work/ledger/ledgerline.toml

stop_ledger() {
  [[ -z $server ]] || { kill -9 "$server" && wait "$server"; } 2>/dev/null || true
  [[ ! -e $work/ledger/cluster.json ]] || "$tpcc" local down --dir "$work/ledger" >&2
  server='' && rm -rf "$work/ledger"
}
trap 'stop_ledger; stop_postgres "$work/postgres"; rm -rf "$work"; printf "%s\n" "${figures[@]}"' EXIT

# measure LABEL COMMAND...: keeps the command's last line, with how many of the machine's cores were busy meanwhile.
measure() {
  # shellcheck disable=SC2016
  local busy=(awk '/^cpu / { print $2 + $3 + $4 + $7 + $8 }' /proc/stat) before began=$SECONDS line
  before=$("${busy[@]}")
  line=$("${@:2}" | tail -1)
  figures+=("$1: ${line#transactions: }; $((($("${busy[@]}") - before) / $(getconf CLK_TCK) / (SECONDS - began))) cores busy")
  echo "${figures[-1]}" >&2
}

"$tpcc" generate --warehouses "${option[warehouses]}" --out "$work/tables"
if ((option[shards])); then
  "$tpcc" local up --dir "$work/ledger" --from "$work/tables" --shards "${option[shards]}" --replicas 2 --brokers 0 --no-topics \
    --no-s3 --port-base "${option[port]}" --tune memory_mib=$((${option[memory-mib]} / option[shards])) >&2
else
  "$tpcc" serve --dir "$work/ledger" --from "$work/tables" --listen "127.0.0.1:${option[port]}" --memory-mib "${option[memory-mib]}" >&2 &
  server=$!
  until curl -fs --noproxy '*' -o /dev/null "127.0.0.1:${option[port]}/readyz"; do kill -0 $server && sleep 0.2 || exit; done
fi
for remote in ${option[remote-orders]}; do
  share=()
  [[ $remote == standard ]] || share=(--remote-orders "$remote")
  for rate in ${option[rates]}; do
    measure "Ledgerline, remote $remote" "$tpcc" bench --config "$config" --warehouses "${option[warehouses]}" --rate "$rate" \
      --seconds "${option[seconds]}" "${share[@]}"
  done
done
"$tpcc" snapshot export --config "$config" --out "$work/export" --format parquet >&2
stop_ledger
figures+=("$("$here/checks/python.sh" "$here/checks/conditions.py" "$work/export")")
rm -r "$work/export"

run_pgbench() {
  local run=(pgbench -n -M prepared -f "$here/postgres/mix.pgbench" -D "warehouses=${option[warehouses]}"
    -D "remote=${1/standard/-1}" -c "$2" -j 8 --max-tries 10)
  "${run[@]}" -T 5 >/dev/null &&
    "${run[@]}" -T "${option[seconds]}" | awk '/^latency average/ { ms = $4 } /^tps/ { printf "finished %d/s, mean %s ms\n", $3, ms }'
}
[[ -n ${option[clients]} ]] || exit 0
# Each commit is synced, as each of Ledgerline's results is. No checkpoint falls into a short run.
start_postgres "$work/postgres" "$work/tables" "shared_buffers=${option[memory-mib]}MB" max_connections=1000 wal_buffers=256MB \
  max_wal_size=32GB checkpoint_timeout=30min wal_level=minimal max_wal_senders=0 wal_compression=lz4 jit=off random_page_cost=1.1 \
  plan_cache_mode=force_generic_plan max_parallel_workers_per_gather=0 maintenance_work_mem=1GB autovacuum_naptime=5s autovacuum_vacuum_cost_delay=0
for remote in ${option[remote-orders]}; do
  for clients in ${option[clients]}; do
    measure "PostgreSQL, remote $remote, $clients clients" run_pgbench "$remote" "$clients"
  done
done
