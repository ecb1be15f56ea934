# shellcheck shell=bash
# Part of machines.sh: this machine's processes, and waiting for other machines.

join() (IFS=, && echo "$*")
is_first_loader() { [[ $host == "${loaders[0]}" ]]; }

# A killed process holds its ports until its last thread has ended.
is_running() {
  [[ -f $logs/$1.pid && $(cat "/proc/$(<"$logs/$1.pid")"/task/*/stat 2>/dev/null) =~ \)\ [^Z] ]]
}

fail() {
  failure=$*
  echo "$failure" >&2
  exit 1
}

# No request hangs on a server that has fallen silent.
curl() { command curl --connect-timeout 5 --speed-time 60 --speed-limit 1 "$@"; }
# For requests that are to succeed.
insist() { curl -fsS --retry 5 --retry-all-errors "$@"; }

# Runs a command until it succeeds, for ten minutes at most, and as long again for every
# 500 million entries. Every 10 s it says what it waits for, and whether that has become hopeless.
await() {
  local began=$SECONDS looked=$SECONDS
  until "$@" >/dev/null 2>&1; do
    if ((SECONDS - looked >= 10)); then
      looked=$SECONDS
      check_for_failures
      ((SECONDS - began < 600 + 600 * entries / 500000000)) || fail "gave up waiting for: $*"
      echo "$host has waited $((SECONDS - began)) s for: $*" >&2
    fi
    sleep 0.3
  done
}

check_for_failures() {
  local name report
  for name in "${launched[@]}"; do
    is_running "$name" || fail "$name has stopped: $(tail -n 3 "$logs/$name.log")"
  done
  if report=$(curl -fs --max-time 5 "$trial/failed-$action") && [[ $report != "$host: "* ]]; then
    trap - EXIT
    fail "\`$action\` failed on $report"
  fi
}

# Tells the machines that wait in the same action. The first S3 server may still be starting.
report_failure() {
  local code=$? command=$BASH_COMMAND
  ((code == 0)) || curl -fs --retry 15 --retry-delay 2 --retry-max-time 30 --retry-all-errors \
    -X PUT -H 'Content-Type: text/plain' -d "$host: ${failure:-exit code $code from $command}" \
    "$trial/failed-$action" || true
}

# A machine that tries an action again takes back its report, before the others look for one.
take_back_failure() {
  if [[ $(curl -fs --max-time 5 "$trial/failed-$action") == "$host: "* ]]; then
    insist -X DELETE "$trial/failed-$action"
  fi
}

# For a command that resumes where it was interrupted.
thrice() { "$@" || "$@" || "$@"; }

# Starts a command in the background under a name, unless it is running.
launch() {
  local name=$1
  shift
  is_running "$name" && return
  "$@" >>"$logs/$name.log" 2>&1 </dev/null &
  echo $! >"$logs/$name.pid"
  launched+=("$name")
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

# Machines tell each other how far they are through small objects in the first S3 server.
announce() { insist -X PUT -H 'Content-Type: text/plain' -d "${2:-done}" "$trial/$1"; }

# Counts one more call under a name, and prints the count.
next_number() {
  echo $(($(cat "$dir/$1.count" 2>/dev/null || echo 0) + 1)) | tee "$dir/$1.next"
  mv "$dir/$1.next" "$dir/$1.count"
}

# The first loader runs a command, and every machine ends with its exit code.
once_for_all() {
  local step code=0
  step=step-$(next_number steps)
  if is_first_loader; then
    "$@" || code=$?
    announce "$step" $code
  fi
  await curl -fs "$trial/$step"
  return "$(insist "$trial/$step")"
}
