"""Checks snapshots of a cluster that runs the mix while its processes fail, and then replays it on PostgreSQL.

run.sh starts both, and then calls: faults.py BINARY FOLDER
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

from conditions import TABLES, check, open_export, require_same

BINARY, WORK = sys.argv[1], Path(sys.argv[2])
CONFIG = ["--config", "ledger/ledgerline.toml"]


def tpcc(*words: str) -> None:
    done = subprocess.run([BINARY, *words], cwd=WORK, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr


def send_signal(number: int, *names: str) -> None:
    processes = json.loads((WORK / "ledger/cluster.json").read_text())["processes"]
    pids = [process["pid"] for process in processes if process["name"] in names]
    for pid in pids:
        os.kill(pid, number)
    while number == signal.SIGKILL and any(map(has_threads, pids)):
        time.sleep(0.05)


def has_threads(pid: int) -> bool:
    """A killed process holds its ports until its last thread has ended. Only a zombie's first thread stays listed."""
    try:
        return len(os.listdir(f"/proc/{pid}/task")) > 1
    except OSError:
        return False


def check_snapshot() -> int:
    tpcc("snapshot", "export", *CONFIG, "--out", "export", "--format", "parquet")
    orders = check(WORK / "export")
    print(f"The conditions hold in a snapshot with {orders} orders.", flush=True)
    return orders


def run_under_faults() -> list[str]:
    """Each round has a load of its own, so that a slow machine meets its faults under load too."""
    rounds = [(signal.SIGKILL, ["node-0-0", "log-1"]), (signal.SIGSTOP, ["node-1-1"]),
              (signal.SIGKILL, ["node-0-0", "node-0-1", "node-1-0", "node-1-1"])]
    recorded: list[str] = []
    for number, names in rounds:
        record = WORK / f"record-{len(recorded)}"
        load = f"--warehouses 2 --rate 700 --seconds 8 --warmup 0 --record {record.name}".split()
        with subprocess.Popen([BINARY, "bench", *CONFIG, *load], cwd=WORK) as bench:
            try:
                while bench.poll() is None and not (record.exists() and record.stat().st_size > 200_000):
                    time.sleep(0.05)
                send_signal(number, *names)
                time.sleep(1)
                if not recorded:
                    shutil.rmtree(WORK / "ledger" / names[0])
                tpcc("local", "up", "--dir", "ledger")
                check_snapshot()
                assert bench.wait() == 0, "the load has failed"
            finally:
                bench.kill()
        recorded += record.read_text().splitlines()
    return recorded


def statement(event: dict) -> str:
    [(kind, it)] = event.items()
    who = [it.get("customer", {}).get(name) for name in ("c_id", "c_last")]
    if kind == "new_order":
        columns = ["{" + ",".join(map(str, column)) + "}" for column in zip(*it["lines"], strict=True)]
        values = [it["d_id"], it["c_id"], it["date"], *columns, None]
    elif kind == "payment":
        values = [it["d_id"], it["c_w_id"], it["c_d_id"], *who, it["amount"], it["date"]]
    elif kind == "order_status":
        values = [it["d_id"], *who]
    elif kind == "delivery":
        values = [it["carrier_id"], it["date"]]
    else:
        values = [it["d_id"], it["threshold"]]
    arguments = ",".join("NULL" if value is None else f"'{value}'" for value in [it["w_id"], *values])
    return f"{'CALL' if kind == 'new_order' else 'SELECT'} {kind}({arguments});"


def psql(script: list[str]) -> list[str]:
    command = ["psql", "-XAtq", "-v", "ON_ERROR_STOP=1"]
    return subprocess.run(command, cwd=WORK, input="\n".join(script), stdout=subprocess.PIPE, text=True, check=True).stdout.splitlines()


def replay(recorded: list[str]) -> None:
    pairs = [[json.loads(part) for part in line.split("\t")] for line in recorded]
    pairs.sort(key=lambda pair: (pair[1]["epoch"], pair[1]["position"]))
    assert len({kind for event, _ in pairs for kind in event}) == 5 and any("reason" in result for _, result in pairs)
    answers = psql([statement(event) for event, _ in pairs])
    for (event, result), answer in zip(pairs, answers, strict=True):
        own = {name: value for name, value in result.items() if name not in ("epoch", "position", "status")}
        assert own == json.loads(answer), f"{event} has the result {result}, but PostgreSQL's is {answer}"
    psql([f"\\copy {table} TO {table}.csv (FORMAT csv, HEADER)" for table in TABLES])
    database = open_export(WORK / "export")
    for table in TABLES:
        database.sql(f"CREATE OR REPLACE TABLE replayed AS FROM {table} LIMIT 0")
        database.execute("INSERT INTO replayed BY NAME FROM read_csv(?, all_varchar = true, header = true)", [str(WORK / f"{table}.csv")])
        require_same(database, f"Comparing {table} with PostgreSQL's", f"FROM {table}", "FROM replayed")
    print(f"PostgreSQL gives the same {len(pairs)} results, and the same tables.")


if __name__ == "__main__":
    history = run_under_faults()
    check_snapshot()
    replay(history)
