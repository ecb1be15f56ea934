#!/usr/bin/env bash
# Runs the expected failures, as scripts/check.sh does. It installs the tools that they need.
#
#   checks/known-bugs/run.sh LEDGERLINE [--control] [--jobs N] [WORD...]    # only those whose line holds a word
set -euo pipefail
ledgerline=$(realpath "$1")
cd "$(dirname "$0")"
export PYTHONDONTWRITEBYTECODE=1

if [ "$(id -u)" != 0 ] || ! unshare --net --mount --pid --fork --mount-proc true || [ ! -e /dev/loop-control ]; then
  echo "skipped: the expected failures, which need root, namespaces and loop devices"
  exit
fi
if ! { command -v kcat && command -v nft && command -v ip && command -v javac; } >/dev/null; then
  apt=(env DEBIAN_FRONTEND=noninteractive apt-get -qq -o DPkg::Lock::Timeout=600)
  "${apt[@]}" update || true
  "${apt[@]}" install -y --no-install-recommends kcat nftables iproute2 default-jdk-headless >&2
fi
# The scripts have no network, so the servers' jars are fetched first.
"$ledgerline" local fetch >/dev/null
LEDGERLINE_KAFKA=4.4 "$ledgerline" local fetch >/dev/null
environment=$(mktemp -d)
trap 'rm -rf "$environment"' EXIT
../../scripts/python-environment.sh "$environment" requirements.txt
"$environment/bin/python" run.py "$ledgerline" "${@:2}"
