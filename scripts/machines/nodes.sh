# shellcheck shell=bash
# Part of machines.sh: starting nodes, and what is done to them under load.

# The ledger has the first so many of --nodes and --spares, and node N always the same machine.
choose_nodes() {
  shards=$1 nodes=("${all_nodes[@]:0:$1 * replicas}")
  ((${#nodes[@]} == shards * replicas)) || { echo "$shards shards need more --spares" >&2 && exit 2; }
}

own_nodes() {
  local index
  for index in "${!nodes[@]}"; do [[ ${nodes[index]} != "$host" ]] || echo "$index"; done
}

url_of() { echo "http://${nodes[$1]}:$((ports + 600 + $1))"; }

start_nodes() {
  local index
  for index in $(own_nodes); do
    launch "node-$index" "${versioned[@]}" node --config "$config" --name "node-$index"
  done
}

# A loader waits for them all, as its next action needs them.
await_nodes() {
  local index awaited
  if [[ " ${loaders[*]} " == *" $host "* ]]; then awaited=${!nodes[*]}; else awaited=$(own_nodes); fi
  for index in $awaited; do await curl -fs "$(url_of "$index")/readyz"; done
}

stamp() { echo "$(date +%s.%1N) $*"; }

timed() {
  stamp "$1 $2 begins"
  "${versioned[@]}" "$@" --config "$config" 2>&1 && stamp "$1 $2 is done"
}

resize() {
  local index before
  before=$(own_nodes)
  choose_nodes "$1"
  write_config
  start_nodes
  once_for_all timed layout apply
  echo "$shards" >"$dir/shards"
  for index in $before; do
    if ((index >= ${#nodes[@]})); then
      while is_running "node-$index"; do sleep 0.1; done
      rm -rf "$dir/node-$index" "$logs/node-$index.pid"
    fi
  done
}

lose_disk() {
  [[ ${nodes[$1]} == "$host" ]] || return 0
  stamp "node-$1 loses its disk"
  kill_all "node-$1"
  rm -rf "$dir/node-$1"
  start_nodes
  await curl -fs "$(url_of "$1")/readyz"
  stamp "node-$1 is ready"
}

ask_for_bases() {
  local index
  (($#)) || set -- $(seq 0 $((shards - 1)))
  for index; do
    [[ ${nodes[index]} != "$host" ]] || curl -fsS -o /dev/null -X POST "$(url_of "$index")/v1/bases"
  done
}
