#!/usr/bin/env python3
"""Shows where a trial's time went: when each stage of an epoch ended on the nodes, and what their machines did.

    timetable.py record LOGS SECONDS    on every machine, during a run; writes usage-FROM-HOST.json into LOGS
    timetable.py report FOLDER FROM     on a copy of all machines' LOGS; FROM is in those files' names

Start the nodes with LEDGERLINE_LOG=info,ledgerline_runtime::driver=trace, so that they log each epoch.
Leave it unset for log servers, which would log every append.
"""

import json
import os
import re
import socket
import statistics
import sys
import time
from collections import Counter, defaultdict
from collections.abc import Iterable
from contextlib import suppress
from datetime import datetime
from pathlib import Path
from typing import Any

STAGES = ["logged", "declared", "gathered", "fetched", "lent", "borrowed", "returned", "answered"]
UNITS_MS = {"s": 1e3, "ms": 1.0, "µs": 1e-3, "ns": 1e-6}
DURATION = r"([0-9.]+)(s|ms|µs|ns)"
CPU_FIELDS = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
TICKS_A_SECOND = os.sysconf("SC_CLK_TCK")
# Machines begin to record at the next multiple of this, and so at once or one step apart.
ALIGNMENT_S = 5


def counters(logs: Path) -> Counter[str]:
    found = Counter(dict(zip(CPU_FIELDS, map(int, Path("/proc/stat").read_text().split()[1:]), strict=False)))
    for pid_file in [*logs.glob("node-*.pid"), *logs.glob("log-*.pid")]:
        process = Path("/proc", pid_file.read_text().strip())
        for stat in process.glob("task/*/stat"):
            with suppress(OSError):
                name, rest = stat.read_text().split("(", 1)[1].rsplit(")", 1)
                found[f"thread {name.rstrip('-0123456789')}"] += sum(map(int, rest.split()[11:13]))
        found["disk_bytes"] += int((process / "io").read_text().split("\nwrite_bytes: ")[1].split()[0])
    devices = (line.split(":") for line in Path("/proc/net/dev").read_text().splitlines()[2:])
    found["sent_bytes"] = max(int(fields.split()[8]) for name, fields in devices if name.strip() != "lo")
    return found


