#!/usr/bin/env bash
# Opens the ledgers of earlier releases, as scripts/check.sh does. It installs its Python packages into a scratch folder.
#
#   checks/old-ledgers/run.sh LEDGERLINE [--earlier BINARY]... [WORD...]
set -euo pipefail
here=$(dirname "$0")
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
"$here/../../scripts/python-environment.sh" "$scratch" "$here/../independent/requirements.txt"
"$1" local fetch >/dev/null
"$here/../../scripts/apart.sh" "$scratch/bin/python" -B "$here/check.py" "$@"
