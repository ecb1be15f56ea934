#!/usr/bin/env bash
# Checks what surrounds the binary: alert rules, deployment files, clients and the console.
# On Debian it installs the tools that it lacks.
#
#   checks/operations/run.sh LEDGERLINE [SCREENSHOT.png]    # the binaries `bank` and `cards` must lie beside LEDGERLINE
set -euo pipefail
ledgerline=$(realpath "$1")
screenshot=${2:+$(realpath "$2")}
cd "$(dirname "$0")/../.."
# Debian's Python packages are for its own interpreter.
python=${PYTHON:-/usr/bin/python3}
export PYTHONDONTWRITEBYTECODE=1

scratch=$(mktemp -d)
clean_up() {
  local status=$?
  [ ! -e "$scratch/cluster" ] || "$ledgerline" local down --dir "$scratch/cluster" >/dev/null
  if ((status)); then echo "The check failed. Its logs are in $scratch." >&2; else rm -rf "$scratch"; fi
}
trap clean_up EXIT

has_prometheus() {
  command -v prometheus >/dev/null && command -v promtool >/dev/null
}

install_tools() {
  local missing=() as_root=()
  [ "$(id -u)" = 0 ] || as_root=(sudo)
  command -v chromedriver >/dev/null || missing+=(chromium chromium-driver)
  command -v javac >/dev/null || missing+=(default-jdk-headless)
  "$python" -c 'import selenium' 2>/dev/null || missing+=(python3-selenium)
  "$python" -c 'import confluent_kafka' 2>/dev/null || missing+=(python3-confluent-kafka)
  "$python" -c 'import pip, setuptools, wheel' 2>/dev/null || missing+=(python3-pip python3-setuptools python3-wheel)
  if [ ${#missing[@]} -eq 0 ] && has_prometheus; then return; fi
  if ! command -v apt-get >/dev/null; then
    echo "Install prometheus, promtool and what Debian calls: ${missing[*]}" >&2
    exit 1
  fi
  "${as_root[@]}" apt-get update -qq
  "${as_root[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends "${missing[@]}" >&2
  if ! has_prometheus; then
    # Installing the server would start it. Before Debian 13, promtool is part of its package.
    (cd "$scratch" && apt-get download -qq prometheus && { apt-get download -qq promtool || true; }) 2>/dev/null
    for package in "$scratch"/prom*.deb; do dpkg -x "$package" "$scratch/tools"; done
    PATH=$scratch/tools/usr/bin:$PATH
  fi
}

check_alerts() {
  promtool check config --syntax-only deploy/prometheus/prometheus.yaml
  promtool check rules deploy/prometheus/alerts.yaml
  promtool test rules deploy/prometheus/*.test.yaml
}

# Each tool only reads its files, and is used if it is installed.
check_deployment() {
  if command -v kubectl >/dev/null; then kubectl kustomize deploy/kubernetes >/dev/null; else echo "skipped: Kubernetes"; fi
  if docker compose version >/dev/null 2>&1; then
    docker compose -f deploy/compose/compose.yaml config --quiet
  elif command -v docker-compose >/dev/null; then
    docker-compose -f deploy/compose/compose.yaml config --quiet
  else
    echo "skipped: Compose"
  fi
  if command -v systemd-analyze >/dev/null; then
    for unit in deploy/systemd/*.service; do
      instance=$scratch/$(basename "${unit/@/@a}")
      sed "s|/usr/local/bin/ledgerline|$ledgerline|" "$unit" >"$instance"
      systemd-analyze verify "$instance"
    done
  else
    echo "skipped: systemd"
  fi
  "$python" -B checks/operations/units.py "$ledgerline" "$scratch/units"
}

up() {
  "$ledgerline" local up --dir "$scratch/cluster" --brokers 1 --tune memory_mib=512 --tune cores=2 "$@" >/dev/null
}

down() {
  "$ledgerline" local down --dir "$scratch/cluster" >/dev/null
  rm -rf "$scratch/cluster"
}

check_clients() {
  up --shards 1 --replicas 1 --from examples/tallyway/vectors/genesis
  local brokers jars
  brokers=$("$python" -c 'import json, sys; print(json.load(sys.stdin)["kafka"])' <"$scratch/cluster/cluster.json")
  jars=("$("$ledgerline" local fetch)"/kafka-*/)
  "$python" examples/clients/transfer.py "$brokers" first 1 2 1200 |
    grep -F '"id":"first","status":"applied","balance":8800'
  java -cp "${jars[-1]}*" examples/clients/Transfer.java "$brokers" second 1 2 300 |
    grep -F '"id":"second","status":"applied","balance":8500'
  down
}

check_monitoring() {
  local wallets=100000
  "$ledgerline" generate --wallets $wallets --out "$scratch/tables" >/dev/null
  up --shards 2 --replicas 2 --secure --from "$scratch/tables"
  "$python" checks/operations/alerts.py "$ledgerline" "$scratch/cluster"
  "$python" checks/operations/console.py "$ledgerline" "$scratch/cluster" $wallets ${screenshot:+"$screenshot"}
  down
}

check_panels() {
  local cards
  cards=$(dirname "$ledgerline")/cards
  "$cards" local up --dir "$scratch/cluster" --brokers 0 --no-s3 --shards 2 --replicas 2 --zones 3 --change-feed cards \
    --tune memory_mib=512 --tune cores=2 --from examples/cards/tables >/dev/null
  "$python" checks/operations/console_panels.py "$cards" "$scratch/cluster"
  down
}

install_tools
check_alerts
check_deployment
check_clients
checks/operations/clients/run.sh "$(dirname "$ledgerline")/bank"
check_monitoring
check_panels
