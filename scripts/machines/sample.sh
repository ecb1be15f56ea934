# shellcheck shell=bash
# Part of machines.sh: what each process holds, as lines of CSV. All of it is read from the system,
# and none from the process itself. Files come and go meanwhile, so errors are ignored.

# Prints "COUNT,BYTES" for the files that `find` finds with these arguments, by their disk blocks.
count_files() {
  { find "$@" -type f -printf '%b\n' 2>/dev/null || true; } |
    awk '{ blocks += $1 } END { printf "%d,%.0f", NR, blocks * 512 }'
}

sample_process() {
  local name=$1 process=/proc/$2 memory open spilled=0,0 order_log=0,0
  memory=$(awk '/^VmRSS/ { now = $2 } /^VmHWM/ { peak = $2 }
    END { printf "%.0f,%.0f", now * 1024, peak * 1024 }' "$process/status" 2>/dev/null) || return 0
  mapfile -t open < <(find "$process/fd" -mindepth 1 -printf '%p %l\n' 2>/dev/null)
  case $name in
    node-*)
      # Spilled messages lie in files that have no name.
      local nameless
      mapfile -t nameless < <(printf '%s\n' "${open[@]}" | awk '/\/kept\// { print $1 }')
      ((${#nameless[@]} == 0)) || spilled=$(count_files -L "${nameless[@]}")
      ;;
    log-*) order_log=$(count_files "$dir/$name") ;;
  esac
  echo "$(date +%s),$host,$name,$memory,${#open[@]},$(count_files "$dir/$name"),${spilled#*,},${order_log#*,}"
}

sample_for_ever() {
  set +e
  local file name csv=$logs/samples-$host.csv
  [[ -s $csv ]] || echo time,host,process,resident_bytes,peak_resident_bytes,open_files,files,\
disk_bytes,spilled_bytes,order_log_bytes >"$csv"
  renice -n 19 $BASHPID >/dev/null
  while true; do
    for file in "$logs"/{node-*,log-*,broker,controller,s3}.pid; do
      name=$(basename "$file" .pid)
      if is_running "$name"; then sample_process "$name" "$(<"$file")" >>"$csv"; fi
    done
    sleep "$1"
  done
}

# Each second, adds the time and the first line of /proc/stat to cpu-HOST.txt.
record_cpu() {
  local counters
  while read -r _ counters </proc/stat; do
    echo "$EPOCHSECONDS $counters" >>"$logs/cpu-$host.txt"
    sleep 1
  done
}

stolen() {
  awk -v host="$host" -v from="$1" -v to=$(($1 + $2)) '
    { all = $2 + $3 + $4 + $5 + $6 + $7 + $8 + $9; idle = $5 + $6 }
    NR > 1 && $1 > from && $1 <= to && all > last_all {
      span = all - last_all; taken = $9 - last_stolen
      spans += span; idles += idle - last_idle; takens += taken
      if (taken / span > worst) worst = taken / span
    }
    { last_all = all; last_idle = idle; last_stolen = $9 }
    END {
      if (spans) printf "host=%s busy_percent=%.0f stolen_percent=%.1f worst_second_stolen_percent=%.0f\n",
        host, 100 * (spans - idles - takens) / spans, 100 * takens / spans, 100 * worst
    }' "$logs/cpu-$host.txt"
}
