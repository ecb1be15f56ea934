#!/usr/bin/env bash
# The short form of this check, which scripts/check.sh runs.
#
#   tools/fuzz/run.sh LEDGERLINE_FUZZ [SEED]    # a fresh seed if none is given
set -euo pipefail
fuzz=$(realpath "$1")
seed=${2:-$RANDOM}
cd "$(dirname "$0")"
export PYTHONDONTWRITEBYTECODE=1
scratch=$(mktemp -d)
trap 'echo "The check failed with seed $seed. Its logs are in $scratch." >&2' ERR

# Two writers are a load that a busy machine can bear.
run() {
  "${PYTHON:-/usr/bin/python3}" fuzz.py "$fuzz" "$scratch/$1" --seed "$seed" --writers 2 --tables 8 --lanes 2 \
    --memory-mib 1024 --checkpoint-ms 1000 --lent-epochs 3 --expiry-ms 0 "${@:2}"
}

run embedded --shards 0 --cores 4 --profiles thimLokq --faults kill export wipe pause kill
run cluster --shards 2 --replicas 2 --cores 2 --profiles thimLq --faults kill pause wipe export kill-all
run scopes --shards 2 --replicas 2 --cores 2 --profiles sssSi --faults kill export wipe

echo "The judge must object to this run, in which the ledger forgets what it has answered."
if run planted --shards 0 --cores 2 --profiles h --faults forget >"$scratch/planted.txt" || ! grep ^WRONG "$scratch/planted.txt"; then
  cat "$scratch/planted.txt"
  false
fi
rm -rf "$scratch"
