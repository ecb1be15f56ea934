"""Checks `serve` in lock-step with the model while it is killed, then gives it bad input and bad folders."""

import argparse
import json
import shutil
import signal
import subprocess
import sys
import threading
from pathlib import Path

import model
from clients import ACCOUNT_KEYS, export, read_rows, request
from crowd import BURST_EVENTS
from faults import free_address, send_garbage
from stage import wait_until
from workload import CROWD_START, Workload, genesis

failures = []


def expect(condition, complaint):
    if not condition:
        failures.append(complaint)
        print("BROKEN", complaint, flush=True)


class Server:
    def __init__(self, binary, folder, crowd=0):
        self.crowd = crowd
        self.binary, self.folder, self.address = binary, folder, free_address()
        self.ledger, self.log = folder / "ledger", open(folder / "output.log", "a")

    def command(self, ledger, tables, address, memory_mib=1024):
        return [self.binary, "serve", "--dir", ledger, "--from", tables, "--listen", address, "--memory-mib", str(memory_mib)]

    def start(self):
        command = self.command(self.ledger, self.folder / "tables", self.address, 4096 if self.crowd else 1024)
        self.process = subprocess.Popen(command, stdout=self.log, stderr=self.log)
        if not wait_until(lambda: request(self.address, "GET", "/readyz")[0] == 200, 60):
            raise RuntimeError(f"serve did not start; see {self.log.name}")

    def tables(self):
        return export(self.binary, self.ledger / "ledgerline.toml", self.folder / "snapshot").rows

    def tables_of_a_copy(self):
        """An export of the stopped ledger replays its order log. A copy leaves that work to the next start too."""
        copy = shutil.copytree(self.ledger, self.folder / "stopped")
        rows = export(self.binary, copy / "ledgerline.toml", self.folder / "snapshot").rows
        shutil.rmtree(copy)
        return rows

    def refuses(self, story, ledger, tables, *words, **settings):
        try:
            command = self.command(ledger, tables, free_address(), **settings)
            done = subprocess.run(command, capture_output=True, text=True, timeout=20)
        except subprocess.TimeoutExpired:
            return expect(False, f"serve started with {story}")
        clear = done.returncode > 0 and "panicked" not in done.stderr and all(word in done.stderr for word in words)
        expect(clear, f"with {story}, serve exited with {done.returncode}: {done.stderr}")


def burst(random, crowd):
    """Enough transfers for several chunks. Some ids come twice, and a narrow burst has long chains of dependent events."""
    width, name = min(crowd, random.choice((25_000, crowd))), random.randbytes(4).hex()
    event = lambda line: {"id": f"{name}:{line % (BURST_EVENTS - 200)}", "time": 0, "amount": random.randint(1, 700), "currency": "USD"}
    wallets = lambda: {end: CROWD_START + random.randrange(width) for end in ("from", "to")}
    return [("transfers", json.dumps(event(line) | wallets()).encode()) for line in range(BURST_EVENTS)]


def post_until_cut(server, ledger, workload):
    """Returns the batch whose outcome is unknown."""
    while True:
        drawn = [workload.next() for _ in range(600)]
        if server.crowd and workload.random.random() < 0.5:
            drawn = burst(workload.random, server.crowd)
        topic = drawn[0][0]
        values = [(value or b"").translate(None, b"\r\n") for name, value in drawn if name == topic]
        status, body = request(server.address, "POST", f"/v1/streams/{topic}/batch", b"\n".join(values) + b"\n")
        if status != 200:
            return [(topic, value) for value in values if status in ("broken", 504)]
        for value, line in zip(values, body.splitlines(), strict=True):
            expected = ledger.run(topic, value)
            expect(model.outcome(json.loads(line)) == expected, f"{line} should be {expected}: {value[:250]}")


def watch_money(server):
    while read := read_rows(server.address, ACCOUNT_KEYS):
        expect(model.money(read.rows) == model.money(genesis()), f"money is not conserved in {read}")


