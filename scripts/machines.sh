#!/usr/bin/env bash
# Runs one machine's share of a trial on separate machines. Run the same command on all of them at
# once, changing only --host. They need Java 17, curl, the binary and the jars, and open ports
# 9000 to 9999. Nothing is secured, so use a private network.
set -euo pipefail

usage() {
  cat <<'TEXT'
Usage: scripts/machines.sh OPTIONS ACTION [ARGUMENTS]

  --host NAME         this machine
  --brokers HOST,...  Kafka; the first three also run controllers
  --loaders HOST,...  load generators; the first creates the ledger, and prints the figures
  --stores HOST,...   S3 servers, which share the load  [the first loader]
  --nodes HOST,...    each shard's first replica in turn, then their second; a host may repeat
  --replicas N        [2]
  --lanes N           [8]
  --wallets N         [40000000]
  --entries N         aged entries, of which each machine of --nodes generates a share  [0]
  --tune NAME=VALUE   a line for the [tuning] section; may be repeated
  --kafka NAME=VALUE  a line for the [kafka] section; may be repeated
  --set NAME=VALUE    a setting for the brokers; may be repeated
  --binary FILE       the ledgerline binary
  --jars DIR          a copy of the folder that `ledgerline local fetch` prints
  --dir DIR           for all data
  --logs DIR          [DIR of --dir]

Actions:
  up                  starts whatever is down, creates the ledger, and returns when it serves
  start               starts whatever is down on this machine, and returns at once
  stop-nodes          stops the nodes, as before another --tune or --binary
  bench ARGUMENTS     sends a load; the arguments go to `ledgerline bench`
  verify [ARGUMENTS]  checks all that was sent against a serial run; with --entries, add
                      `--sample-entries 50` to read only that share of them
  chaos ARGUMENTS     records and checks a load while you break things; see docs/chaos.md
  down                kills everything, and deletes the data
TEXT
}

replicas=2 lanes=8 wallets=40000000 entries=0 logs='' tuning='' kafka='' broker_settings=()
while [[ ${1:-} == --* ]]; do
  case $1 in
    --brokers | --loaders | --stores | --nodes) IFS=, read -ra "${1#--}" <<<"$2" ;;
    --host | --replicas | --lanes | --wallets | --entries | --binary | --jars | --dir | --logs)
      printf -v "${1#--}" %s "$2" ;;
    --tune) tuning+=$2$'\n' ;;
    --kafka) kafka+=$2$'\n' ;;
    --set) broker_settings+=(--set "$2") ;;
    *) usage && exit 2 ;;
  esac
  shift 2
