"""Sets trap.c, which slows the fsyncs of a process, or freezes it just before a chosen step on its disk."""

import ctypes
import mmap
import re
import subprocess
import time
from collections import Counter
from pathlib import Path


class Setting(ctypes.Structure):
    """Memory that is shared with one process, through all its restarts."""

    _fields_ = [(name, ctypes.c_int) for name in ("longest_delay_us", "skips_fsyncs", "countdown", "has_sprung")]
    _fields_ += [("text", ctypes.c_char * 112), ("step", ctypes.c_char * 896)]


class Traps:
    def __init__(self, folder, longest_delay_ms):
        self.folder, self.longest_delay_ms, self.settings = folder, longest_delay_ms, {}
        self.met = Counter()  # The kinds of step at which a trap has sprung.
        source = Path(__file__).with_name("trap.c")
        subprocess.run(["cc", "-shared", "-fPIC", "-O1", "-o", folder / "trap.so", source, "-ldl"], check=True)

    def add(self, name):
        with open(self.folder / f"{name}.trap", "w+b") as file:
            file.truncate(ctypes.sizeof(Setting))
            self.settings[name] = Setting.from_buffer(mmap.mmap(file.fileno(), 0))
        self.settings[name].longest_delay_us = self.longest_delay_ms * 1000

    def environment(self, name):
        return {"LD_PRELOAD": str(self.folder / "trap.so"), "TRAP": str(self.folder / f"{name}.trap")}

    def skip_fsyncs(self, processes):
        for process in processes:
            self.settings[process["name"]].skips_fsyncs = True

    def arm(self, processes, text, count):
        """Each freezes at its `count`th step that contains the text, such as "sync /disks/log-0/lanes/1.wal"."""
        for setting in (self.settings[process["name"]] for process in processes):
            setting.has_sprung, setting.text, setting.countdown = False, text.encode(), count

    def wait(self, processes, patience_s, is_over):
        """Disarms them as soon as one has frozen, or the time is up. Returns each that froze, with its step."""
        armed = [(process, self.settings[process["name"]]) for process in processes]
        deadline = time.monotonic() + patience_s
        while not any(setting.has_sprung for _, setting in armed) and time.monotonic() < deadline and not is_over():
            time.sleep(0.002)
        for _, setting in armed:
            setting.countdown = 0
        time.sleep(0.005)
        frozen = []
        for process, setting in (pair for pair in armed if pair[1].has_sprung):
            step = re.sub(r" \S*/disks/[^/]+/?[^/]*", " ", setting.step.decode(errors="replace"))
            self.met[process["role"] + ": " + re.sub(r"[0-9a-f-]{12,}|\d+", "N", step)] += 1
            frozen.append((process, step))
        return frozen
