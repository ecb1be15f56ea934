#!/bin/bash
# one.sh NAME: env LL_*, UP, PIN, NICE
export RUST_BACKTRACE=0
B=${B:-$PWD/target/release}; W=${W:-/var/tmp/trial}; D=$W/c; WAL=${WAL:-4000000}; mkdir -p $W
[ -d $W/t$WAL ] || $B/ledgerline generate --wallets $WAL --out $W/t$WAL >/dev/null 2>&1
$B/ledgerline local up --dir $D --shards ${S:-4} --replicas 2 --brokers 3 --port-base 15000 --from $W/t$WAL $UP >$W/up.log 2>&1 || tail -3 $W/up.log
pids() { python3 -c "import json;print(*[p['pid'] for p in json.load(open('$D/cluster.json'))['processes'] if p['role']=='$1'])"; }
if [ -n "$PIN" ]; then i=0; for p in $(pids broker); do taskset -apc $((i*PIN))-$((i*PIN+PIN-1)) $p >/dev/null; i=$((i+1)); done; for p in $(pids node) $(pids s3); do taskset -apc $((3*PIN))-31 $p >/dev/null; done; fi
ticks() { for p in $(pids $1); do cat /proc/$p/stat; done | awk '{s+=$14+$15} END{print s}'; }
steal() { awk 'NR==1{print $9}' /proc/stat; }
stock() { local b=$(ticks broker) n=$(ticks node) s=$(steal) T=$(($2+$3)); r=$(timeout 120 $B/examples/stock_load 127.0.0.1:15000 $WAL "$@" 2>&1 | grep -oE 'p(50|99)_ms=[0-9]+' | cut -d= -f2 | xargs printf 'ack %s/%s e2e %s/%s'); echo -n " | $r b$((($(ticks broker)-b)/T/10)) n$((($(ticks node)-n)/T/10)) s$((($(steal)-s)/T/10))"; }
echo -n "$1:"
stock 250000 10 8 4
stock 250000 1 8 4
stock 250000 1 6 1
$B/ledgerline bench --config $D/ledgerline.toml --wallets $WAL --rate 250000 --seconds 6 --warmup 1 2>&1 | grep '^run ' | grep -oE 'p(50|99)_ms=[0-9]+' | head -2 | cut -d= -f2 | xargs printf ' | bench %s/%s\n'
kill -9 $(pids node) $(pids broker); $B/ledgerline local down --dir $D >/dev/null; rm -rf $D; sync; sleep 2
