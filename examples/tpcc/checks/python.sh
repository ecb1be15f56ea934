#!/usr/bin/env bash
# Runs Python with DuckDB, which it first installs into a cache folder.
set -euo pipefail
here=$(dirname "$(realpath "$0")")
tools=${XDG_CACHE_HOME:-$HOME/.cache}/ledgerline/tpcc-$(cksum <"$here/requirements.txt" | cut -d' ' -f1)
mkdir -p "$(dirname "$tools")"
(
  flock 9
  [[ ! -e $tools/installed ]] || exit 0
  rm -rf "$tools"
  "$here/../../../scripts/python-environment.sh" "$tools" "$here/requirements.txt" >&2
  touch "$tools/installed"
) 9>"$tools.lock"
exec "$tools/bin/python" -B "$@"
