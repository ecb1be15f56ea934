#!/usr/bin/env bash
# The short forms of this check, which scripts/check.sh runs. It installs its Python packages into a scratch folder.
#
#   checks/independent/run.sh [--power-cuts] LEDGERLINE [SEED]    # a fresh seed if none is given
set -euo pipefail
form=faults
[[ $1 != --power-cuts ]] || { form=power-cuts && shift; }
ledgerline=$(realpath "$1")
seed=${2:-$RANDOM}
cd "$(dirname "$0")"
python=${PYTHON:-/usr/bin/python3}
export PYTHONDONTWRITEBYTECODE=1

if ! "$python" -c 'import ensurepip' 2>/dev/null && command -v apt-get >/dev/null; then
  as_root=()
  [ "$(id -u)" = 0 ] || as_root=(sudo)
  # Another check may be installing its own tools just now.
  apt=("${as_root[@]}" env DEBIAN_FRONTEND=noninteractive apt-get -qq -o DPkg::Lock::Timeout=600)
  "${apt[@]}" update || true
  "${apt[@]}" install -y --no-install-recommends python3-venv >&2
fi

scratch=$(mktemp -d)
trap 'echo "The check failed with seed $seed. Its record and logs are in $scratch." >&2' ERR
"$python" -m venv "$scratch/venv"
"$scratch/venv/bin/pip" install --quiet --disable-pip-version-check --requirement requirements.txt
python=$scratch/venv/bin/python

if [[ $form == power-cuts ]]; then
  "$python" self_test.py
  "$python" power_cuts.py "$ledgerline" "$scratch/cluster" --seed "$seed" --lanes 2 --posters 2 \
    --steps everything logs@trim everything@checkpoint ledger@crash everything@recovery everything@lost-disk
  "$python" power_cuts.py "$ledgerline" "$scratch/embedded" --seed "$seed" --embedded --posters 2 \
    --steps everything everything@checkpoint everything@crash everything@recovery
else
  "$python" cluster.py "$ledgerline" "$scratch/trial" --seed "$seed" --rate 250 \
    --faults kill-node copy-ledger isolate-node replace-log-disks kill-logs-wipe-one replace-node lose-result-tails
fi
rm -rf "$scratch"
