"""Runs either library in a process of its own, so that one set of tests serves both.

A driver reads lines of `STREAM EVENT`, `STREAM 0xHEX`, `read REQUEST` or `outcome "ID"`, and numbers them from 0.
For each it prints
`NUMBER ok JSON`, `NUMBER NotApplied MESSAGE` or `NUMBER OutcomeUnknown MESSAGE`.
"""

import json
import subprocess
import sys
import threading
import time
from pathlib import Path

COMMANDS = {"python": [sys.executable, str(Path(__file__).with_name("driver.py"))], "java": ["java", "-Xmx128m", "Driver"]}
PATIENCE_S = 120


def eventually(what, holds):
    deadline = time.monotonic() + PATIENCE_S
    while not holds():
        assert time.monotonic() < deadline, f"gave up waiting until {what}"
        time.sleep(0.02)


class Driver:
    def __init__(self, test, language, urls, token="", ca="", timeout_s=100, batches_in_flight=1, buffer_bytes=32 << 20,
                 hedge_ms=25):
        settings = [",".join(urls), token, ca, timeout_s, batches_in_flight, buffer_bytes, hedge_ms]
        self.process = subprocess.Popen(COMMANDS[language] + [str(it) for it in settings],
                                        stdin=subprocess.PIPE, stdout=subprocess.PIPE, encoding="utf-8")
        test.addCleanup(self.process.wait)
        test.addCleanup(self.process.kill)
        self.sent, self.outcomes = 0, {}
        self.listener = threading.Thread(target=self.listen, daemon=True)
        self.listener.start()

    def listen(self):
        with self.process.stdout as lines:
            for line in lines:
                number, kind, text = line.rstrip("\n").split(" ", 2)
                self.outcomes[int(number)] = (kind, json.loads(text) if kind == "ok" else text)

    def send(self, stream, *events):
        return self.write(stream, [json.dumps(event, ensure_ascii=False) for event in events])

    def send_bytes(self, stream, *events):
        return self.write(stream, ["0x" + event.hex() for event in events])

    def write(self, stream, events):
        self.process.stdin.writelines(f"{stream} {event}\n" for event in events)
        self.process.stdin.flush()
        self.sent += len(events)
        return self

    def finish(self):
        """Has the driver close its client, and returns every line's kind of outcome with its result or message."""
        self.process.stdin.close()
        assert self.process.wait(PATIENCE_S) == 0
        self.listener.join()
        return [self.outcomes[number] for number in range(self.sent)]
