#!/usr/bin/env bash
# Runs each seed of a range with a random set of a simulator's flags, so that features meet which no
# test combines. A seed always gets the same flags. Each line of output ends a command that replays it.
#
#   scripts/sweep-seeds.sh target/release/simulate 1000000..1010000
#   scripts/sweep-seeds.sh target/release/simulate-cluster 1000000..1000500
set -euo pipefail
[[ $# == 2 && $2 =~ ^([0-9]+)\.\.([0-9]+)$ ]] || { echo "usage: $0 SIMULATOR FIRST..END" >&2 && exit 2; }
export simulator=$1
first=${BASH_REMATCH[1]} end=${BASH_REMATCH[2]}

run_seed() {
  # A seed takes one flag of each list, or none if it draws a dash.
  local lists=("reconfigure change-lanes - -" "expiry resends - -" "pages scopes scopes - -" "indexes - -"
    "outputs -" "timers -" "native -" "builds - -" "liveness - - -" "wrong-clock - - - -")
  [[ $simulator != *-cluster ]] || lists=("pages scopes - -" "indexes - -" "native -" "small-limits -"
    "liveness liveness upgrade zones backup change-lanes zones,backup zones,change-lanes backup,change-lanes zones,backup,change-lanes change-log change-log,change-lanes -")
  local dice flags=() list choices choice output
  dice=$(sha256sum <<<"$1")
  for list in "${lists[@]}"; do
    read -ra choices <<<"$list"
    IFS=, read -ra choice <<<"${choices[0x${dice:0:4} % ${#choices[@]}]}"
    [[ ${choice[0]} == - ]] || flags+=("${choice[@]/#/--}")
    dice=${dice:4}
  done
  if output=$(RAYON_NUM_THREADS=1 "$simulator" "$1" "${flags[@]}" 2>&1); then
    echo "passed: $1 ${flags[*]}"
  else
    output=$(grep -m1 "^seed $1 " <<<"$output" || echo "${output%%$'\n'*}")
    echo "FAILED: $1 ${flags[*]} # ${output:0:400}"
  fi
}
export -f run_seed

passed=0 failed=0
# shellcheck disable=SC2016
while read -r line; do
  echo "$line"
  if [[ $line == passed:* ]]; then ((++passed)); else ((++failed)); fi
done < <(seq "$first" $((end - 1)) | xargs -P "$(nproc)" -n 1 bash -c 'run_seed "$0"')
echo "$passed passed and $failed failed"
((passed == end - first))
