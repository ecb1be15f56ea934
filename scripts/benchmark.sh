#!/usr/bin/env bash
# Builds Ledgerline, starts a ledger on this machine, sends it a load, verifies it, and prints the
# figures last. Every version is timed with this script, so options are added and never changed.
set -euo pipefail

usage() {
  cat <<'TEXT'
Usage: scripts/benchmark.sh [OPTIONS]

  --app FILE.sql      runs Tallyway from this file, such as examples/sql/tallyway.sql
  --wallets N         wallets in the starting tables, with a merchant for every 20  [40000000]
  --entries N         aged entries in the starting tables, 50 bytes each per copy   [0]
  --shards N          [4]
  --replicas N        [2]
  --brokers N         with 0, there is no Kafka, and events are posted               [3]
  --native            no brokers: Kafka clients use the ledger's own topics; also with --embedded
  --posted            posts events to the nodes over HTTP, with keys and hedging
  --unsynced-sources  brokers do not fsync the sources
  --embedded          one `serve` process and its HTTP batch API, instead of a cluster
  --cpus LIST         confines the embedded ledger to these CPUs, such as 0-7
  --rate N[,N]        events a second; several are run in turn on one ledger         [250000]
  --load NAME[,NAME]  standard, uniform, hot-merchant, zipf-wallets, all-fx,
                      one-group, moving or uneven                                    [standard]
  --seconds N         measured seconds of each run                                   [60]
  --warmup N          seconds before the first run is measured                       [20]
  --search            finds the highest held rate, starting from --rate
  --fault KIND-ROLE   kill, pause or wipe one node, broker or log server halfway through
                      the first run: kill-node, pause-broker, wipe-log and so on;
                      kill-nodes kills every node of a cluster, and pause-s3 freezes its store
  --fault-at N        the measured second in which it begins                         [halfway]
  --fault-seconds N   how long it stays down                                         [5]
  --tune NAME=VALUE   a line for the ledger's [tuning] section; may be repeated
  --up 'WORDS'        more arguments for `ledgerline local up` or `ledgerline serve`
  --bench 'WORDS'     more arguments for `ledgerline bench`
  --dir DIR           works in a new folder under DIR, and deletes that afterwards   [$TMPDIR]
  --out DIR           keeps the JSON report and the logs here
  --no-build          uses the binary that is already built
  --build-only        builds, and stops

A figure counts only if the last line says that verify passed; otherwise the exit status is not 0.
A rate that is not held is a figure like any other. CPU figures cover all processes of a role:
divide node_cpu_us by the replicas for the cost of one. Allow 1 GB of disk a million events.
TEXT
}

fail() {
  echo "benchmark: $*" >&2
  exit 1
}

wallets=40000000 entries=0 shards=4 replicas=2 brokers=3 rate=250000 load=standard seconds=60 warmup=20
app='' embedded='' native='' posted='' cpus='' fault='' fault_at='' fault_seconds=5 dir=${TMPDIR:-/tmp} out='' build=yes
up_arguments=() bench_arguments=()

parse_options() {
  local words
  while (($#)); do
    case $1 in
      --embedded) embedded=yes ;;
      --posted) posted=yes ;;
      --native) native=yes ;;
      --unsynced-sources) up_arguments+=(--unsynced-sources) ;;
      --search) bench_arguments+=(--search) ;;
      --no-build) build=no ;;
      --build-only) build=only ;;
      -h | --help) usage && exit ;;
      *)
        (($# >= 2)) || fail "$1 is unknown or needs a value; see --help"
        case $1 in
          --app | --wallets | --entries | --shards | --replicas | --brokers | --cpus | --rate | --load | --seconds | \
            --warmup | --fault | --dir | --out) printf -v "${1#--}" %s "$2" ;;
          --fault-at) fault_at=$2 ;;
          --fault-seconds) fault_seconds=$2 ;;
          --tune) up_arguments+=(--tune "$2") ;;
          --up) read -ra words <<<"$2" && up_arguments+=("${words[@]}") ;;
          --bench) read -ra words <<<"$2" && bench_arguments+=("${words[@]}") ;;
          *) fail "$1 is unknown; see --help" ;;
        esac
        shift
        ;;
    esac
    shift
  done
  [[ $seconds$warmup$fault_seconds$fault_at =~ ^[0-9]+$ ]] || fail "times are whole seconds"
  [[ $fault =~ ^((kill|pause|wipe)-(node|broker|log)|kill-nodes|pause-s3)?$ ]] || fail "--fault $fault is unknown; see --help"
  if [[ -n $native ]]; then
    brokers=0
  elif [[ -n $embedded || $brokers == 0 ]]; then
    posted=yes
    [[ -n $embedded ]] || up_arguments+=(--no-topics)
  fi
  if [[ -n $app ]]; then
    ((entries == 0)) || fail "--entries needs the built-in Tallyway; leave it or --app out"
    [[ -n $embedded ]] || up_arguments+=(--app)
    up_arguments+=("$app")
  fi
  [[ -n $embedded || -z $cpus ]] || fail "--cpus goes with --embedded"
  [[ -z $embedded || $fault =~ ^((kill|pause)-node)?$ ]] ||
    fail "an embedded ledger's faults are kill-node and pause-node"
}

