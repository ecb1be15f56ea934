#!/bin/bash
# run.sh WHICH MODE DIR RATES [bench args]
which=$1 mode=$2 L=$3/trial-ledger rate=$4; shift 4; H=$(dirname $0); T=/tmp/trial; bin=$T/$which; S=${S:-6}
echo "## $which $mode ${L:0:5} $* $(env | grep -E '^(X.|TOKIO.*|SHARDS)=' | xargs)"
export LEDGERLINE_LOG=warn,openraft=off,ledgerline_runtime::driver=trace
if [ $mode = emb ]; then
  $bin serve --dir $L --listen 127.0.0.1:12000 --from /dev/shm/tables >$T/log 2>&1 & pid=$!
  trap 'kill -9 $pid; wait $pid 2>/dev/null; rm -rf $L' EXIT
  until curl -sf 127.0.0.1:12000/readyz >/dev/null; do sleep 0.1; kill -0 $pid || exit; done
  echo "{\"processes\": [{\"role\": \"node\", \"pid\": $pid}]}" >$L/cluster.json; how=--posted; pids=$pid; log=$T/log
else
  trap '$bin local down --dir $L >/dev/null; rm -rf $L' EXIT
  [ $mode = posted ] && how=--posted && up=--no-topics
  $bin local up --dir $L --shards ${SHARDS:-2} --replicas ${REPLICAS:-2} --brokers 0 $up --from /dev/shm/tables >$T/up.log 2>&1 || { tail -n3 $T/up.log; exit; }
  pids=$(python3 -c "import json;print(','.join(str(p['pid']) for p in json.load(open('$L/cluster.json'))['processes'] if p['role']=='node'))")
  log=$(find $L -maxdepth 2 -name '*.log' | grep node | head -n1)
fi
[ -z "$PERF" ] || (sleep 4; perf record -q -F 1999 -p $pids -o $T/perf -- sleep 4 ) &
timeout $((S*2+40)) $bin bench --config $L/ledgerline.toml --processes $L/cluster.json --wallets 40000000 --rate $rate --seconds $S --warmup 3 --max-wait ${W:-4} $how "$@" 2>&1 | grep -E '^run |rror' |
  sed -E 's/ (load|seconds|held|p999_ms|worst_second_ms|slow_seconds|from|[a-z0-9]+_peak_mib|load_cpu_us)=[^ ]*//g; s/_ms|_cpu_us|^run |_per_s//g'
python3 $H/tr.py $log $S
[ -z "$PERF" ] || python3 $H/prof.py $PERF
[ $S -lt 30 ] || { grep -v 'Trace {' $log | grep WARN | sed -E 's/^.{11}(.{8})\S* +WARN \S+//' | cut -c1-150 | tail -n 8; python3 - $log <<'P'
import re,sys,collections as c
U={'s':1e3,'ms':1,'µs':1e-3,'ns':1e-6};W=c.defaultdict(list)
for l in open(sys.argv[1]):
    m=re.search(r'longest_wait: Some\(\((\w+).*?, ([\d.]+)(s|ms|µs|ns)\)\).*begun: Some\(([\d.]+)s',l)
    if m and float(m[2])*U[m[3]]>150: W[m[1]].append((int(float(m[4])),int(float(m[2])*U[m[3]])))
for k,v in W.items(): print(k,len(v),str(dict(sorted(v))).replace(' ','')[:300])
P
}