done
(($#)) || { usage && exit 2; }
export LEDGERLINE_JARS=$jars
[[ -v stores ]] || stores=("${loaders[0]}")
logs=${logs:-$dir} config=$dir/ledgerline.toml store=http://${stores[0]}:9090
shards=$((${#nodes[@]} / replicas))
mkdir -p "$dir" "$logs"

join() (IFS=, && echo "$*")
is_first_loader() { [[ $host == "${loaders[0]}" ]]; }

# A killed process holds its ports until its last thread has ended.
is_running() {
  [[ -f $logs/$1.pid && $(cat "/proc/$(<"$logs/$1.pid")"/task/*/stat 2>/dev/null) =~ \)\ [^Z] ]]
}

# Runs a command until it succeeds, for ten minutes at most, and as long again for every
# 500 million entries.
await() {
  local deadline=$((SECONDS + 600 + 600 * entries / 500000000))
  until "$@" >/dev/null 2>&1; do
    ((SECONDS < deadline)) || { echo "gave up waiting for: $*" >&2 && exit 1; }
    sleep 0.3
  done
}

# Starts a ledgerline command in the background under a name, unless it is running.
launch() {
  local name=$1
  shift
  is_running "$name" && return
  "$binary" "$@" >>"$logs/$name.log" 2>&1 </dev/null &
  echo $! >"$logs/$name.pid"
}

kill_all() {
  local file name
  for file in "$logs"/$1.pid; do
    name=$(basename "$file" .pid)
    if is_running "$name"; then kill -KILL "$(<"$file")"; fi
    while is_running "$name"; do sleep 0.05; done
    rm -f "$file"
  done
}

write_config() {
  local index
  for index in "${!stores[@]}"; do
    if ((index == 0)); then echo '[store]'; else echo '[[store.more]]'; fi
    printf 'url = "s3://ledgerline/ledger"\nendpoint = "http://%s:9090"\n' "${stores[index]}"
    echo 'anonymous = true'
  done
  printf '[security]\nallow_insecure_network = true\n'
  printf '[kafka]\nbrokers = [%s]\n' "$(printf '"%s:9092",' "${brokers[@]}")"
  printf 'lanes = %s\n%s[tuning]\n%s' "$lanes" "$kafka" "$tuning"
  for index in "${!nodes[@]}"; do
    printf '[[nodes]]\nname = "node-%s"\nshard = %s\ndir = "node-%s"\n' $index $((index % shards)) $index
    printf 'mesh = "%s:%s"\nhttp = "%s:%s"\n' "${nodes[index]}" $((9200 + index)) "${nodes[index]}" $((9600 + index))
  done
}

start_servers() {
  local index controllers=("${brokers[@]:0:3}")
  local where=(--controllers "$(join "${controllers[@]/%/:9093}")" --host "$host")
  for index in "${!brokers[@]}"; do
    [[ ${brokers[index]} == "$host" ]] || continue
    if ((index < 3)); then
      launch controller local controller "${where[@]}" --port 9093 --dir "$dir/controller"
    fi
    launch broker local broker "${where[@]}" --port 9092 --dir "$dir/broker" --id $index \
      --brokers ${#brokers[@]} "${broker_settings[@]}"
  done
  if [[ " ${stores[*]} " == *" $host "* ]]; then
    launch s3 local s3 --host "$host" --port 9090 --dir "$dir/s3"
  fi
}

await_stores() {
  local server
  for server in "${stores[@]}"; do await curl -fs "http://$server:9090/ledgerline"; done
}

# The machines that make the aged entries, each once.
generators() {
  if ((entries > 0)); then printf '%s\n' "${nodes[@]}" | sort -u | head -n 64; fi
}

generate_entries() {
  local all index
  mapfile -t all < <(generators)
  for index in "${!all[@]}"; do
    [[ ${all[index]} == "$host" ]] || continue
    await_stores
    if curl -fs -o /dev/null "$store/ledgerline/trial/created"; then return; fi
    "$binary" generate --wallets "$wallets" --entries "$entries" --into-config "$config" \
      --part "$index/${#all[@]}"
    curl -fs -X PUT -d generated "$store/ledgerline/trial/generated-$host"
  done
}

create_ledger() {
  [[ -d $dir/tables ]] || "$binary" \
    generate --wallets "$wallets" --entries "$entries" --out "$dir/tables" >/dev/null
  local broker generator
  for broker in "${brokers[@]}"; do await bash -c ": <>/dev/tcp/$broker/9092"; done
  await_stores
  for generator in $(generators); do await curl -fs "$store/ledgerline/trial/generated-$generator"; done
  "$binary" init --config "$config" --from "$dir/tables" >/dev/null
  curl -fs -X PUT -H "Content-Type: text/plain" -d created "$store/ledgerline/trial/created"
}

start_nodes() {
  local index
  for index in "${!nodes[@]}"; do
    if [[ ${nodes[index]} == "$host" ]]; then
      launch "node-$index" node --config "$config" --name "node-$index"
    fi
  done
}

await_nodes() {
  local index
  for index in "${!nodes[@]}"; do
    if [[ ${nodes[index]} == "$host" ]]; then
      await curl -fs "http://$host:$((9600 + index))/readyz"
    fi
  done
}

# The first loader names the start, and the reports come back to it, both through the store.
bench() {
  local index part='' runs run start
  for index in "${!loaders[@]}"; do [[ ${loaders[index]} != "$host" ]] || part=$index; done
  [[ -n $part ]] || return 0
  runs=$(($(cat "$dir/runs" 2>/dev/null || echo 0) + 1))
  echo $runs >"$dir/runs"
  run=$store/ledgerline/trial/run-$runs
  if is_first_loader; then curl -fs -X PUT -H "Content-Type: text/plain" -d $(($(date +%s) + 4)) "$run-start"; fi
  await curl -fs "$run-start"
  start=$(curl -fs "$run-start")
  local together=(--part "$part/${#loaders[@]}" --start-at "$start")
  ((${#loaders[@]} > 1)) || together=()
  "$binary" bench --config "$config" --wallets "$wallets" --entries "$entries" \
    --json "$logs/run-$runs-$part.json" \
    "${together[@]}" "$@" >"$logs/run-$runs.log" 2>&1 || tail -n 3 "$logs/run-$runs.log" >&2
  if ((${#loaders[@]} == 1)); then
    grep -E '^(run|search) ' "$logs/run-$runs.log"
  elif is_first_loader; then
    for ((index = 1; index < ${#loaders[@]}; index++)); do
      await curl -fs -o "$logs/run-$runs-$index.json" "$run-$index"
    done
    "$binary" merge-reports "$logs/run-$runs"-*.json | grep '^run '
  else
    curl -fs -T "$logs/run-$runs-$part.json" "$run-$part"
  fi
}

write_config >"$config"
case $1 in
  up)
    start_servers
    generate_entries
    if is_first_loader; then create_ledger; fi
    await curl -fs "$store/ledgerline/trial/created"
    start_nodes
    await_nodes
    ;;
  start) start_servers && start_nodes ;;
  stop-nodes) kill_all 'node-*' ;;
  bench) bench "${@:2}" ;;
  verify)
    if is_first_loader; then
      rm -rf "$dir/snapshot"
      final=(--final-snapshot "$dir/snapshot")
      ((entries == 0)) || final=(--stream-snapshot)
      "$binary" verify --config "$config" --from "$dir/tables" "${final[@]}" "${@:2}" | tail -n 3
    fi
    ;;
  chaos)
    if is_first_loader; then
      rm -rf "$dir/chaos"
      "$binary" chaos --config "$config" --from "$dir/tables" --wallets "$wallets" --dir "$dir/chaos" "${@:2}"
    fi
    ;;
  down)
    kill_all '*'
    rm -rf "$dir"/{node-*,broker,controller,s3,snapshot,chaos,runs}
    ;;
  *) usage && exit 2 ;;
esac
