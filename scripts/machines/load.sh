# shellcheck shell=bash
# Part of machines.sh: sending a load, and checking what became of it.

# The first loader names the start, and the reports come back to it, both through the store.
bench() {
  local index part='' runs run start
  for index in "${!loaders[@]}"; do [[ ${loaders[index]} != "$host" ]] || part=$index; done
  [[ -n $part ]] || return 0
  runs=$(next_number runs)
  run=$trial/run-$runs
  if is_first_loader; then announce "run-$runs-start" $(($(date +%s) + 4)); fi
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

verify() {
  "${versioned[@]}" verify --config "$config" --from "$dir/tables" --stream-snapshot "$@" | tail -n 3
}

chaos() {
  rm -rf "$dir/chaos"
  "${versioned[@]}" chaos --config "$config" --from "$dir/tables" --wallets "$wallets" \
    --dir "$dir/chaos" "$@"
}
