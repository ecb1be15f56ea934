# shellcheck shell=bash
# Part of machines.sh: this machine's processes, and waiting for other machines.

join() (IFS=, && echo "$*")
is_first_loader() { [[ $host == "${loaders[0]}" ]]; }

# A killed process holds its ports until its last thread has ended.
is_running() {
  [[ -f $logs/$1.pid && $(cat "/proc/$(<"$logs/$1.pid")"/task/*/stat 2>/dev/null) =~ \)\ [^Z] ]]
}

# Runs a command until it succeeds, for ten minutes at most, and as long again for every
# 500 million entries.
await() {
  local deadline=$((SECONDS + 600 + 600 * entries / 500000000))
  until "$@" >/dev/null 2>&1; do
    ((SECONDS < deadline)) || { echo "gave up waiting for: $*" >&2 && exit 1; }
    sleep 0.3
  done
}

# Starts a command in the background under a name, unless it is running.
launch() {
  local name=$1
  shift
  is_running "$name" && return
  "$@" >>"$logs/$name.log" 2>&1 </dev/null &
  echo $! >"$logs/$name.pid"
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
announce() { curl -fs -X PUT -H 'Content-Type: text/plain' -d "${2:-done}" "$trial/$1"; }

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
  return "$(curl -fs "$trial/$step")"
}
