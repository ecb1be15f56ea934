"""Killed ledgers of `desk`, each with its backup, whose logs hold what depends most on the scheduler.

usage: scopes.py DESK_BINARY RELEASE PORT    # makes that release's two archives

Random scripts use scopes, indexes, timers and an output, hundreds to an epoch. Beside them come more
large reads than an epoch has room for. The receipts hash which of those were deferred.
"""

import hashlib
import json
import random
import re
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from ledgers import TUNING, Cluster, Json, Ledger, make_archives, tables

CENTURY_MS = 100 * 365 * 24 * 3600 * 1000
BATCHES, BATCHES_AT_ONCE, SCRIPTS = 12, 4, 150
# Each of these reads has 800 KB, and the releases that made the archives answered 8 MiB a thread in an epoch.
WIDE_PARENT, WIDE_ROWS, WIDE_BYTES, READS_AT_ONCE = 100, 1000, 800, 24
ECHO_PARTITIONS = 3


def script(tag: str, table: str, steps: list[Json], emits: bool = False) -> Json:
    return {"tag": tag, "table": table, "leaves": False, "emits": emits, "steps": steps}


def random_script(draw: random.Random, tag: str) -> Json:
    table = draw.choice(["users", "notes", "lines", "lines"])
    parent = draw.randrange(20)
    key = [parent, draw.randrange(6)]
    name = f"name-{draw.randrange(80)}"
    row = {"name": draw.choice([None, name]), "team": draw.randrange(4), "rank": draw.randrange(6)}
    later = script(f"{tag}-later", table, [{"write": [key, row]}], emits=True)
    steps: list[Json] = [{"get": key}, {"write": [key, row]}, {"write": [key, None]}, {"write_unnamed": [key, row]}]
    steps += [{"later": [draw.choice([None, 1, CENTURY_MS]), later]}]
    if table != "users":
        steps += [{"append": [parent, row]}, {"take": [parent, False, 1]}, {"scan": [key, 50, True, 3]}]
    if table != "lines":
        steps += [{"find": name}, {"swap": [key, name]}, {"pair": [[parent, row["team"]], False, 3]}, {"follow": [key, 3]}]
    chosen = draw.sample(steps, 2) + [{"fail": None}] * (draw.random() < 0.05)
    return script(tag, table, chosen, emits=draw.random() < 0.3)


def post_batch(ledger: Ledger, number: int, scripts: list[Json]) -> str:
    """Returns a digest of the answers."""
    answers = ledger.request("streams/scripts/batch", "\n".join(map(json.dumps, scripts)), f"batch-{number}")
    assert answers.count('"applied"') > len(scripts) / 2, answers[:1000]
    return hashlib.sha256(answers.encode()).hexdigest()


def post_random(ledger: Ledger, number: int) -> str:
    draw = random.Random(number)
    return post_batch(ledger, number, [random_script(draw, f"{number}-{index}") for index in range(SCRIPTS)])


def read_wide_rows(ledger: Ledger) -> int:
    """Returns the epoch that answered."""
    wanted = [{"table": "lines", "key": [WIDE_PARENT, number]} for number in range(WIDE_ROWS)]
    return int(json.loads(ledger.request("reads", json.dumps({"rows": wanted}), may_be_overloaded=True))["epoch"])


def echoes(ledger: Ledger) -> list[str]:
    pages = [ledger.request(f"outputs/echoes/partitions/{index}/records?offset=0&limit=1000") for index in range(ECHO_PARTITIONS)]
    return [hashlib.sha256(json.dumps(json.loads(page)["records"]).encode()).hexdigest() for page in pages]


def create(ledger: Ledger) -> None:
    """Its epochs are long, so that requests which are sent together share one."""
    cluster_flags = ["--brokers", "0", "--port-base", str(ledger.port)]
    ledger.start(*cluster_flags if isinstance(ledger, Cluster) else ["--kafka-listen", f"127.0.0.1:{ledger.port + 1}"])
    ledger.stop()
    tuning = [line.replace("memory_mib=512", "memory_mib=2048") for line in TUNING]
    settings = [f"[topics]\nretention_seconds = {CENTURY_MS // 1000}", "[tuning]", *tuning, "epoch_interval_ms=500", ""]
    ledger.config.write_text("\n".join([re.sub(r"\[tuning\][^\[]*", "", ledger.config.read_text()), *settings]))
    ledger.start()


def make(ledger: Ledger, _ending: str, site: Path) -> None:
    create(ledger)
    with subprocess.Popen(ledger.follower(site / "backup")) as follower, ThreadPoolExecutor(READS_AT_ONCE + BATCHES_AT_ONCE) as pool:
        try:
            wide_row = {"name": "x" * WIDE_BYTES, "team": 0, "rank": 0}
            post_batch(ledger, -1, [script("wide", "lines", [{"write": [[WIDE_PARENT, number], wide_row]}]) for number in range(WIDE_ROWS)])
            ledger.request("checkpoints", "")
            answers: list[str] = []
            for first in range(0, BATCHES, BATCHES_AT_ONCE):
                posts = [pool.submit(post_random, ledger, first + index) for index in range(BATCHES_AT_ONCE)]
                epochs = Counter(pool.map(read_wide_rows, [ledger] * READS_AT_ONCE))
                print("the reads of each epoch:", dict(epochs))
                assert len(epochs) > 1, "no read was deferred"
                answers += [post.result() for post in posts]
            time.sleep(5)  # For the timers that are due.
            seen: Json = {"port": ledger.port, "answers": answers, "echoes": echoes(ledger), "epoch": read_wide_rows(ledger)}
            time.sleep(10)  # If the follower needs longer, the export fails.
        finally:
            follower.kill()
    ledger.kill_nodes()
    export_backup(ledger, site, seen["epoch"], site / "export")
    (site / "sent.json").write_text(json.dumps(seen))


def export_backup(ledger: Ledger, site: Path, epoch: int, out: Path) -> None:
    ledger.run("snapshot", "export", "--from-backup", site / "backup", "--epoch", str(epoch), "--out", out)


def check(ledger: Ledger, seen: Json, site: Path) -> None:
    """The log and the backup replay to their receipts, and give the same answers, records and tables."""
    ledger.move_ports(seen["port"])
    ledger.start()
    assert [post_random(ledger, number) for number in range(BATCHES)] == seen["answers"]
    assert echoes(ledger) == seen["echoes"]
    ledger.export(site / "replayed")
    export_backup(ledger, site, seen["epoch"], site / "restored")
    assert tables(site / "replayed") == tables(site / "restored") == tables(site / "export")


if __name__ == "__main__":
    _, binary, release, port = sys.argv
    make_archives(Path(binary), f"{release}-desk", int(port), make, endings=["killed"])