def crash_and_compare(server, ledger, workload, round_number):
    how = signal.SIGTERM if round_number % 3 == 2 else signal.SIGKILL
    threading.Timer(workload.random.uniform(0.2, 3), server.process.send_signal, [how]).start()
    threading.Thread(target=watch_money, args=[server]).start()
    in_doubt = post_until_cut(server, ledger, workload)
    expect(server.process.wait(60) == (0 if how == signal.SIGTERM else -how), f"{how.name} gave the wrong exit code")
    store, old = server.ledger / "store", server.folder / "old-store"
    if round_number == 1:
        shutil.copytree(store, old)
    elif round_number % 2:
        shutil.rmtree(store)
        if round_number % 4 == 1:
            shutil.copytree(old, store)
    replayed = server.tables_of_a_copy() if round_number % 3 == 1 else None
    server.start()
    rows = server.tables()
    expect(replayed in (None, rows), f"round {round_number}: the export of the killed ledger differs from the restarted one")
    while rows != ledger.rows and in_doubt:
        ledger.run(*in_doubt.pop(0))
    expect(rows == ledger.rows, f"round {round_number}: the tables are not the answered events and a first part of the rest")


def bad_requests(server, random):
    send_garbage(server.address, random)
    wallet = {"table": "wallets", "key": 0}
    for status, method, path, body in (
        (404, "POST", "/v1/streams/nope/events", "{}"),
        (404, "GET", "/v1/tables/nope/rows/1", None),
        (404, "GET", "/v1/tables/wallets/rows/12345", None),
        (404, "GET", "/nope", None),
        (404, "GET", "/v1/tables/wallets/rows/abc", None),
        (400, "GET", "/v1/tables/wallets/rows/%ff", None),
        (400, "POST", "/v1/reads", "[" * 99_999),
        (400, "POST", "/v1/reads", json.dumps({"rows": [wallet | {"key": -1}]})),
        (200, "POST", "/v1/reads", json.dumps({"rows": [wallet] * 1000})),
        (413, "POST", "/v1/reads", json.dumps({"rows": [wallet] * 1001})),
        (200, "POST", "/v1/streams/refunds/events", ""),
        (200, "POST", "/v1/streams/refunds/events", "x" * (8 << 20)),
        (413, "POST", "/v1/streams/refunds/events", "x" * ((8 << 20) + 1)),
        (200, "POST", "/v1/streams/refunds/batch", "\n" * 50_000),
        (413, "POST", "/v1/streams/refunds/batch", "\n" * 50_001),
    ):
        found, answer = request(server.address, method, path, body)
        documented = found == status and (status == 200 or answer.startswith(b'{"error":'))
        expect(documented, f"{method} {path} with {len(body or '')} bytes: {found} {answer[:200]}, not {status}")


def bad_folders(server):
    tables, fresh, bad = (server.folder / name for name in ("tables", "fresh", "bad-tables"))
    server.refuses("a folder in use", server.ledger, tables, "in use")
    server.refuses("somebody else's folder", tables, tables)
    server.refuses("too little memory for the largest event", fresh, tables, "512", memory_mib=511)
    server.refuses("no such tables", fresh, bad, "bad-tables")
    for name, text, *words in (
        ("wallets.csv", "id,currency,balance\n1,USD,5\n1,USD,6\n", "line 3", "duplicate"),
        ("wallets.csv", "id,currency,balance\n1,USD,five\n", "line 2", "balance"),
        ("wallets.csv", "id,currency,balance\n1,usd,5\n", "line 2", "currency"),
        ("wallets.csv", "id,currency,balance\n1,USD\n", "line 2"),
        ("wallets.csv", "id,balance,balance\n"),
        ("wallets.parquet", "not Parquet"),
        ("walets.csv", "id,currency,balance\n"),
    ):
        bad.mkdir()
        (bad / name).write_text(text)
        server.refuses(f"{name} holding {text!r}", fresh, bad, name, *words)
        shutil.rmtree(bad)


