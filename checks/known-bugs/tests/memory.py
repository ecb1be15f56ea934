"""What the scripts about memory share. `memory_mib` is promised to bound a node to within 25%."""

import json
import os
import re
import shutil
import threading
import time
from pathlib import Path

from rig import PORT, call, eventually, fetch_json, is_answered, is_saved, must, transfer, verdict

MEMORY_MIB = 512
BOUND_MIB = MEMORY_MIB * 1.25
# With this feed, each transfer makes about 4 KB of records.
LARGE_FEED = '[change_feed]\ntables = ["wallets", "entries"]\nschemas = true\n'


def mib(process, field):
    try:
        found = re.search(rf"{field}:\s*(\d+)", Path(f"/proc/{process.pid}/status").read_text())
    except OSError:
        return 0
    return int(found[1]) >> 10 if found else 0


class Watch(threading.Thread):
    "Notes a process's peak of anonymous memory, and kills it at a limit, as a container would."

    def __init__(self, process, limit_mib=MEMORY_MIB * 1.5):
        super().__init__(daemon=True)
        self.process, self.limit_mib, self.peak = process, limit_mib, 0
        self.start()

    def has_killed(self):
        return self.peak > self.limit_mib

    def run(self):
        while self.process.poll() is None:
            self.peak = max(self.peak, mib(self.process, "RssAnon"))
            if self.has_killed():
                self.process.kill()
            time.sleep(0.02)


def judge_with_replay(rig, name, watch):
    "It is a bug if the process passed its bound on what it was sent. If it was killed for that, it is started again."
    eventually(lambda: watch.has_killed() or is_saved(), "a checkpoint is taken")
    saw = f"a node with memory_mib = {MEMORY_MIB} took {watch.peak} MiB"
    if watch.has_killed():
        rig.kill(name)
        rig.spawn(name, *watch.process.args[1:])
        again = Watch(rig.running[name])
        eventually(lambda: again.has_killed() or is_saved(), "the replay has ended")
        saw += f", was killed, and took {again.peak} MiB at its next start"
    verdict(watch.peak > BOUND_MIB, saw)


def judge_under_load(rig, nodes, send, rate, seconds):
    "Calls `send` to offer `rate` events a second, or fewer on a slow machine. It is a bug if a node passes its limit."
    watches = [Watch(rig.running[name]) for name in nodes]
    for second in range(seconds):
        began = time.monotonic()
        send(second)
        time.sleep(max(0, began + 1 - time.monotonic()))
        if is_bug := any(watch.has_killed() for watch in watches):
            break
    peak = max(watch.peak for watch in watches)
    verdict(is_bug, f"after {(second + 1) * rate} events, a node with memory_mib = {MEMORY_MIB} took {peak} MiB")


def judge_under_posts(rig):
    def post(second):
        for part in range(2):
            body = b"\n".join(transfer(f"{second}-{part}-{n}", 1, 2, 1) for n in range(4000))
            call(PORT, "/v1/streams/transfers/batch", body, timeout=40)

    eventually(lambda: is_answered(0), "an event is answered")
    judge_under_load(rig, ["node0"], post, 8000, 60)


def judge_loading(rig, owners, form):
    "Writes 640 MB of `specimen`'s lines under so many owners, exports them, and starts another ledger from that."
    # Loading may take 100 MB a core on top of the node's own bound.
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:4])

    def fill(number):
        event = {"owner": str(number % owners), "from": number * 2000, "count": 2000, "bytes": 2000}
        return fetch_json(PORT, "/v1/streams/fills/events", json.dumps(event))

    first = rig.serve()
    for number in range(160):
        fill(number)
    must("snapshot", "export", "--config", rig.config, "--out", rig.dir / "export", "--format", form)
    running = mib(first, "VmHWM")
    rig.kill("serve")
    shutil.rmtree(rig.dir / "e")
    loading = mib(rig.serve("--from", rig.dir / "export"), "VmHWM")
    fetch_json(PORT, "/v1/tables/lines/rows/0,0")
    verdict(
        loading > BOUND_MIB + 4 * 100, f"the ledger ran in {running} MiB, and started from its export in {loading} MiB"
    )
