#!/usr/bin/env bash
# Makes a virtual environment with some Python packages, and first installs Python's venv if that is missing.
#
#   scripts/python-environment.sh FOLDER REQUIREMENTS
set -euo pipefail
python=${PYTHON:-/usr/bin/python3}
if ! "$python" -c 'import ensurepip' 2>/dev/null && command -v apt-get >/dev/null; then
  as_root=()
  [ "$(id -u)" = 0 ] || as_root=(sudo)
  # Another check may be installing its own tools just now.
  apt=("${as_root[@]}" env DEBIAN_FRONTEND=noninteractive apt-get -qq -o DPkg::Lock::Timeout=600)
  "${apt[@]}" update || true
  "${apt[@]}" install -y --no-install-recommends python3-venv >&2
fi
"$python" -m venv "$1"
"$1/bin/pip" install --quiet --disable-pip-version-check --requirement "$2"
