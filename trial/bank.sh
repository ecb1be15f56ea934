#!/bin/bash
H=$(dirname $0); T=${T:-/tmp/trial}; L=$T/bank-ledger; mkdir -p $T/accounts; (echo id,balance; seq -f %.0f,999999999 0 999999) >$T/accounts/accounts.csv
$T/bank serve --dir $L --listen 127.0.0.1:12000 --from $T/accounts >$T/log 2>&1 & pid=$!
trap 'kill -9 $pid; wait $pid 2>/dev/null; rm -rf $L' EXIT
until curl -sf 127.0.0.1:12000/readyz >/dev/null; do sleep 0.1; kill -0 $pid || exit; done
echo "## bank"
for load in "2000 1 0" "2000 0 0" "100 1000 0" "40 500 24"; do
  perf record -q -F 1999 -p $pid -o $T/perf -- sleep 4 & out=$($T/load 127.0.0.1:12000 $pid $load); wait $!; echo "$out"
  rate=$(grep -oP '\d+(?=/s)' <<<"$out"); python3 $H/prof.py $rate $((150000000/rate)) | head -n4 | cut -c1-200
done
