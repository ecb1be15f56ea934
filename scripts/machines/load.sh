# shellcheck shell=bash
# Part of machines.sh: sending a load, and checking what became of it.

# The first loader names the start, and the reports come back to it, both through the store.
bench() {
  local index part='' runs run start
  for index in "${!loaders[@]}"; do [[ ${loaders[index]} != "$host" ]] || part=$index; done
  [[ -n $part ]] || return 0
  runs=$(next_number runs)
  run=$trial/run-$runs
  if is_first_loader; then announce "run-$runs-start" "${agreed_start:-$(($(date +%s) + 4))}"; fi
  await curl -fs "$run-start"
  start=$(insist "$run-start")
  local together=(--part "$part/${#loaders[@]}" --start-at "$start")
  ((${#loaders[@]} > 1)) || together=(${agreed_start:+--start-at "$start"})
  if [[ " $* " == *' --posted '* ]] || ! grep -qE '^\[?kafka' "$config"; then
    set -- --record "$dir/recording" "$@"
  fi
  "$binary" bench --config "$config" --wallets "$wallets" --entries "$entries" \
    --json "$logs/run-$runs-$part.json" \
    "${together[@]}" "$@" >"$logs/run-$runs.log" 2>&1 || tail -n 3 "$logs/run-$runs.log" >&2
  [[ -f $logs/run-$runs-$part.json ]] || fail "\`bench\` left no report; see $logs/run-$runs.log"
  if ((${#loaders[@]} == 1)); then
    cp "$logs/run-$runs-0.json" "$logs/run-$runs.json"
    grep -E '^(run|search|  brokers|  slow) ' "$logs/run-$runs.log"
  elif is_first_loader; then
    for ((index = 1; index < ${#loaders[@]}; index++)); do
      await curl -fs -o "$logs/run-$runs-$index.json" "$run-$index"
    done
    "$binary" merge-reports --json "$logs/run-$runs.json" "$logs/run-$runs"-*.json |
      grep -E '^(run|  brokers|  slow) '
  else
    insist -T "$logs/run-$runs-$part.json" "$run-$part"
  fi
}

start_floor() {
  local index
  for index in $(own_nodes); do
    ((index < shards)) || continue
    await_brokers
    is_running "floor-$index" || rm -f "$logs/floor-$index.log"
    launch "floor-$index" "$binary" floor --config "$config" --part "$index/$shards"
    await floor_has_started "floor-$index"
    is_running "floor-$index" || { cat "$logs/floor-$index.log" >&2 && exit 1; }
  done
}

floor_has_started() { grep -q 'is ready' "$logs/$1.log" || ! is_running "$1"; }

# Brings what the other loaders have recorded to the first, through the store.
gather_recordings() {
  local loader list file
  list=recorded-$(next_number gatherings)
  if ! is_first_loader; then
    for file in "$dir"/recording/*; do
      curl -fsI -o /dev/null "$trial/recording/${file##*/}" || insist -T "$file" "$trial/recording/"
    done
    announce "$list-$host" "$(ls "$dir/recording")"
    return
  fi
  for loader in "${loaders[@]:1}"; do
    await curl -fs "$trial/$list-$loader"
    for file in $(insist "$trial/$list-$loader"); do
      insist -o "$dir/recording/$file" "$trial/recording/$file"
    done
  done
}

verify() {
  if [[ -d $dir/recording && " ${loaders[*]} " == *" $host "* ]]; then
    gather_recordings
    set -- --recording "$dir/recording" "$@"
  fi
  is_first_loader || return 0
  "${versioned[@]}" verify --config "$config" --from "$dir/tables" --stream-snapshot "$@" | tail -n 3
}

chaos() {
  rm -rf "$dir/chaos"
  "${versioned[@]}" chaos --config "$config" --from "$dir/tables" --wallets "$wallets" \
    --dir "$dir/chaos" "$@"
}
