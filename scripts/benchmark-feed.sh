#!/usr/bin/env bash
# Runs scripts/benchmark.sh on a cluster with native topics and a change feed for wallets and merchants.
# kcat consumes every change, and the last line says how long after its epoch's calendar time it came.
#
#   scripts/benchmark-feed.sh WARMUP_SECONDS [OPTIONS OF benchmark.sh]
set -euo pipefail
warmup=${1:?Give the seconds of warm-up, and then any options of benchmark.sh.}
work=$(mktemp -d)
consumers=()
trap 'kill "${consumers[@]}" 2>/dev/null || true; rm -rf "$work"' EXIT

"$(dirname "$0")/benchmark.sh" --native --dir "$work" --warmup "$warmup" --up '--change-feed wallets,merchants' "${@:2}" &
benchmark=$!
until listing=$(compgen -G "$work/*/*/cluster.json"); do
  kill -0 "$benchmark"
  sleep 0.1
done
brokers=$(python3 -c 'import json, sys; print(json.load(sys.stdin)["kafka"])' <"$listing")

mkfifo "$work/wallets" "$work/merchants"
for table in wallets merchants; do
  kcat -C -q -E -b "$brokers" -t "$table.changes" -f '%T\n' >"$work/$table" 2>/dev/null &
  consumers+=($!)
done
python3 - "$warmup" "$work/wallets" "$work/merchants" <<'PYTHON' &
import collections, itertools, select, sys, time

pipes = {open(path, "rb", buffering=0): b"" for path in sys.argv[2:]}
delays, measured_from = collections.Counter(), None
while pipes:
    for pipe in select.select(pipes, [], [])[0]:
        chunk, now_ms = pipe.read(1 << 20), time.time_ns() // 1_000_000
        *lines, pipes[pipe] = (pipes[pipe] + chunk).split(b"\n")
        if not chunk:
            del pipes[pipe]
        for stamp, count in collections.Counter(lines).items():
            measured_from = measured_from or int(stamp) + 1000 * int(sys.argv[1])
            if int(stamp) >= measured_from:
                delays[now_ms - int(stamp)] += count
rising = sorted(delays)
ranks = list(zip(itertools.accumulate(delays[ms] for ms in rising), rising))
p50, p99 = (next(ms for rank, ms in ranks if rank >= share * delays.total()) for share in (0.5, 0.99))
print(f"feed changes={delays.total()} p50_ms={p50} p99_ms={p99}")
PYTHON
timer=$!
wait "$benchmark"
# kcat buffers about 300 lines, which needs a high rate. The last of them must not count as late.
kill -KILL "${consumers[@]}" 2>/dev/null || true
wait "$timer"
