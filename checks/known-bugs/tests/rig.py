"""Shared by the scripts. $LEDGERLINE is the binary; $PORT the first port; data goes under $TMPDIR."""

import gzip
import http.client
import json
import os
import re
import secrets
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import time
import uuid
import zlib
from pathlib import Path

BIN, PORT = os.environ["LEDGERLINE"], int(os.environ.get("PORT", 23000))
# Node N serves native topics at KAFKA + N.
KAFKA = PORT + 100
# With this argument a script leaves out what triggers its bug, and must end with 0.
IS_CONTROL = "control" in sys.argv
# How long a step of a set-up may take on a very busy machine.
PATIENCE_S = 150


def need(value, what):
    "Ends the script without a verdict unless the value is true."
    if not value:
        print("the set-up failed:", what)
        sys.exit(2)
    return value


def eventually(test, what):
    need(until(test, PATIENCE_S), f"it waited in vain until {what}")


def verdict(is_bug, text):
    print(text)
    sys.exit(int(bool(is_bug)))


def cli(*words, timeout=120):
    try:
        done = subprocess.run([BIN, *map(str, words)], capture_output=True, text=True, timeout=timeout)
    except subprocess.TimeoutExpired as e:
        return None, f"(no end within {timeout} s) " + ((e.stdout or b"") + (e.stderr or b"")).decode()
    return done.returncode, (done.stdout + done.stderr).strip()


def call(port, path, body=None, headers=None, timeout=10):
    connection = http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)
    try:
        connection.request("GET" if body is None else "POST", path, body, headers or {})
        reply = connection.getresponse()
        return reply.status, reply.read().decode(errors="replace").strip()
    except (OSError, http.client.HTTPException) as error:
        return 0, repr(error)
    finally:
        connection.close()


def until(test, seconds):
    "Whether the test held within that time."
    deadline = time.monotonic() + seconds
    while not test():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


def transfer(id, payer, payee, amount):
    return json.dumps({"id": id, "time": 0, "from": payer, "to": payee, "amount": amount, "currency": "USD"}).encode()


def are_ready(*nodes):
    return all(call(PORT + n, "/readyz")[0] == 200 for n in nodes)


def is_answered(*nodes):
    "Whether any of these nodes gives a result for a transfer."
    return any(
        call(PORT + n, "/v1/streams/transfers/events", transfer(uuid.uuid4().hex, 1, 2, 1), timeout=3)[0] == 200
        for n in nodes
    )


def is_saved():
    return call(PORT, "/v1/checkpoints?wait_ms=300000", "", timeout=15)[0] == 200


def fetch_json(port, path, body=None, headers=None):
    "Repeats a request until it gets 200."
    answers = []
    until(lambda: answers.append(call(port, path, body, headers, timeout=60)) or answers[-1][0] == 200, PATIENCE_S)
    need(answers[-1][0] == 200, f"{path} got {answers[-1]}")
    return json.loads(answers[-1][1])


def must(*words):
    "What a command prints, which has to succeed."
    code, text = cli(*words, timeout=PATIENCE_S)
    need(code == 0, text)
    return text


def group_of(name):
    "Each process runs under a group id of its own, by which a firewall can tell its packets."
    return 5000 + zlib.crc32(name.encode()) % 50_000


def cut_off(name, port, how="drop"):
    "Keeps a process from a port. The rule lives only in the script's network namespace."
    rule = f"meta skgid {group_of(name)} tcp dport {port} {how}"
    subprocess.run(
        ["nft", f"add table inet cuts {{ chain out {{ type filter hook output priority 0; {rule}; }}; }}"], check=True
    )


