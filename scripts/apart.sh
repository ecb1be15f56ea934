#!/usr/bin/env bash
# Runs a command in namespaces of its own. It then has every port to itself, and no process outlives it.
#
#   scripts/apart.sh COMMAND...
#   scripts/apart.sh --online COMMAND...    # keeps the machine's network, for what installs packages
#   scripts/apart.sh --can                  # succeeds if this machine allows the namespaces
#
# A user without root gets them inside a user namespace. Where that is forbidden, the command runs as it is.
set -euo pipefail
PATH=$PATH:/usr/sbin:/sbin
apart=(unshare --ipc --mount --pid --fork --kill-child --mount-proc)
[ "$EUID" = 0 ] || apart+=(--user --map-current-user --keep-caps)

can() { "${apart[@]}" --net ip link set lo up 2>/dev/null; }

case ${1:?usage: scripts/apart.sh [--online] COMMAND...} in
  --can)
    can
    exit
    ;;
  --inside)
    [ "$2" = online ] || ip link set lo up
    shift 2
    # Java names a file there after its process id, which is no longer unique.
    counters=/tmp/hsperfdata_$(id -un)
    mkdir -p "$counters"
    mount -t tmpfs -o mode=755 counters "$counters"
    [ "$EUID" = 0 ] || set -- setpriv --ambient-caps=-all --inh-caps=-all "$@"
    # This shell stays, as the first process must reap the orphans.
    "$@"
    exit
    ;;
  --online) network=online && shift ;;
  *) network=own && apart+=(--net) ;;
esac
can || exec "$@"
exec "${apart[@]}" "$0" --inside "$network" "$@"
