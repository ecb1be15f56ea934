#!/bin/sh
# Starts a Kafka broker, but on an empty disk only once that can erase none of the ledger's partitions.
# It is for brokers that cannot be mended; see docs/how-to/patch-kafka.md. If it fails, have the supervisor run it again.
#
#   start-broker.sh /etc/ledgerline/ledgerline.toml /etc/kafka/server.properties \
#     /opt/kafka/bin/kafka-server-start.sh /etc/kafka/server.properties
#
# It may run before or after the folder is formatted. LEDGERLINE names the binary, unless that is on the path.
set -eu
if [ $# -lt 3 ]; then
  echo "Usage: $0 LEDGERLINE_TOML SERVER_PROPERTIES COMMAND..." >&2
  exit 2
fi
config=$1 properties=$2
shift 2

# The last value of a setting, as Java reads it.
setting() { sed -n -E "s/^[[:space:]]*($1)[[:space:]]*[=:][[:space:]]*(.*[^[:space:]])[[:space:]]*$/\\2/p" "$properties" | tail -n 1; }
id=$(setting 'node\.id|broker\.id')
folders=$(setting 'log\.dirs')
[ -n "$folders" ] || folders=$(setting 'log\.dir')
if [ -z "$id" ] || [ -z "$folders" ]; then
  echo "$properties must set node.id and log.dirs." >&2
  exit 2
fi

# Formatting makes no partition, and the log of metadata does not count as one.
has_partitions() {
  for partition in "$1"/*-[0-9]*/; do
    case $partition in */__cluster_metadata-0/) ;; *) [ -d "$partition" ] && return ;; esac
  done
  return 1
}

is_empty=
IFS=,
for folder in $folders; do
  has_partitions "${folder# }" || is_empty=yes
done
[ -z "$is_empty" ] || "${LEDGERLINE:-ledgerline}" kafka lost-disk "$id" --config "$config"
exec "$@"