def mended_tables(binary, folder):
    """A load that was refused may keep what it had uploaded. None of that may show once the files are mended."""
    tables, rows = folder / "tables", genesis()
    model.write_tables(rows | {("wallets", 0): (0, "USD", 1), ("merchants", 404): (404, "USD", 1)}, tables)
    with open(tables / "entries.csv", "a") as file:
        file.write("bad\n")
    server = Server(binary, folder)
    server.refuses("a bad last row", server.ledger, tables, "entries.csv")
    shutil.rmtree(tables)
    model.write_tables(rows, tables)
    try:
        server.start()
        expect(server.tables() == rows, "a refused load left rows behind")
    finally:
        server.process.kill()


def damaged_exports(server, ledger):
    """An export with one other digit is refused, until its table's checksum is deleted. So is a changed or missing description."""
    (server.folder / "exported").mkdir()
    copy = Server(server.binary, server.folder / "exported")
    tables, config = copy.folder / "tables", server.ledger / "ledgerline.toml"
    subprocess.run([server.binary, "snapshot", "export", "--config", config, "--out", tables], check=True, capture_output=True)
    key = next(key for key in ledger.rows if key[0] == "merchants")
    *rest, balance = ledger.rows[key]
    old, new = (",".join(map(str, (*rest, number))) for number in (balance, balance ^ 1))
    (tables / "merchants.csv").write_text((tables / "merchants.csv").read_text().replace(f"\n{old}\n", f"\n{new}\n"))
    copy.refuses("a changed digit in an export", copy.ledger, tables, "merchants", "checksum")
    described = json.loads((tables / "snapshot.json").read_text())
    (tables / "snapshot.json").unlink()
    copy.refuses("an export without its snapshot.json", copy.ledger, tables, "snapshot.json")
    del described["checksums"]["merchants"]
    (tables / "snapshot.json").write_text(json.dumps(described | {"epoch": described["epoch"] + 1}))
    copy.refuses("a changed epoch in snapshot.json", copy.ledger, tables, "snapshot.json")
    (tables / "snapshot.json").write_text(json.dumps(described))
    try:
        copy.start()
        expect(copy.tables() == ledger.rows | {key: (*rest, balance ^ 1)}, "an edited export did not load as it stood")
    finally:
        copy.process.kill()


def damaged_logs(server, ledger, workload):
    """Damage to answered events must be refused, or do no harm. It must never lose them quietly."""
    threading.Timer(1, server.process.kill).start()
    post_until_cut(server, ledger, workload)
    server.process.wait()
    copy = server.folder / "damaged"
    for story in ("a flipped bit", "no order-log", "no checkpoints", "an empty order-log"):
        shutil.copytree(server.ledger, copy)
        if story == "a flipped bit":
            newest = max((copy / "order-log").iterdir(), key=lambda path: path.stat().st_mtime)
            data = bytearray(newest.read_bytes())
            data[len(data.rstrip(b"\0")) * 9 // 10] ^= 1
            newest.write_bytes(data)
        else:
            shutil.rmtree(copy / story.split()[-1])
            if story == "an empty order-log":
                (copy / "order-log").mkdir()
        server.refuses(story, copy, server.folder / "tables")
        shutil.rmtree(copy)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("folder", type=Path, help="a new folder")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--crowd", type=int, default=0, help="so many more wallets, among which bursts are posted")
    options = parser.parse_args()
    model.write_tables(genesis(options.crowd), options.folder / "tables")
    server = Server(options.binary.resolve(), options.folder.resolve(), options.crowd)
    ledger, workload = model.Ledger(genesis(options.crowd)), Workload(options.seed, "embedded")
    try:
        server.start()
        for round_number in range(12):
            crash_and_compare(server, ledger, workload, round_number)
        bad_requests(server, workload.random)
        bad_folders(server)
        expect(server.tables() == ledger.rows, "bad input changed the tables")
        mended_tables(server.binary, server.folder / "mended")
        damaged_exports(server, ledger)
        damaged_logs(server, ledger, workload)
    finally:
        server.process.kill()
    print(f"seed {options.seed}: {workload.count} events drawn,", "FAILED" if failures else "passed")
    return bool(failures)


if __name__ == "__main__":
    sys.exit(main())
