# shellcheck shell=bash
# Part of machines.sh: the configuration, the servers and the starting tables.

print_config() {
  local index
  for index in "${!stores[@]}"; do
    if ((index == 0)); then echo '[checkpoints]'; else echo '[[checkpoints.more]]'; fi
    printf 'url = "s3://ledgerline/ledger"\nendpoint = "http://%s"\n' "${stores[index]}:$s3_port"
    echo 'anonymous = true'
  done
  printf '[security]\nallow_insecure_network = true\n'
  if ((${#brokers[@]})); then
    printf '[kafka]\nbrokers = [%s]\n%s' "$(printf '"%s",' "${brokers[@]/%/:$broker_port}")" "$kafka"
  fi
  printf '[order_log]\nlanes = %s\n[tuning]\n%s' "$lanes" "$tuning"
  for index in "${!log_servers[@]}"; do
    printf '[[log_servers]]\nname = "log-%s"\ndir = "log-%s"\n' $index $index
    printf 'address = "%s:%s"\n' "${log_servers[index]}" $((ports + 100 + index))
    printf 'http = "%s:%s"\n' "${log_servers[index]}" $((ports + 150 + index))
    print_zone "${log_servers[index]}"
  done
  for index in "${!nodes[@]}"; do
    printf '[[nodes]]\nname = "node-%s"\nshard = %s\ndir = "node-%s"\n' $index $((index % shards)) $index
    printf 'mesh = "%s:%s"\n' "${nodes[index]}" $((ports + 200 + index))
    printf 'http = "%s:%s"\n' "${nodes[index]}" $((ports + 600 + index))
    if [[ -n $topics ]] && ((${#brokers[@]} == 0)); then print_kafka_address $index; fi
    print_zone "${nodes[index]}"
  done
}

# Only a host's first node can have the brokers' port.
print_kafka_address() {
  local port=$broker_port
  [[ " ${nodes[*]:0:$1} " != *" ${nodes[$1]} "* ]] || port=$((ports + 1000 + $1))
  printf 'kafka = "%s:%s"\n' "${nodes[$1]}" "$port"
}

print_zone() { [[ -z ${zones[$1]:-} ]] || printf 'zone = "%s"\n' "${zones[$1]}"; }

# Another action may be reading the file, so it is replaced whole.
write_config() { print_config >"$config.$$" && mv "$config.$$" "$config"; }

start_servers() {
  local index
  launch cpu record_cpu
  local where=(--controllers "$(join "${controllers[@]/%/:$controller_port}")" --host "$host")
  if [[ " ${controllers[*]} " == *" $host "* ]]; then
    launch controller "$binary" local controller "${where[@]}" --port "$controller_port" \
      --dir "$dir/controller" "${broker_settings[@]}"
  fi
  for index in "${!brokers[@]}"; do
    [[ ${brokers[index]} == "$host" ]] || continue
    launch broker "$binary" local broker "${where[@]}" --port "$broker_port" \
      --dir "$dir/broker" --id $index --brokers ${#brokers[@]} "${broker_settings[@]}"
  done
  if [[ " ${stores[*]} " == *" $host "* ]]; then
    launch s3 "$binary" local s3 --host "$host" --port "$s3_port" --dir "$dir/s3"
  fi
}

start_log_servers() {
  local index
  for index in "${!log_servers[@]}"; do
    [[ ${log_servers[index]} == "$host" ]] || continue
    launch "log-$index" "$binary" log-server --config "$config" --name "log-$index"
  done
}

# Deletes what this machine's log servers keep in memory, as a power cut would.
forget_notes() {
  local file
  for file in "$dir"/log-*/ledger-id; do
    [[ ! -f $file ]] || rm -f "/dev/shm/ledgerline-$(<"$file")-$(basename "${file%/*}").notes"
  done
}

await_stores() {
  local server
  for server in "${stores[@]}"; do await curl -fs "http://$server:$s3_port/ledgerline"; done
  take_back_failure
}

# Placement goes by the brokers that are registered, and a broker listens only once it is.
await_brokers() {
  local broker
  for broker in "${brokers[@]}"; do await bash -c ": <>/dev/tcp/$broker/$broker_port"; done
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
    if curl -fs -o /dev/null "$trial/created"; then return; fi
    thrice "$binary" generate --wallets "$wallets" --entries "$entries" --into-config "$config" \
      --part "$index/${#all[@]}" || fail "\`generate\` failed three times"
    announce "generated-$host"
  done
}

create_ledger() {
  [[ -f $dir/tables/wallets.csv ]] || "$binary" \
    generate --wallets "$wallets" --entries "$entries" --out "$dir/tables" >/dev/null
  local generator
  await_brokers
  await_stores
  if curl -fs -o /dev/null "$trial/created"; then return; fi
  for generator in $(generators); do await curl -fs "$trial/generated-$generator"; done
  thrice "$binary" init --fix-topics --config "$config" --from "$dir/tables" >/dev/null ||
    fail "\`init\` failed three times"
  announce created
}
