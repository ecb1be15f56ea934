# shellcheck shell=bash
# shellcheck disable=SC2154 # The options of machines.sh are variables here.
# Part of machines.sh: a load through faults and changes. Every machine does its own share of each step, by the clock.

trial_usage() {
  cat <<'TEXT'
  --faults 'WORDS'  the steps below, in turn                                  [cut-a power-b]
  --proof           every kind of step, at 600,000 events a second. It fails unless p99 is within
                    100 ms, p99.99 within 250 and every wait within 500. Later options override it
  --down N          seconds that each step lasts                              [60]
  --between N       seconds after each step                                   [60]
  --before N        seconds before the first                                  [10]
  --after N         further seconds after the last, in which a deploy can end [0]
  --warmup N        [10]
  --rate N          events a second                                           [250000]
  --flood-rate N    events a second that a flood offers                       [four times --rate]
  --flooder HOST    the machine that sends it                                 [the last loader]

Steps:
  cut-ZONE          drops all its packets
  power-ZONE        also kills its processes, and deletes what they kept in memory
  wipe-ZONE         also empties their disks
  kill-ZONE         only kills them
  flap-ZONE         cuts it off for 0.3 s of every second
  lossy-ZONE        drops one of its packets in twenty
  part-ZONEZONE     drops the packets between two zones whose names are single letters, such as part-ac
  slow-hub-ZONE     stops its replica of the hub, which is shard 0's, for 60 ms of every 100
  slow-node-ZONE    does so to its first other node
  slow-log-ZONE     and to its first log server
  pause-store       freezes the store
  flood             adds a second producer, whose own waits are not counted
  resize            adds a shard, on the --spares
  activate          activates the application's next version, which needs --versions
  deploy            restarts each node in turn, and then does that
TEXT
}

