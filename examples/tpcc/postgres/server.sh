# shellcheck shell=bash
# Functions that run a throwaway PostgreSQL with TPC-C's tables. It listens only on a socket in its own folder.
sql=$(dirname "$(realpath "${BASH_SOURCE[0]}")")
# Debian keeps the server's programs off the PATH.
for programs in /usr/lib/postgresql/*/bin; do PATH=$programs:$PATH; done

as_postgres() {
  if (($(id -u) == 0)); then setpriv --reuid 65534 --regid 65534 --clear-groups "$@"; else "$@"; fi
}

# start_postgres FOLDER TABLES [SETTING=VALUE...]
start_postgres() {
  local tables=$2
  export PGHOST=$1 PGDATA=$1/data PGPORT=5432 PGUSER=tpcc PGDATABASE=postgres PGTZ=UTC
  unset PGHOSTADDR PGSERVICE
  shift 2
  mkdir -m 700 "$PGHOST"
  (($(id -u) != 0)) || { chown 65534 "$PGHOST" && chmod o+x "$PGHOST/.."; }
  (
    cd "$PGHOST" || exit
    as_postgres initdb -U tpcc -A trust -E UTF8 --no-locale -N >/dev/null &&
      as_postgres pg_ctl start -s -t 240 -l log -o "-h '' -k $PGHOST ${*/#/-c }"
  )
  (cd "$tables" && psql -Xq -v ON_ERROR_STOP=1 -f "$sql/tables.sql" -f "$sql/procedures.sql")
}

# stop_postgres FOLDER
stop_postgres() {
  [[ ! -e $1/data/postmaster.pid ]] || (cd "$1" && as_postgres pg_ctl stop -s -m immediate -D data)
  rm -rf "$1"
}
