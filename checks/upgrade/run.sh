#!/usr/bin/env bash
# Takes a ledger that Ledgerline 0.1 made and ran across to this version, and verifies every result.
#
#   checks/upgrade/run.sh NEW_BINARY [OLD_BINARY]
#
# Without OLD_BINARY it builds that from this repository's history, once, and keeps it beside NEW_BINARY.
# A shallow clone or a source archive has no such history, so there it only says that it checked nothing.
set -euo pipefail
first_version=1909e44
new=$(realpath -e "$1")
old=${2:+$(realpath -e "$2")}
cd "$(dirname "$0")/../.."

dir=$(mktemp -d) load=''
clean_up() {
  [[ -z $load ]] || kill "$load" 2>/dev/null || true
  "$new" local down --dir "$dir/cluster" >/dev/null 2>&1 || true
  rm -rf "$dir"
}
trap clean_up EXIT
trap 'echo "The upgrade check failed at line $LINENO: $BASH_COMMAND" >&2' ERR

build_old() {
  echo "Building Ledgerline at $first_version, which takes a few minutes." >&2
  mkdir -p "$dir/sources" "$(dirname "$old")"
  git archive $first_version | tar -x -C "$dir/sources"
  (
    # Both versions use the same RocksDB, which takes most of a build.
    rocksdb=$(find "$(dirname "$new")" -name librocksdb.a -printf '%h\n' -quit)
    [[ -z $rocksdb ]] || export ROCKSDB_LIB_DIR=$rocksdb ROCKSDB_STATIC=1
    export CARGO_TARGET_DIR=$dir/target CARGO_PROFILE_RELEASE_OPT_LEVEL=1 CARGO_PROFILE_RELEASE_DEBUG=false
    cd "$dir/sources" && cargo build --quiet --release --locked -p ledgerline-cli
  )
  cp "$dir/target/release/ledgerline" "$old.partial" && mv "$old.partial" "$old"
  rm -rf "$dir/sources" "$dir/target"
}

old=${old:-$(dirname "$new")/$first_version/ledgerline}
if [[ ! -x $old ]]; then
  if ! git cat-file -e "$first_version^{commit}" 2>/dev/null; then
    echo "The upgrade is NOT checked, because this copy of the sources lacks commit $first_version." >&2
    echo "Use a full clone (git fetch --unshallow), or give that version's binary as the second argument." >&2
    exit 0
  fi
  build_old
fi

config=(--config "$dir/cluster/ledgerline.toml")
field() { python3 -c "import json, sys; it = json.load(sys.stdin); print($1)"; }
status() { "$1" status "${config[@]}" --json | field "$2"; }
events() { status "$1" 'sum(node["status"]["events"] for node in it["nodes"])'; }
await_events() {
  local deadline=$((SECONDS + 300))
  until (($(events "$1") >= $2)); do
    ((SECONDS < deadline)) || { echo "fewer than $2 events got results" >&2 && exit 1; }
    sleep 0.2
  done
}

"$old" generate --wallets 2000 --out "$dir/tables" >/dev/null
"$old" local up --dir "$dir/cluster" --shards 2 --replicas 1 --brokers 1 --from "$dir/tables" \
  --tune checkpoint_interval_ms=3600000 >/dev/null
"$old" bench "${config[@]}" --wallets 2000 --rate 2000 --seconds 600 >/dev/null 2>&1 &
load=$!

# The old ledger ends with a checkpoint, batches after it, and events that it has not read.
await_events "$old" 2000
"$old" snapshot export "${config[@]}" --out "$dir/snapshot" >/dev/null
await_events "$old" $(($(events "$old") + 4000))
# shellcheck disable=SC2046
kill -KILL $(field '*(p["pid"] for p in it["processes"] if p["role"] == "node")' <"$dir/cluster/cluster.json")
sleep 1
kill "$load" && load=''

# A command that is refused leaves the folder as the old version needs it.
before=$(cat "$dir"/cluster/{local.json,ledgerline.toml})
{ ! timeout 60 "$new" local resize --dir "$dir/cluster" --shards 3 2>&1; } | grep 'which upgrades it'
{ ! "$new" local up --dir "$dir/cluster" --shards 3 2>&1; } | grep 'another layout'
[[ $before == "$(cat "$dir"/cluster/{local.json,ledgerline.toml})" ]]

"$new" local up --dir "$dir/cluster" | grep 'The order log is on the log servers'
"$new" order-log migrate "${config[@]}" | grep 'nothing to move'
"$new" bench "${config[@]}" --wallets 2000 --rate 2000 --seconds 1 --warmup 0 >/dev/null 2>&1
"$new" verify "${config[@]}" --from "$dir/tables" --stream-snapshot 2>&1 | grep '^verify passed'

# A restart begins from a checkpoint that the new version wrote.
"$new" local down --dir "$dir/cluster" >/dev/null
"$new" local up --dir "$dir/cluster" >/dev/null
"$new" verify "${config[@]}" --from "$dir/tables" --stream-snapshot 2>&1 | grep '^verify passed'
echo "The upgrade from $first_version passed."
