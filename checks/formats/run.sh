#!/usr/bin/env bash
# Runs Confluent's Python client against Tallyway, on an outside Kafka and on native topics.
# It installs its Python packages into a scratch folder.
#
#   checks/formats/run.sh LEDGERLINE [--registry URL]    # a real registry, in place of the stand-in
set -euo pipefail
ledgerline=$(realpath "$1")
cd "$(dirname "$0")"
export PYTHONDONTWRITEBYTECODE=1

scratch=$(mktemp -d)
trap 'echo "The check failed. Its logs are in $scratch." >&2' ERR
../../scripts/python-environment.sh "$scratch/venv" requirements.txt
"$ledgerline" local fetch >/dev/null
# A real registry is on the machine's network.
apart=(../../scripts/apart.sh ${2:+--online})
# The ports lie below those that `local up` searches, or another cluster could take them while the nodes are killed.
for brokers in 0 1; do
  "${apart[@]}" "$scratch/venv/bin/python" test_formats.py "$ledgerline" "$scratch/$brokers" --brokers $brokers \
    --port-base $((9400 + 100 * brokers)) "${@:2}"
done
rm -rf "$scratch"
