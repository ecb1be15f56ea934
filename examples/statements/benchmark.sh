#!/usr/bin/env bash
# Loads a local cluster of two replicas, reads pages of statements meanwhile, verifies it all, and prints its figures last.
#
#   examples/statements/benchmark.sh [--rate 250000] [--pages 5000] [--seconds 60] [--shards 2]
#     [--wallets 4000000] [--lines 40] [--memory-mib 3072] [--binary FILE] [--port 17000]
#
# With these defaults TMPDIR needs 30 GB. --memory-mib is for each node.
set -euo pipefail
root=$(realpath "$(dirname "$0")/../..")
declare -A option=([rate]=250000 [pages]=5000 [seconds]=60 [shards]=2 [wallets]=4000000 [lines]=40 [memory-mib]=3072 [binary]="" [port]=17000)
while (($#)); do
  [[ $1 == --?* && $# -ge 2 && -v option[${1#--}] ]] || { sed -n '2,7s/^# \?//p' "$0" >&2 && exit 2; }
  option[${1#--}]=$2 && shift 2
done
statements=${option[binary]}
if [[ -z $statements ]]; then
  (cd "$root" && cargo build --release --locked --workspace --bin statements)
  statements=$(cd "$root" && realpath "${CARGO_TARGET_DIR:-target}/release/statements")
fi
work=$(mktemp -d -t statements-XXXXXX)
trap '"$statements" local down --dir "$work/ledger" >/dev/null 2>&1 || true; rm -rf "$work"' EXIT

"$statements" generate --wallets "${option[wallets]}" --lines "${option[lines]}" --out "$work/tables"
"$statements" local up --dir "$work/ledger" --from "$work/tables" --shards "${option[shards]}" --replicas 2 --brokers 0 --no-topics --no-s3 \
  --port-base "${option[port]}" --tune "memory_mib=${option[memory-mib]}" >&2
# The load would otherwise share the disk with the writing back of the starting tables.
sync -f "$work"
size="node-0-0 began with $(du -sm "$work/ledger/node-0-0/store" | cut -f1) MiB of tables, and ${option[memory-mib]} MiB of memory"
figures=$("$statements" bench --config "$work/ledger/ledgerline.toml" --from "$work/tables" --rate "${option[rate]}" \
  --pages "${option[pages]}" --seconds "${option[seconds]}") || { tail -n 20 "$work"/ledger/node-*/output.log && exit 1; }
printf '%s\n' "$size" "$figures"
