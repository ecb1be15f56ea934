#!/usr/bin/env bash
# Fails and changes a ledger under load on one machine, prints how long events waited, and verifies every answer.
# Each zone is a network namespace that scripts/machines.sh takes for a machine.
set -euo pipefail

usage() {
  cat <<'TEXT'
Usage: scripts/zone-trial.sh [OPTIONS] [-- ARGUMENTS OF `ledgerline bench`]

It needs root, iproute2, nftables, Java 17 and Python 3. Zones a, b and c each have a log server
and two of the six nodes. The store and the clients are outside them.

  --faults 'WORDS'  the steps below, in turn                                  [cut-a power-b]
  --proof           every kind of step, at 600,000 events a second. It fails unless p99 is within
                    100 ms, p99.99 within 250 and every wait within 500. Later options override it
  --down N          seconds that each fault lasts                             [60]
  --between N       seconds after each fault                                  [60]
  --before N        seconds before the first                                  [10]
  --warmup N        [10]
  --rate N          events a second                                           [250000]
  --wallets N       [40000000]
  --flood-rate N    events a second of a flood                                [twice --rate]
  --loaders N       load generators that share the rate                       [1]
  --tune NAME=VALUE a line for the [tuning] section; may be repeated
  --beside 'WORDS'  a command to run beside the load; it gets the run's seconds and the nodes' URLs
  --binary FILE     [target/release/ledgerline]
  --out DIR         keeps the reports and the logs here

Steps:
  cut-ZONE          drops all its packets
  power-ZONE        also kills its processes, and deletes what they kept in memory
  wipe-ZONE         also empties their disks
  kill-ZONE         only kills them
  flap-ZONE         cuts it off for 0.3 s of every second
  lossy-ZONE        drops one of its packets in twenty
  part-ZONEZONE     drops the packets between two zones, such as part-ac
  slow-node-ZONE    stops its first node for 60 ms of every 100
  slow-log-ZONE     does so to its log server
  pause-store       freezes the store
  flood             adds a second producer, whose own waits are not counted
  resize            goes from three shards to four
  activate          activates the application's next version
  deploy            restarts each node in turn, and then does that
TEXT
}

[[ ${1:-} != @(-h|--help) ]] || { usage && exit; }
# Whatever it starts or mounts then ends with it.
[[ -v ZONE_TRIAL_IS_APART ]] || ZONE_TRIAL_IS_APART=yes exec unshare --net --mount --pid --fork --kill-child --mount-proc "$0" "$@"

root=$(cd "$(dirname "$0")/.." && pwd)
faults='cut-a power-b' down=60 between=60 before=10 warmup=10 rate=250000 wallets=40000000 loaders=1
binary=${CARGO_TARGET_DIR:-$root/target}/release/ledgerline beside='' out='' tuning=() flood_rate='' proof=''
while (($#)) && [[ $1 != -- ]]; do
  case $1 in
    --faults | --down | --between | --before | --warmup | --rate | --wallets | --loaders) ;&
    --beside | --binary | --out) printf -v "${1#--}" %s "${2:?$1 needs a value}" ;;
    --flood-rate) flood_rate=${2:?$1 needs a value} ;;
    --proof)
      faults='power-a slow-node-b slow-log-c pause-store part-ac lossy-b flap-c flood resize deploy'
      proof=yes rate=600000 && shift && continue
      ;;
    --tune) tuning+=(--tune "${2:?$1 needs a value}") ;;
    *) usage >&2 && exit 2 ;;
  esac
  shift 2
done
read -ra steps <<<"$faults"
for step in "${steps[@]}"; do
  [[ $step == @(@(cut|power|wipe|kill|flap|lossy|slow-node|slow-log)-[abc]|part-@(ab|ac|bc)|pause-store|flood|resize|activate|deploy) ]] ||
    { echo "$step is no step; see --help" >&2 && exit 2; }
done
versions=$((1 + $(grep -cxE 'activate|deploy' < <(printf '%s\n' "${steps[@]}") || true)))
# The six nodes share half of the memory.
[[ ${tuning[*]} == *memory_mib* ]] || tuning+=(--tune "memory_mib=$(awk '/^MemTotal/ { print int($2 / 1024 / 12) }' /proc/meminfo)")

declare -A hosts=([a]=10.0.1.2 [b]=10.0.2.2 [c]=10.0.3.2)
mapfile -t outsiders < <(seq -f '10.0.9.%g' "$loaders")
jars=$("$binary" local fetch)
mount -t tmpfs tmpfs /dev/shm
work=$(mktemp -d "${TMPDIR:-/tmp}/ledgerline-zones.XXXXXX")

