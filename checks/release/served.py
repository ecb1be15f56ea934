"""An embedded ledger for the checks of a release, used through `kcat`."""

import json
import subprocess
import sys
import time
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

sys.path.append(str(Path(__file__).parent.parent / "independent"))
from ports import free_ports  # noqa: E402

PATIENCE_S = 120
PORTS = free_ports()


def run(*command: str | Path, stdin: str = "") -> str:
    return subprocess.check_output(command, input=stdin, encoding="utf-8", timeout=PATIENCE_S)


@dataclass
class Ledger:
    http: str
    kafka: str
    config: Path

    def produce(self, topic: str, value: str | None) -> None:
        # Control characters end the key and the record, as a value may hold a line break.
        options = ["-K", "\x1f", "-D", "\x1e", *(["-Z"] if value is None else [])]
        run("kcat", "-b", self.kafka, "-P", "-t", topic, "-p", "0", *options, stdin=f"key\x1f{value or ''}\x1e")

    def result(self, topic: str, offset: int) -> dict[str, Any]:
        options = ["-p", "0", "-o", str(offset), "-c", "1", "-q", "-X", "fetch.wait.max.ms=10"]
        return json.loads(run("kcat", "-b", self.kafka, "-C", "-t", f"{topic}.results", *options))

    def is_ready(self) -> bool:
        try:
            urllib.request.urlopen(f"http://{self.http}/readyz", timeout=PATIENCE_S).close()
        except OSError:
            return False
        return subprocess.run(["kcat", "-b", self.kafka, "-L"], capture_output=True).returncode == 0


@contextmanager
def served(binary: str, folder: Path, tables: Path) -> Iterator[Ledger]:
    ledger = Ledger(f"127.0.0.1:{next(PORTS)}", f"127.0.0.1:{next(PORTS)}", folder / "ledgerline.toml")
    options = ["--listen", ledger.http, "--kafka-listen", ledger.kafka, "--memory-mib", "512"]
    with subprocess.Popen([binary, "serve", "--dir", folder, "--from", tables, *options]) as process:
        try:
            deadline = time.monotonic() + PATIENCE_S
            while not ledger.is_ready():
                assert process.poll() is None and time.monotonic() < deadline, "the ledger did not start"
                time.sleep(0.05)
            yield ledger
        finally:
            process.kill()