def record(logs: Path, seconds: int) -> None:
    began = (int(time.time()) // ALIGNMENT_S + 1) * ALIGNMENT_S
    time.sleep(began - time.time())
    before = counters(logs)
    time.sleep(seconds)
    roles = sorted({file.stem.split("-")[0] for file in logs.glob("*.pid")} & {"node", "log"})
    usage = {"role": "+".join(roles) or "other", "seconds": seconds, "used": counters(logs) - before}
    (logs / f"usage-{began}-{socket.gethostname()}.json").write_text(json.dumps(usage))
    print(began)


def percentile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[min(len(ordered) - 1, int(share * len(ordered)))]


def read_epochs(folder: Path, began: int, seconds: int) -> tuple[dict[int, dict[Path, dict[str, float]]], Counter[str], int]:
    """Each epoch's stages on each node, in ms since that node learned of it; the longest waits; all events."""
    epochs: dict[int, dict[Path, dict[str, float]]] = defaultdict(dict)
    waits: Counter[str] = Counter()
    events: dict[int, int] = {}
    for log in folder.rglob("node-*.log"):
        for line in log.read_text().splitlines():
            epoch = re.search(r"Trace \{ epoch: Epoch\((\d+)\).*? all_events: (\d+)", line)
            if not epoch or not 0 <= datetime.fromisoformat(line.split()[0]).timestamp() - began < seconds:
                continue
            times = {name: float(size) * UNITS_MS[unit] for name, size, unit in re.findall(rf"(\w+): Some\({DURATION}\)", line)}
            start = min(times.values())
            epochs[int(epoch[1])][log] = {name: at - start for name, at in times.items()}
            events[int(epoch[1])] = int(epoch[2])
            if wait := re.search(rf"longest_wait: Some\(\((\w+)[^;]*?, {DURATION}\)\)", line):
                waits[wait[1]] += round(float(wait[2]) * UNITS_MS[wait[3]] * 1000)
    return epochs, waits, sum(events.values())


def print_stages(epochs: dict[int, dict[Path, dict[str, float]]]) -> None:
    print("| stage | half of the nodes | 90% | the last | the tail | the last, in the slowest 1% of epochs |\n" + "| --- " * 6 + "|")
    for stage in STAGES:
        ends = [[node[stage] for node in epoch.values() if stage in node] for epoch in epochs.values()]
        if ends := [each for each in ends if each]:
            half, most, last = (statistics.median(percentile(each, share) for each in ends) for share in (0.5, 0.9, 1))
            print(f"| {stage} | {half:.1f} | {most:.1f} | {last:.1f} | {last - most:.1f} | {percentile(map(max, ends), 0.99):.1f} |")


def shares(counts: Counter[str], most: int) -> str:
    return ", ".join(f"{name} {100 * count / counts.total():.0f}%" for name, count in counts.most_common(most))


def cpu_shares(used: Counter[str]) -> str:
    parts = [["user", "nice"], ["system", "irq", "softirq"], ["iowait"], ["steal"], ["idle"]]
    ticks = sum(used[field] for field in CPU_FIELDS)
    return " | ".join(f"{100 * sum(used[field] for field in part) / ticks:.0f}%" for part in parts)


def report(folder: Path, began: int) -> None:
    files = (file for file in folder.rglob("usage-*.json") if abs(int(file.name.split("-")[1]) - began) <= ALIGNMENT_S)
    usages: dict[Path, dict[str, Any]] = {file.parent: json.loads(file.read_text()) for file in files}
    seconds = next(iter(usages.values()))["seconds"]
    epochs, waits, events = read_epochs(folder, began, seconds)
    print(f"{events / seconds:,.0f} events/s in {len(epochs) / seconds:.0f} epochs/s. Times are medians over the epochs, in ms.\n")
    print_stages(epochs)
    print("\n| machines | computing | in the kernel | on disk | stolen | idle | MB/s sent | MB/s written |\n" + "| --- " * 8 + "|")
    threads = []
    for role in sorted({usage["role"] for usage in usages.values()}):
        own = [Counter(usage["used"]) for usage in usages.values() if usage["role"] == role]
        used = sum(own, Counter[str]())
        rates = " | ".join(f"{used[name] / len(own) / seconds / 1e6:.0f}" for name in ("sent_bytes", "disk_bytes"))
        print(f"| {len(own)} × {role} | {cpu_shares(used)} | {rates} |")
        costs = [(name[7:], ticks / TICKS_A_SECOND / events * 1e6) for name, ticks in used.most_common() if name.startswith("thread ")]
        if costs:
            each = ", ".join(f"{name} {cost:.2f}" for name, cost in costs[:8])
            threads.append(f"CPU of all {role} processes: {sum(cost for _, cost in costs):.1f} µs an event ({each}).")
    print("", *threads, f"Each epoch's longest wait was for: {shares(waits, 6)}.", sep="\n")
    print("\n| most often last | share of epochs | computing | in the kernel | on disk | stolen | idle |\n" + "| --- " * 7 + "|")
    last = Counter(max(epoch, key=lambda log: max(epoch[log].values())) for epoch in epochs.values())
    for log, count in last.most_common(3):
        print(f"| {log.stem} | {100 * count / len(epochs):.0f}% | {cpu_shares(Counter(usages[log.parent]['used']))} |")


if __name__ == "__main__":
    match sys.argv[1:]:
        case ["record", logs, seconds]:
            record(Path(logs), int(seconds))
        case ["report", folder, began]:
            report(Path(folder), int(began))
        case _:
            sys.exit(__doc__)