make_network() {
  local zone address
  mkdir -p /run/netns && mount -t tmpfs tmpfs /run/netns
  ip link set lo up
  for address in "${outsiders[@]}"; do ip address add "$address/32" dev lo; done
  echo 1 >/proc/sys/net/ipv4/ip_forward
  nft 'table ip traffic { chain crossings { type filter hook forward priority 0; counter; }; }'
  for zone in a b c; do
    address=${hosts[$zone]}
    ip netns add "$zone"
    ip link add "to-$zone" mtu 9001 type veth peer name uplink mtu 9001 netns "$zone"
    ip address add "${address%2}1/24" dev "to-$zone"
    ip link set "to-$zone" up
    printf '%s\n' 'link set lo up' "address add $address/24 dev uplink" 'link set uplink up' \
      "route add default via ${address%2}1" | ip -netns "$zone" -batch -
  done
}

# Runs an action of machines.sh in a zone, or at an address outside them.
on() {
  local enter=() a=${hosts[a]} b=${hosts[b]} c=${hosts[c]}
  [[ ! -v hosts[$1] ]] || enter=(ip netns exec "$1")
  "${enter[@]}" "$root/scripts/machines.sh" --host "${hosts[$1]:-$1}" --dir "$work/$1" --logs "$work/logs/$1" \
    --log-servers "$a,$b,$c" --nodes "$a,$b,$c,$b,$c,$a" --zone "a=$a" --zone "b=$b" --zone "c=$c" \
    --loaders "$(IFS=, && echo "${outsiders[*]}")" --lanes 3 --wallets "$wallets" \
    --spares "$a,$c" --versions "$versions" \
    --binary "$work/ledgerline" --jars "$jars" "${tuning[@]}" "${@:2}"
}

on_each() {
  local place pid pids=()
  for place in $1; do
    on "$place" "${@:2}" &
    pids+=($!)
  done
  for pid in "${pids[@]}"; do wait "$pid"; done
}

# Packets are dropped where they arrive, so that no sender gets an error. $2 may pick some of them.
cut() {
  local chain='chain arrivals { type filter hook prerouting priority 0;'
  nft "table ip cut { $chain iifname to-$1 ${2:-} drop; }; }" &
  ip netns exec "$1" nft "table ip cut { $chain iifname uplink ${2:-} drop; }; }"
  wait $!
}

heal() { nft delete table ip cut && ip netns exec "$1" nft delete table ip cut; }

# Runs a command again and again until the step's time is up.
repeat() {
  local until=$((SECONDS + down))
  while ((SECONDS < until)); do "$@"; done
}

flap() { cut "$1" && sleep 0.3 && heal "$1" && sleep 0.7; }
stutter() { kill -STOP "$1" && sleep 0.06 && kill -CONT "$1" && sleep 0.04; }

flood() {
  "$work/ledgerline" bench --config "$work/a/ledgerline.toml" --wallets "$wallets" --seed "$second" \
    --rate "${flood_rate:-$((2 * rate))}" --warmup 0 --seconds "$down" --max-wait 600 --patience 600 \
    >>"$work/logs/flood.log" 2>&1
}

activate() { on_each "a b c ${outsiders[*]}" activate "$1"; }