build_binary() (
  cd "$root"
  if [[ -f scripts/setup.sh ]]; then bash scripts/setup.sh; fi
  # The setup may have just installed Rust.
  PATH=$PATH:${CARGO_HOME:-$HOME/.cargo}/bin
  cargo build --release --package ledgerline-cli
  if [[ -z $embedded ]]; then "$built" local fetch >/dev/null; fi
)

# Prints one field of the first process with this role in cluster.json, or of those in a range.
process_field() {
  tr -d '\n' <"$ledger/cluster.json" | grep -o "{[^{}]*\"role\": *\"$1\"[^{}]*}" |
    sed -nE "${3:-1}s/.*\"$2\": *\"?([^\",}]*[^\",} ]).*/\1/p"
}

is_alive() {
  [[ $(cat "/proc/$1"/task/*/stat 2>/dev/null) =~ \)\ [^Z] ]]
}

embedded_is_ready() (
  exec 2>/dev/null
  exec 3<>"/dev/tcp/127.0.0.1/$port" || exit
  printf 'GET /readyz HTTP/1.0\r\n\r\n' >&3
  read -r -t 5 _ status _ <&3 && [[ $status == 200 ]]
)

# Starts the ledger, or whatever of it is down. The arguments matter only the first time.
bring_up() {
  if [[ -z $embedded ]]; then
    "$ledgerline" local up --dir "$ledger" --shards "$shards" --replicas "$replicas" \
      --brokers "$brokers" "$@"
    return
  fi
  ${cpus:+taskset -c "$cpus"} "$ledgerline" serve --dir "$ledger" --listen "127.0.0.1:$port" "$@" \
    >>"$work/serve.log" 2>&1 &
  local pid=$!
  disown "$pid"
  echo "$pid" >"$work/serve.pid"
  until embedded_is_ready; do
    is_alive "$pid" || fail "serve stopped: $(tail -n 5 "$work/serve.log")"
    sleep 0.1
  done
  echo "{\"processes\": [{\"role\": \"node\", \"pid\": $pid}]}" >"$work/cluster.json"
  mv "$work/cluster.json" "$ledger/"
}

inject_fault() {
  local role=${fault#*-} pid folder pids
  pid=$(process_field "${role%s}" pid)
  mapfile -t pids < <(if [[ $role == nodes ]]; then process_field node pid '1,$'; else echo "$pid"; fi)
  folder=$(process_field "${role%s}" dir)
  sleep $((warmup + ${fault_at:-seconds / 2}))
  echo "Fault: $fault, process ${pids[*]}, for $fault_seconds s"
  if [[ $fault == pause-* ]]; then
    kill -STOP "$pid"
    sleep "$fault_seconds"
    kill -CONT "$pid"
    return
  fi
  kill -KILL "${pids[@]}"
  for pid in "${pids[@]}"; do
    while is_alive "$pid"; do sleep 0.05; done
  done
  if [[ $fault == wipe-* ]]; then
    [[ $folder == "$ledger"/* ]] || fail "refusing to wipe $folder, which is not in $ledger"
    rm -rf "$folder"
  fi
  sleep "$fault_seconds"
  local since_ms
  since_ms=$(date +%s%3N)
  bring_up
  echo " back_after_ms=$(($(date +%s%3N) - since_ms))" >"$work/recovery"
}

run_load() {
  if [[ -n $posted ]]; then bench_arguments+=(--posted --record "$work/recording"); fi
  if [[ -n $fault ]]; then
    bench_arguments+=(--max-wait $((fault_seconds + 60)) --patience $((fault_seconds + 60)))
    inject_fault &
    injector=$!
  fi
  "$ledgerline" bench --config "$ledger/ledgerline.toml" --processes "$ledger/cluster.json" \
    --wallets "$wallets" --rate "$rate" --load "$load" --seconds "$seconds" --warmup "$warmup" \
    --entries "$entries" --json "$work/report.json" "${bench_arguments[@]}" | tee "$work/bench.log"
  if [[ -n $injector ]]; then wait "$injector" || fail "the fault, or the repair after it, failed"; fi
  injector=
}

verify() {
  local final=(--final-snapshot "$work/snapshot")
  # A large snapshot would take more of the disk than the ledger does.
  ((entries == 0 && ${rate##*,} * (warmup + seconds) <= 50000000)) || final=(--stream-snapshot)
  "$ledgerline" verify --config "$ledger/ledgerline.toml" --from "$work/tables" \
    ${posted:+--recording "$work/recording"} "${final[@]}" >"$work/verify.log"
}

take_down() {
  if [[ -n $injector ]]; then
    kill "$injector" 2>/dev/null
    wait "$injector"
  fi
  if [[ -f $work/serve.pid ]]; then
    local pid
    pid=$(<"$work/serve.pid")
    kill -KILL "$pid" 2>/dev/null
    while is_alive "$pid"; do sleep 0.05; done
  elif [[ -f $ledger/ledgerline.toml ]]; then
    "$ledgerline" local down --dir "$ledger" >/dev/null
  fi
}

# Every log but Kafka's segment files, which are named by their offsets.
list_logs() {
  (cd "$work" && find . -maxdepth 3 -name '*.log' ! -name '[0-9]*')
}

finish() {
  local status=$? log shape="shards=$shards replicas=$replicas brokers=$brokers${posted:+ posted}"
  set +e
  trap '' INT TERM HUP PIPE
  local disk_mib
  disk_mib=$(du -sm "$ledger" 2>/dev/null | cut -f1)
  if ((status != 0)); then
    list_logs | grep -E 'node|serve\.log' | while read -r log; do
      grep -HEi 'error|panic' "$work/$log" | tail -n 2 | cut -c1-400
    done
  fi
  take_down
  if [[ -n $out ]] && mkdir -p "$out"; then
    cp "$work/report.json" "$out/" 2>/dev/null
    list_logs | tar -cC "$work" -T - | tar -xC "$out"
  fi
  if [[ -n $embedded ]]; then shape="embedded${cpus:+ cpus=$cpus}"; fi
  shape+=${native:+ native}${app:+ app=${app##*/}}
  if ((entries > 0)); then shape+=" entries=$entries"; fi
  echo "ledger $shape wallets=$wallets cores=$(nproc) start_s=${start_seconds:--}" \
    "disk_mib=${disk_mib:--}${fault:+ fault=$fault}$(cat "$work/recovery" 2>/dev/null)"
  grep -sE '^(run|search) ' "$work/bench.log"
  grep -s '^verify passed' "$work/verify.log" || echo "NOT verified, so these figures do not count"
  rm -rf "$work"
  exit "$status"
}

parse_options "$@"
root=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd)
built=$(cd "$root" && realpath -m "${CARGO_TARGET_DIR:-target}/release/ledgerline")
if [[ $build != no ]]; then build_binary; fi
if [[ $build == only ]]; then exit; fi
[[ -x $built ]] || fail "$built is missing; leave --no-build out"

mkdir -p "$dir"
work=$(realpath "$(mktemp -d "$dir/ledgerline-benchmark.XXXXXX")")
ledger=$work/ledger injector=''
trap finish EXIT
trap 'exit 130' INT TERM HUP
# A copy, so that a build in the meantime does not change what a restarted node runs.
ledgerline=$work/ledgerline
cp "$built" "$ledgerline"
is_free() { ! (: <>"/dev/tcp/127.0.0.1/$1") 2>/dev/null; }
until port=$((10000 + RANDOM % 9000)) && is_free "$port" && is_free $((port + 1)); do :; done
if [[ -n $embedded && -n $native ]]; then up_arguments+=(--kafka-listen "127.0.0.1:$((port + 1))"); fi

"$ledgerline" generate --wallets "$wallets" --entries "$entries" --out "$work/tables"
SECONDS=0
bring_up --from "$work/tables" "${up_arguments[@]}"
start_seconds=$SECONDS
run_load
verify
