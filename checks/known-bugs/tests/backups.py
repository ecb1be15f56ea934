"""Several ledgers side by side, for the scripts about backups, failovers and starting over."""

import itertools
import re
import uuid

from rig import PORT, call, cli, eventually, fetch_json, must, transfer

BROKER = PORT + 80
ON_KAFKA = f'[kafka]\nbrokers = ["127.0.0.1:{BROKER}"]\nreplication = 1\n'
PORTS = itertools.count(PORT + 200, 10)


def flip_a_bit(file):
    data = bytearray(file.read_bytes())
    data[len(data) // 2] ^= 1
    file.write_bytes(data)


class Region:
    "A ledger of one log server and one node. `more` continues its [tuning]. It has native topics unless that adds [kafka]."

    def __init__(self, rig, name, more=""):
        self.rig, self.name, self.dir, self.port = rig, name, rig.dir / name, next(PORTS)
        self.config, self.backup = self.dir / "ledgerline.toml", rig.dir / f"{name}-backup"
        self.kafka = BROKER if "[kafka]" in more else self.port + 4

        def at(offset):
            return f'"127.0.0.1:{self.port + offset}"'

        text = f'[checkpoints]\nurl = "store"\n[order_log]\nlanes = 1\n[tuning]\nmemory_mib = 512\n{more}\n'
        text += f'[[log_servers]]\nname = "log-server"\ndir = "log"\naddress = {at(2)}\nhttp = {at(3)}\n'
        text += f'[[nodes]]\nname = "node"\nshard = 0\ndir = "node"\nmesh = {at(1)}\nhttp = {at(0)}\n'
        self.dir.mkdir()
        self.config.write_text(text if "[kafka]" in more else f"{text}kafka = {at(4)}\n")

    def start(self, *roles):
        for role in roles or ("log-server", "node"):
            self.rig.spawn(f"{self.name}-{role}", role, "--config", self.config, "--name", role)

    def stop(self):
        self.rig.kill(*[name for name in self.rig.running if name.startswith(f"{self.name}-")])

    def is_ready(self):
        return call(self.port, "/readyz")[0] == 200

    def create(self, *words):
        said = must("init", "--config", self.config, *words)
        self.start()
        eventually(self.is_ready, f"{self.name} is ready")
        return said

    def post(self, event, stream="transfers"):
        return fetch_json(self.port, f"/v1/streams/{stream}/events", event, {"Idempotency-Key": uuid.uuid4().hex})

    def pay(self, amount=1):
        return self.post(transfer(uuid.uuid4().hex, 1, 2, amount))

    def checkpoint(self):
        return fetch_json(self.port, "/v1/checkpoints?wait_ms=300000", "")["epoch"]

    def start_follower(self, *words):
        words = words if "--lease" in words else (*words, "--no-lease")
        self.rig.spawn(
            f"{self.name}-follower", "backup", "follow", "--config", self.config, "--to", self.backup, *words
        )

    def follow(self, *words):
        self.start_follower(*words)
        self.await_backup(0)

    def reach(self):
        "The backup's last epoch, or -1."
        listing = cli("backup", "list", "--from", self.backup)[1]
        return max(map(int, re.findall(r"It has epochs \d+ to (\d+)", listing)), default=-1)

    def await_backup(self, epoch):
        eventually(lambda: self.reach() >= epoch, f"the backup has epoch {epoch}")

    def back_up_a_checkpoint(self):
        "Returns its epoch, as the names of files spell it."
        epoch = f"{self.checkpoint():020}"
        eventually(lambda: list(self.backup.glob(f"points/*-{epoch}-*.json")), "the checkpoint is copied")
        return epoch

    def fence(self):
        return cli("backup", "fence", "--from", self.backup, "--accept-data-loss", "--old-ledger-stopped")