class Rig:
    "Owns a folder and the processes that it starts."

    def __enter__(self):
        self.dir, self.running, self.is_local = Path(tempfile.mkdtemp()), {}, False
        self.config, self.binary = self.dir / "ledgerline.toml", BIN
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        return self

    def __exit__(self, *_):
        self.kill(*self.running)
        if self.is_local:
            cli("local", "down", "--dir", self.dir / "c")
        if not os.environ.get("KEEP"):
            shutil.rmtree(self.dir, ignore_errors=True)

    def spawn(self, name, *words, clock_s=0):
        "With `clock_s`, the process's calendar is so many seconds ahead."
        environment = os.environ | (self.shifted_clock(clock_s) if clock_s else {})
        log = open(self.dir / f"{name}.log", "a")
        self.running[name] = subprocess.Popen(
            [self.binary, *map(str, words)], stdout=log, stderr=log, group=group_of(name), env=environment
        )

    def shifted_clock(self, seconds):
        if not (library := self.dir / "clock.so").exists():
            subprocess.run(["cc", "-shared", "-fPIC", Path(__file__).with_name("clock.c"), "-o", library], check=True)
        return {"LD_PRELOAD": str(library), "CLOCK_AHEAD_S": str(seconds)}

    def log(self, name):
        return (self.dir / f"{name}.log").read_text()

    def has_ended(self, name):
        return self.running[name].poll() is not None

    def rebuild(self):
        "A copy of the binary that counts as another build, since its digest differs."
        with open(copy := shutil.copy(BIN, self.dir / "rebuilt"), "ab") as file:
            file.write(b"\0")
        return copy

    def kill(self, *names, how=signal.SIGKILL):
        ended = [self.running.pop(name) for name in names if name in self.running]
        for process in ended:
            process.send_signal(how)
        for process in ended:
            process.wait()

    def wallets(self, *balances):
        (self.dir / "tables").mkdir()
        (self.dir / "tables/wallets.csv").write_text(
            "id,currency,balance\n" + "".join(f"{i + 1},USD,{b}\n" for i, b in enumerate(balances))
        )
        return ["--from", self.dir / "tables"]

    def serve(self, *words, memory_mib=512, folder="e", clock_s=0):
        "Starts an embedded ledger, as the process `serve`."
        self.config = self.dir / folder / "ledgerline.toml"
        self.spawn(
            "serve",
            "serve",
            "--dir",
            self.dir / folder,
            "--listen",
            f"127.0.0.1:{PORT}",
            "--memory-mib",
            memory_mib,
            *words,
            clock_s=clock_s,
        )
        eventually(lambda: self.has_ended("serve") or are_ready(0), "the ledger is ready")
        need(not self.has_ended("serve"), self.log("serve"))
        return self.running["serve"]

    def serve_with_tokens(self, roles, *words):
        "Starts an embedded ledger that has a token for each role, and returns those."
        self.serve(*words)
        self.kill("serve", how=signal.SIGTERM)
        tokens, section = {role: secrets.token_hex(24) for role in roles}, "\n[security.tokens]\n"
        for role, token in tokens.items():
            (self.dir / f"e/{role}.token").write_text(token + "\n")
            section += f'{role} = {{ file = "{role}.token" }}\n'
        self.config.write_text(self.config.read_text() + section)
        self.serve(*words)
        return tokens

    # A cluster by hand, without Kafka. Log server N is `logN`, and node N is `nodeN`, at PORT + N.
    def write(self, logs=(0, 1, 2), shards=(0, 0), tuning="memory_mib = 1024", nodes=None, native=False):
        text = f'[checkpoints]\nurl = "store"\n[tuning]\n{tuning}\n'
        for n in logs:
            text += f'[[log_servers]]\nname = "log{n}"\ndir = "log{n}"\naddress = "127.0.0.1:{PORT + 40 + n}"\nhttp = "127.0.0.1:{PORT + 60 + n}"\n'
        for n, shard in (nodes or dict(enumerate(shards))).items():
            text += f'[[nodes]]\nname = "node{n}"\nshard = {shard}\ndir = "node{n}"\nmesh = "127.0.0.1:{PORT + 20 + n}"\nhttp = "127.0.0.1:{PORT + n}"\n'
            if native:
                text += f'kafka = "127.0.0.1:{KAFKA + n}"\n'
        self.config.with_suffix(".new").write_text(text)
        self.config.with_suffix(".new").rename(self.config)

    def start(self, *names):
        for name in names:
            self.spawn(
                name, "log-server" if name.startswith("log") else "node", "--config", self.config, "--name", name
            )

    def status(self):
        return cli("status", "--config", self.config)[1]

    def overview(self):
        words = [BIN, "status", "--config", self.config, "--json"]
        return json.loads(subprocess.run(words, capture_output=True, timeout=PATIENCE_S).stdout)

    def assign_zones(self, **zones):
        self.config.write_text(
            re.sub(r'name = "(\w+)"\n', lambda name: f'{name[0]}zone = "{zones[name[1]]}"\n', self.config.read_text())
        )

    def create(self, *words):
        "Runs `init`, starts all that the file lists, and waits for the nodes."
        must("init", "--config", self.config, *words)
        names = re.findall(r'name = "(\w+)"', self.config.read_text())
        self.start(*names)
        eventually(
            lambda: are_ready(*[int(name[4:]) for name in names if name.startswith("node")]), "the nodes are ready"
        )

    def signal(self, how, *names):
        for name in names:
            self.running[name].send_signal(how)


# Just enough of Kafka's protocol.
TABLE = []
for c in range(256):
    for _ in range(8):
        c = c >> 1 ^ 0x82F63B78 if c & 1 else c >> 1
    TABLE.append(c)


def crc(data, c=0xFFFFFFFF):
    for x in data:
        c = TABLE[(c ^ x) & 255] ^ c >> 8
    return c ^ 0xFFFFFFFF


def varint(n):
    n, out = (n << 1 ^ n >> 63) & 2**64 - 1, b""
    while n >= 128:
        out, n = out + bytes([n & 127 | 128]), n >> 7
    return out + bytes([n])


def batch(values, key=None, producer=(-1, -1, -1), compress=False):
    records = [
        b"\0\0" + varint(i) + (varint(len(key)) + key if key else varint(-1)) + varint(len(v)) + v + b"\0"
        for i, v in enumerate(values)
    ]
    now = int(time.time() * 1000)
    body = b"".join(varint(len(r)) + r for r in records)
    tail = struct.pack(">hiqqqhii", compress, len(values) - 1, now, now, *producer, len(values))
    tail += gzip.compress(body, 6) if compress else body
    return struct.pack(">qiibI", 0, len(tail) + 9, -1, 2, crc(tail)) + tail


def string(text):
    return struct.pack(">h", len(text)) + text.encode()
