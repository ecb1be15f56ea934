#!/bin/bash
# Runs the next line of the plan, and prints the next part of all output.
H=$(realpath ../candidate/trial); T=/tmp/trial; echo >>$T/n; touch $T/seen
r() { $H/../scripts/prebuilt-rocksdb.sh $H/run.sh "$@"; }
eval "$(sed -n "$(wc -l <$T/n)p" $H/plan)" >>$T/out 2>&1
tail -c +$(($(wc -c <$T/seen)+1)) $T/out | head -c 1980 | tee -a $T/seen
