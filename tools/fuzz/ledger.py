"""The processes of a ledger of the `fuzz` application. Each start of a node gives it other cores, memory and tuning."""

import itertools
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
import urllib.request
from collections import defaultdict
from contextlib import suppress
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[2] / "checks/independent"))
from ports import free_ports

PATIENCE_S = 170
# The nodes then log the time of each epoch, which the model needs, and the paths that it took.
LOG_LEVELS = "info,raft_log=warn,openraft=warn,ledgerline_runtime::driver=trace,ledgerline_state=debug"


class Failure(Exception):
    pass


class Ledger:
    """With no shards it is an embedded ledger, whose one process counts as a node."""

    def __init__(self, binary, folder, plan, random):
        self.binary, self.folder, self.plan, self.pick = binary, folder, plan, random.choice
        self.is_cluster = plan.shards > 0
        self.config = folder / ("ledgerline.toml" if self.is_cluster else "embedded/ledgerline.toml")
        self.environment = os.environ | {"FUZZ_TABLES": str(plan.tables), "FUZZ_VERSION": "1"}
        self.environment |= {"NO_COLOR": "1", "LEDGERLINE_LOG": LOG_LEVELS}
        self.environment |= {"FUZZ_EXPIRY_MS": str(plan.expiry_ms)} if plan.expiry_ms else {}
        self.ports = defaultdict(free_ports().__next__)
        self.new_names = (f"node-{number}" for number in itertools.count())
        shards = [*range(plan.shards)] * plan.replicas if self.is_cluster else [0]
        self.nodes = {next(self.new_names): shard for shard in shards}
        self.running, self.may_leave, self.judge = {}, set(), None

    def address(self, name, kind="http"):
        return f"127.0.0.1:{self.ports[name, kind]}"

    def tuning(self):
        plan, pick = self.plan, self.pick
        tuning = {
            "memory_mib": plan.memory_mib or pick([128, 256, 512, 1024] + [1024, 2048] * (len(self.nodes) <= 4)),
            "allow_exceeding_memory": "true",
            "cores": plan.cores or pick([1, 2, 4, 6, 8, 8]),
            "idempotency_window_s": 600,
            "checkpoint_interval_ms": plan.checkpoint_ms,
            "checkpoint_mib": pick([4, 256, 256]),
            "lent_epochs": plan.lent_epochs,
            "epoch_interval_ms": pick([2, 10, 30]),
            "epochs_in_flight": pick([2, 8, 8, 8, 16]),
            "epoch_events": pick([32768, 32768, 200000]),
            "offer_from_bytes": pick([1, 8192, 8192]),
        }
        return "\n[tuning]\n" + "".join(f"{name} = {value}\n" for name, value in tuning.items())

    def write_config(self, path):
        def entry(table, name):
            return f'[[{table}]]\nname = "{name}"\ndir = "{name}"\nhttp = "{self.address(name)}"\n'

        text = f'[checkpoints]\nurl = "store"\n[order_log]\nlanes = {self.plan.lanes}\n{self.tuning()}'
        text += entry("log_servers", "log") + f'address = "{self.address("log", "mesh")}"\n'
        for name, shard in self.nodes.items():
            text += entry("nodes", name) + f'shard = {shard}\nmesh = "{self.address(name, "mesh")}"\n'
        path.write_text(text)

    def tell_ports(self):
        (self.folder / "ports.new").write_text(" ".join(str(self.ports[name, "http"]) for name in self.nodes))
        (self.folder / "ports.new").rename(self.folder / "ports")

    def spawn(self, name, *words):
        with open(self.folder / f"{name}.log", "a") as log:
            self.running[name] = subprocess.Popen([self.binary, *map(str, words)], stdout=log, stderr=log, env=self.environment)

    def start(self, *names):
        for name in names:
            if self.is_cluster:
                self.write_config(config := self.folder / f"{name}.toml")
                self.spawn(name, "node", "--config", config, "--name", name)
                continue
            if not (is_new := not self.config.exists()):
                self.config.write_text(re.sub(r"\[tuning\][^\[]*", "", self.config.read_text()) + self.tuning())
            self.spawn(name, "serve", "--dir", self.config.parent, "--listen", self.address(name), *["--memory-mib", 1024] * is_new)

    def create(self):
        if self.is_cluster:
            self.write_config(self.config)
            self.insist("init")
            self.spawn("log", "log-server", "--config", self.config, "--name", "log")
        self.start(*self.nodes)
        self.tell_ports()
        self.wait_until(self.is_ready, "no node became ready")

    def kill(self, *names):
        processes = [self.running.pop(name) for name in names]
        for process in processes:
            process.kill()
        for process in processes:
            process.wait()

    def is_ready(self):
        with suppress(OSError):
            return urllib.request.urlopen(f"http://{self.address(next(iter(self.nodes)))}/readyz", timeout=5)

    def expect_no_stop(self):
        for name, process in list(self.running.items()):
            if process.poll() is None:
                continue
            if name not in self.may_leave:
                last_words = (self.folder / f"{name}.log").read_text(errors="replace")[-600:]
                raise Failure(f"{name} stopped by itself with {process.returncode}: {last_words}")
            del self.running[name]
        if self.judge and self.judge.poll() is not None:
            raise Failure(self.judge.stdout.read().strip())

    def wait_until(self, condition, complaint):
        deadline = time.monotonic() + PATIENCE_S
        while not condition():
            self.expect_no_stop()
            if time.monotonic() > deadline:
                raise Failure(f"{complaint} within {PATIENCE_S} s")
            time.sleep(0.1)

    def command(self, *words):
        """Returns its exit code and all that it said.

        Restores have a low priority, and the load may fill every core. So the load pauses for a command that lasts.
        """
        words, began = [self.binary, *map(str, words), "--config", self.config], time.monotonic()
        with tempfile.TemporaryFile("w+") as output:
            command = subprocess.Popen(words, stdout=output, stderr=output, env=self.environment)
            try:
                while command.poll() is None:
                    if (took_s := time.monotonic() - began) > PATIENCE_S:
                        raise Failure(f"{words[1:3]} did not end within {PATIENCE_S} s")
                    self.pause_load(took_s > 5 and took_s % 5 < 4.7)
                    time.sleep(0.1)
            finally:
                command.kill()
                self.pause_load(False)
            output.seek(0)
            return command.returncode, output.read()

    def pause_load(self, is_paused):
        if self.judge:
            self.judge.send_signal(signal.SIGSTOP if is_paused else signal.SIGCONT)

    def insist(self, *words):
        """A command may be refused while the nodes recover from the last fault."""
        deadline = time.monotonic() + PATIENCE_S
        while (outcome := self.command(*words))[0]:
            print("   ", *words[:2], "failed:", outcome[1][-300:], flush=True)
            self.expect_no_stop()
            if time.monotonic() > deadline:
                raise Failure(f"{words[:2]} kept failing for {PATIENCE_S} s: {outcome[1][-1500:]}")
            time.sleep(3)