# Reads the options, and leaves those for `ledgerline bench` in `bench_arguments`.
read_trial() {
  local faults='cut-a power-b' step
  down=60 between=60 before=10 after=0 warmup=10 rate=250000 flood_rate='' flooder='' proof=''
  while (($#)) && [[ $1 != -- ]]; do
    case $1 in
      --faults | --down | --between | --before | --after | --warmup | --rate | --flooder)
        printf -v "${1#--}" %s "${2:?$1 needs a value}"
        ;;
      --flood-rate) flood_rate=${2:?$1 needs a value} ;;
      --proof)
        faults='power-a slow-hub-a slow-node-b slow-log-c pause-store part-ac lossy-b flap-c flood resize deploy'
        proof=yes rate=600000 && shift && continue
        ;;
      *) echo "$1 is no option; see --help" >&2 && exit 2 ;;
    esac
    shift 2
  done
  bench_arguments=("${@:2}")
  read -ra steps <<<"$faults"
  for step in "${steps[@]}"; do
    [[ $step == @(@(cut|power|wipe|kill|flap|lossy|slow-hub|slow-node|slow-log)-?*|part-??|pause-store|flood|resize|activate|deploy) ]] ||
      { echo "$step is no step; see --help" >&2 && exit 2; }
  done
  seconds=$((before + ${#steps[@]} * (down + between) + after))
}

is_in() { [[ ${zones[${2:-$host}]:-} == "$1" ]]; }

# The machines for which a command succeeds, given each one's name.
machines_where() {
  local machine
  for machine in $(printf '%s\n' "${all_nodes[@]}" "${log_servers[@]}" "${loaders[@]}" "${stores[@]}" "${brokers[@]}" "$flooder" | sort -u); do
    if "$@" "$machine"; then echo "$machine"; fi
  done
}

is_across() { if is_in "$1"; then ! is_in "$1" "$2"; else is_in "$1" "$2"; fi; }
address_of() { if [[ $1 == +([0-9.]) ]]; then echo "$1"; else getent ahostsv4 "$1" | awk 'NR == 1 { print $1 }'; fi; }

# Prints the rule that drops what these machines send here. Packets are dropped where they arrive, so that no
# sender gets an error. $2 may pick some of them.
rule_against() {
  local machine addresses=()
  for machine in $1; do addresses+=("$(address_of "$machine")"); done
  ((${#addresses[@]} == 0)) || echo "ip saddr { $(join "${addresses[@]}") } ip daddr $(address_of "$host") ${2:-} drop;"
}

drop() { nft "table ip $table { chain arrivals { type filter hook input priority 0; $1 }; }"; }
heal() { nft "table ip $table; delete table ip $table"; }

# Sleeps until a time in seconds since 1970, with six decimals.
sleep_until() {
  local left=$((${1/./} - ${EPOCHREALTIME/./}))
  ((left <= 0)) || sleep "$((left / 1000000)).$(printf %06d $((left % 1000000)))"
}

flap() {
  local at
  for ((at = EPOCHSECONDS + 1; at < ends_at; at++)); do
    sleep_until "$at.000000" && drop "$1"
    sleep_until "$at.300000" && heal
  done
}

# Slows the first process of a zone among these, if it runs here. Each is given as NAME=HOST.
slow_first_in() {
  local zone=$1 process pid
  for process in "${@:2}"; do
    is_in "$zone" "${process#*=}" || continue
    [[ ${process#*=} == "$host" ]] || return 0
    pid=$(<"$logs/${process%=*}.pid")
    while ((EPOCHSECONDS < ends_at)); do kill -STOP "$pid" && sleep 0.06 && kill -CONT "$pid" && sleep 0.04; done
    return
  done
  fail "zone $zone has no such process"
}

slow() {
  local index processes=()
  for index in "${!nodes[@]}"; do
    [[ $1 != "$( ((index % shards)) && echo node || echo hub)" ]] || processes+=("node-$index=${nodes[index]}")
  done
  for index in "${!log_servers[@]}"; do [[ $1 != log ]] || processes+=("log-$index=${log_servers[index]}"); done
  slow_first_in "$2" "${processes[@]}"
}

# What it has not sent by the end is never sent.
flood() {
  [[ $host != "$flooder" ]] || timeout "$down" "$binary" bench --config "$config" --wallets "$wallets" \
    --seed "$ends_at" --rate "${flood_rate:-$((4 * rate))}" --warmup 0 --seconds "$down" --max-wait 600 \
    --patience 600 >>"$logs/flood.log" 2>&1 || (($? == 124))
}

restart_nodes_in_turn() {
  local index name
  name=restarted-$(next_number restarts)
  for index in "${!nodes[@]}"; do
    if [[ ${nodes[index]} == "$host" ]]; then
      kill "$(<"$logs/node-$index.pid")"
      while is_running "node-$index"; do sleep 0.05; done
      start_nodes
      await curl -fs "$(url_of "$index")/readyz"
      announce "$name-$index"
    fi
    await curl -fs -o /dev/null "$trial/$name-$index"
  done
}

lose_zone() {
  local how=$1 zone=$2 pids
  [[ $how == kill ]] || drop "$(rule_against "$(machines_where is_across "$zone")")"
  if [[ $how != cut ]] && is_in "$zone"; then
    mapfile -t pids < <(cat "$logs"/{node,log}-*.pid 2>/dev/null)
    ((${#pids[@]} == 0)) || kill -KILL "${pids[@]}"
    [[ $how == kill ]] || forget_notes
    [[ $how != wipe ]] || rm -rf "${dir:?}"/{node,log}-*[0-9]
  fi
  sleep_until "$ends_at.000000"
  heal
  if is_in "$zone"; then start_log_servers && start_nodes; fi
}

# Does this machine's share of a step, up to `ends_at`. A change of the ledger takes as long as it needs.
take_step() {
  local zone=${1#*-} other
  case $1 in
    pause-store)
      [[ " ${stores[*]} " == *" $host "* ]] || return 0
      kill -STOP "$(<"$logs/s3.pid")" && sleep_until "$ends_at.000000" && kill -CONT "$(<"$logs/s3.pid")"
      ;;
    lossy-*) drop "$(rule_against "$(machines_where is_across "$zone")" 'numgen random mod 20 == 0')" ;;
    part-*)
      if is_in "${zone:0:1}"; then other=${zone:1}; elif is_in "${zone:1}"; then other=${zone:0:1}; else return 0; fi
      drop "$(rule_against "$(machines_where is_in "$other")")"
      ;;
    flap-*) flap "$(rule_against "$(machines_where is_across "$zone")")" ;;
    slow-*) slow "${zone%%-*}" "${zone#*-}" ;;
    flood) flood ;;
    resize) resize $((shards + 1)) ;;
    activate | deploy)
      [[ $1 == activate ]] || restart_nodes_in_turn
      once_for_all timed version activate --to $(($(next_number activations) + 1))
      ;;
    *) lose_zone "${1%%-*}" "$zone" ;;
  esac
}

mark() { echo "$((EPOCHSECONDS - start - warmup)) $(date +%T.%3N) $1" >>"$logs/faults"; }

print_waits() {
  python3 - "$1" "$logs/faults" <<'PYTHON'
import json, sys

waits = [round(it["max_ms"]) for it in json.load(open(sys.argv[1]))[0]["series"] if it["second"] >= 0 and it["scheduled"]]
# A fault also delays the events that are under way, which fell due in the second before it.
marks = [(0, "no fault")] + [(max(0, int(at) - 1), what) for at, _, what in (line.strip().split(" ", 2) for line in open(sys.argv[2]))]
print("The longest wait of each second's events, in ms, from the second before each step:")
for (first, what), (last, _) in zip(marks, marks[1:] + [(len(waits), "")]):
    print(f"  {what:20} {max(waits[first:last], default=0):5} |", *waits[first:last])
PYTHON
}

judge() {
  python3 - "$1" <<'PYTHON'
import json, sys

summary = json.load(open(sys.argv[1]))[0]["summary"]
limits = {"p99_ms": 100, "p9999_ms": 250, "max_ms": 500, "unanswered": 0}
missed = [f"{name} is {summary[name]:.0f}, over {most}" for name, most in limits.items() if summary[name] > most]
sys.exit(f"proof failed: {'; '.join(missed)}" if missed else print("proof passed"))
PYTHON
}

# A node's shard is its number modulo the shards, so a resize pairs the machines anew.
check_zones_of_resizes() {
  local step count=$shards shard index seen
  for step in "${steps[@]}"; do
    [[ $step == resize ]] || continue
    ((++count * replicas <= ${#all_nodes[@]})) || fail "$count shards need more --spares"
    for ((shard = 0; shard < count && ${#zones[@]} > 0; shard++)); do
      seen=$(for ((index = shard; index < count * replicas; index += count)); do echo "${zones[${all_nodes[index]}]:-}"; done | sort -u)
      [[ $seen == *$'\n'* ]] || fail "with $count shards, all of shard $shard would be in zone $seen; reorder the machines"
    done
  done
}

run_trial() {
  local name start load step ends_at taken=0 overrun='' table=ledgerline_${host//[^[:alnum:]]/_}
  read_trial "$@"
  check_zones_of_resizes
  flooder=${flooder:-${loaders[-1]}} name=trial-$(next_number trials)
  heal
  if is_first_loader; then announce "$name-start" $((EPOCHSECONDS + 5)); fi
  await curl -fs "$trial/$name-start"
  start=$(insist "$trial/$name-start")
  agreed_start=$start bench --rate "$rate" --warmup "$warmup" --seconds "$seconds" --max-wait $((down + 60)) \
    --patience $((down + 60)) "${bench_arguments[@]}" &
  load=$! ends_at=$((start + warmup + before - between))
  : >"$logs/faults"
  for step in "${steps[@]}"; do
    ends_at=$((ends_at + between))
    sleep_until "$ends_at.000000"
    ends_at=$((ends_at + down))
    mark "$step begins" && take_step "$step"
    sleep_until "$ends_at.000000"
    mark "$step ends" && heal
    ((EPOCHSECONDS <= ends_at + between + (++taken == ${#steps[@]} ? after : 0))) || overrun=$step
  done
  wait "$load"
  is_first_loader || return 0
  print_waits "$logs/run-$(<"$dir/runs.count").json"
  [[ -z $overrun ]] || fail "$overrun outlasted its time; raise --down, --between or --after"
  [[ -z $proof ]] || judge "$logs/run-$(<"$dir/runs.count").json"
}
