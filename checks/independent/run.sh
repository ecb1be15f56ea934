#!/usr/bin/env bash
# The short forms of this check, which scripts/check.sh runs. It installs its Python packages into a scratch folder.
#
#   checks/independent/run.sh [--power-cuts | --outputs | --scopes] LEDGERLINE [SEED]    # a fresh seed if none is given
#   checks/independent/run.sh --release LEDGERLINE [SEED]    # all of release.toml, which CI does not run
set -euo pipefail
form=faults
[[ $1 != --power-cuts && $1 != --outputs && $1 != --scopes && $1 != --release ]] || { form=${1#--} && shift; }
ledgerline=$(realpath "$1")
seed=${2:-$RANDOM}
cd "$(dirname "$0")"
export PYTHONDONTWRITEBYTECODE=1

scratch=$(mktemp -d)
trap 'echo "The check failed with seed $seed. Its record and logs are in $scratch." >&2' ERR
../../scripts/python-environment.sh "$scratch/venv" requirements.txt
"$ledgerline" local fetch >/dev/null
python=(../../scripts/apart.sh "$scratch/venv/bin/python")

if [[ $form == release ]]; then
  # Its last line has the counts, and it names the logs of failed runs itself.
  "$scratch/venv/bin/python" release.py "$ledgerline" "$scratch/runs" --seed "$seed" || exit
elif [[ $form == power-cuts ]]; then
  "${python[@]}" self_test.py
  "${python[@]}" power_cuts.py "$ledgerline" "$scratch/cluster" --seed "$seed" --lanes 2 --posters 2 \
    --steps everything logs@trim everything@checkpoint ledger@crash everything@recovery everything@lost-disk
  "${python[@]}" power_cuts.py "$ledgerline" "$scratch/embedded" --seed "$seed" --embedded --posters 2 \
    --steps everything everything@checkpoint everything@crash everything@recovery
elif [[ $form == outputs ]]; then
  "${python[@]}" outputs.py cards "$(dirname "$ledgerline")/cards" "$scratch/cards" --seed "$seed" --lanes 2 --rate 200 \
    --steps zone everything ledger@lanes
elif [[ $form == scopes ]]; then
  "${python[@]}" scopes.py "$(dirname "$ledgerline")/desk" "$scratch/desk" --seed "$seed" --lanes 2 --feed --steps node@version
else
  "${python[@]}" cluster.py "$ledgerline" "$scratch/trial" --seed "$seed" --rate 250 \
    --faults kill-node copy-ledger isolate-node replace-log-disks kill-logs-wipe-one reboot-logs-wipe-one replace-node lose-result-tails
fi
rm -rf "$scratch"
