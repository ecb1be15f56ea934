#!/usr/bin/env bash
# Fails and changes a ledger under load on one machine, prints how long events waited, and verifies every answer.
# Each zone is a network namespace that scripts/machines.sh takes for a machine.
set -euo pipefail

root=$(cd "$(dirname "$0")/.." && pwd)
# shellcheck source=machines/faults.sh
source "$root/scripts/machines/faults.sh"

usage() {
  cat <<'TEXT'
Usage: scripts/zone-trial.sh [OPTIONS] [-- ARGUMENTS OF `ledgerline bench`]

It needs root, iproute2, nftables, Java 17 and Python 3. Zones a, b and c each have a log server
and two of the six nodes. The store and the clients are outside them.

  --wallets N       [40000000]
  --loaders N       load generators that share the rate                       [1]
  --tune NAME=VALUE a line for the [tuning] section; may be repeated
  --beside 'WORDS'  a command to run beside the load; it gets the run's seconds and the nodes' URLs
  --binary FILE     [target/release/ledgerline]
  --out DIR         keeps the reports and the logs here
TEXT
  trial_usage
}

[[ ${1:-} != @(-h|--help) ]] || { usage && exit; }
# Whatever it starts or mounts then ends with it.
[[ -v ZONE_TRIAL_IS_APART ]] || ZONE_TRIAL_IS_APART=yes exec unshare --net --mount --pid --fork --kill-child --mount-proc "$0" "$@"

wallets=40000000 loaders=1 binary=${CARGO_TARGET_DIR:-$root/target}/release/ledgerline beside='' out='' tuning=() trial=()
while (($#)) && [[ $1 != -- ]]; do
  case $1 in
    --wallets | --loaders | --beside | --binary | --out) printf -v "${1#--}" %s "${2:?$1 needs a value}" ;;
    --tune) tuning+=(--tune "${2:?$1 needs a value}") ;;
    *) trial+=("$1") && shift && continue ;;
  esac
  shift 2
done
trial+=("$@")
read_trial "${trial[@]}"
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
    ip route replace "${address%2}0/24" dev "to-$zone" src "${outsiders[0]}"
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

crossed_bytes() { nft list table ip traffic | sed -nE 's/.*bytes ([0-9]+).*/\1/p'; }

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
on_each "a b c ${outsiders[*]}" trial "${trial[@]}" &
steps_taken=$!
until start=$(curl -fs "http://${outsiders[0]}:9090/ledgerline/trial/trial-1-start"); do
  kill -0 "$steps_taken"
  sleep 0.2
done
if [[ -n $beside ]]; then
  read -ra words <<<"$beside"
  mapfile -t urls < <(sed -nE 's|^http = "(.*:96[0-9]{2})"|http://\1|p' "$work/a/ledgerline.toml")
  "${words[@]}" $((start + warmup + seconds - EPOCHSECONDS)) "${urls[@]}" &
  companion=$!
fi

sleep_until "$((start + warmup)).000000" && bytes=$(crossed_bytes)
sleep_until "$((start + warmup + before)).000000" && bytes=$(($(crossed_bytes) - bytes))
sleep_until "$((start + warmup + seconds)).000000"
ready=$("$work/ledgerline" status --config "$work/a/ledgerline.toml" | tee "$work/logs/status" | grep -c 'would be borne') || true
code=0
wait "$steps_taken" || code=$?
[[ -z $beside ]] || wait "$companion"
echo "zones bytes_across_per_event=$((bytes / (rate * before))) losses_borne_at_the_end=$ready/3"
on_each "${outsiders[*]}" verify
((code == 0))