deploy() {
  local file zone pid
  for file in "$work"/logs/[abc]/node-*.pid; do
    zone=$(basename "${file%/*}") pid=$(<"$file")
    kill "$pid"
    while [[ $(cat "/proc/$pid"/task/*/stat 2>/dev/null) =~ \)\ [^Z] ]]; do sleep 0.05; done
    on "$zone" up
  done
  activate "$1"
}

begin() {
  local zone=${1##*-} pids
  case $1 in
    pause-store) kill -STOP "$(<"$work/logs/${outsiders[0]}/s3.pid")" ;;
    lossy-*) cut "$zone" 'numgen random mod 20 == 0' ;;
    part-*) cut "${zone:0:1}" "ip saddr . ip daddr { ${hosts[${zone:0:1}]} . ${hosts[${zone:1}]}, ${hosts[${zone:1}]} . ${hosts[${zone:0:1}]} }" ;;
    flap-*) repeat flap "$zone" & ;;
    slow-*)
      pids=("$work/logs/$zone/$(command cut -d- -f2 <<<"$1")"-*.pid)
      repeat stutter "$(<"${pids[0]}")" &
      ;;
    flood) flood & ;;
    resize) on_each "a b c ${outsiders[*]}" resize 4 & ;;
    activate | deploy)
      version=$((version + 1))
      "$1" "$version" &
      ;;
    *)
      [[ $1 == kill-* ]] || cut "$zone"
      mapfile -t pids < <(cat "$work/logs/$zone"/{node,log}-*.pid)
      [[ $1 == cut-* ]] || kill -KILL "${pids[@]}"
      [[ $1 != @(power|wipe)-* ]] || rm /dev/shm/ledgerline-*-"$(basename "$work/$zone"/log-?)".notes
      ;;
  esac
}

end() {
  local zone=${1##*-}
  case $1 in
    pause-store) kill -CONT "$(<"$work/logs/${outsiders[0]}/s3.pid")" ;;
    lossy-* | part-*) heal "${zone:0:1}" ;;
    flap-* | slow-* | flood | resize | activate | deploy) wait $! ;;
    *)
      [[ $1 != wipe-* ]] || rm -rf "${work:?}/$zone"/{node,log}-?
      [[ $1 == kill-* ]] || heal "$zone"
      [[ $1 == cut-* ]] || on "$zone" start
      ;;
  esac
}

# Waits for a second of the measured run, and notes what happens in it.
at() {
  sleep "$(awk -v left="$((start + warmup + $1))" -v now="$EPOCHREALTIME" 'BEGIN { print (left > now ? left - now : 0) }')"
  echo "$((EPOCHSECONDS - start - warmup)) $(date +%T.%3N) $2" >>"$work/logs/faults"
}

crossed_bytes() { nft list table ip traffic | sed -nE 's/.*bytes ([0-9]+).*/\1/p'; }

print_waits() {
  python3 - "$work/logs/${outsiders[0]}/run-1.json" "$work/logs/faults" <<'PYTHON'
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
  python3 - "$work/logs/${outsiders[0]}/run-1.json" <<'PYTHON'
import json, sys

summary = json.load(open(sys.argv[1]))[0]["summary"]
limits = {"p99_ms": 100, "p9999_ms": 250, "max_ms": 500, "unanswered": 0}
missed = [f"{name} is {summary[name]:.0f}, over {most}" for name, most in limits.items() if summary[name] > most]
sys.exit(f"proof failed: {'; '.join(missed)}" if missed else print("proof passed"))
PYTHON
}

finish() {
  on_each "a b c ${outsiders[*]}" down || true
  [[ -z $out ]] || cp -rT "$work/logs" "$out"
  rm -rf "$work"
}

trap finish EXIT
trap 'exit 130' INT TERM HUP
# A copy, so that a build in the meantime does not change what a restarted node runs.
cp "$binary" "$work/ledgerline"
make_network
on_each "a b c ${outsiders[*]}" up
seconds=$((before + ${#steps[@]} * (down + between)))
# Several loaders agree on a start among themselves.
start=$((EPOCHSECONDS + 4))
((loaders > 1)) || set -- -- --start-at "$start" "${@:2}"
on_each "${outsiders[*]}" bench --rate "$rate" --warmup "$warmup" --seconds "$seconds" \
  --max-wait $((down + 60)) --patience $((down + 60)) "${@:2}" &
load=$!
until ((loaders == 1)) || start=$(curl -fs "http://${outsiders[0]}:9090/ledgerline/trial/run-1-start"); do
  kill -0 "$load"
  sleep 0.2
done
if [[ -n $beside ]]; then
  read -ra words <<<"$beside"
  mapfile -t urls < <(sed -nE 's|^http = "(.*:96[0-9]{2})"|http://\1|p' "$work/a/ledgerline.toml")
  "${words[@]}" $((start + warmup + seconds - EPOCHSECONDS)) "${urls[@]}" &
  companion=$!
fi

at 0 '' && bytes=$(crossed_bytes)
at "$before" '' && bytes=$(($(crossed_bytes) - bytes))
: >"$work/logs/faults"
second=$before version=1 overrun=''
for step in "${steps[@]}"; do
  at "$second" "$step begins" && begin "$step"
  at $((second + down)) "$step ends" && end "$step"
  ((EPOCHSECONDS < start + warmup + seconds)) || overrun=$step
  second=$((second + down + between))
done
at "$seconds" 'the load ends'
ready=$("$work/ledgerline" status --config "$work/a/ledgerline.toml" | tee "$work/logs/status" | grep -c 'would be borne') || true
sed -i '$d' "$work/logs/faults"
wait "$load"
[[ -z $beside ]] || wait "$companion"
print_waits
echo "zones bytes_across_per_event=$((bytes / (rate * before))) losses_borne_at_the_end=$ready/3"
on_each "${outsiders[*]}" verify
[[ -z $overrun ]] || { echo "$overrun outlasted the load; raise --down or --between" >&2 && exit 1; }
[[ -z $proof ]] || judge
