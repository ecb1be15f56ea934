"""A cluster whose every process has a disk of its own, which can lose power. It takes no part in any judgement.

A cut freezes the processes, drops all that their file systems had not synced or a random part of it, kills them, and
mounts the disks again. It takes the orders of `chaos --driven` that need no relays, and each kill is a power cut.
"""

import json
import os
import random
import re
import shutil
import signal
import subprocess
import time
from collections import Counter
from contextlib import ExitStack, suppress
from pathlib import Path

import links
from clients import request
from disk import LazyDisk, send
from log_faults import lose_notes, not_counting
from ports import free_ports
from stage import Stage, wait_until
from traps import Traps

PATIENCE_S = 120
CUT_LINKS = ("@isolated", "@split", "@flapping")
# A starved broker must not be taken for a dead one.
CALM_KAFKA = (
    "broker.session.timeout.ms=2000", "broker.heartbeat.interval.ms=300", "replica.lag.time.max.ms=2000",
    "replication.quota.window.num=6", "num.replica.fetchers=3", "metadata.max.idle.interval.ms=500",
)  # fmt: skip
QUICK_JAVA = "-XX:TieredStopAtLevel=1 -XX:+UnlockDiagnosticVMOptions -XX:-BytecodeVerificationRemote"


def say(*words):
    print(time.strftime("    %T"), *words, flush=True)


def names(processes):
    return [process["name"] for process in processes]


def children(pid):
    found = []
    for task in Path(f"/proc/{pid}/task").glob("*"):
        with suppress(OSError):
            found += map(int, (task / "children").read_text().split())
    return found


def is_still(pid):
    """Whether all its threads have stopped or ended."""
    try:
        stats = [(task / "stat").read_text() for task in Path(f"/proc/{pid}/task").iterdir()]
    except OSError:
        return not Path(f"/proc/{pid}").exists()
    return all(stat.rpartition(")")[2].split()[0] in "TtZX" for stat in stats)


def await_still(pids):
    """A thread that is inside an fsync stops only when that returns."""
    if not wait_until(lambda: all(map(is_still, pids)), PATIENCE_S):
        raise RuntimeError(f"some of the processes {pids} still run {PATIENCE_S} s after a signal")


class Powered(Stage):
    def __init__(self, binary, folder, options):
        super().__init__(binary, folder, random.Random(options.seed))
        self.options, self.executable, self.versions, self.lanes = options, binary, 1, options.lanes
        self.cores, self.memory_mib = [options.cores], options.memory_mib
        self.tuning = {"memory_mib": options.memory_mib, "cores": options.cores, "epoch_interval_ms": 25}
        self.tuning |= {"checkpoint_interval_ms": options.checkpoint_ms} | dict(line.split("=") for line in options.tune)
        self.processes, self.started, self.ports = [], {}, free_ports()
        self.leaving = []  # Those that the configuration no longer lists.
        self.disks, self.mounted, self.backed_up = {}, ExitStack(), set()
        self.cuts, self.numbers = Counter(), Counter()
        for name in ("logs", "images", "files"):
            (folder / name).mkdir(parents=True)
        self.traps = Traps(folder / "files", options.fsync_ms)
        self.mending = ExitStack()  # What ends the faults that last.
        self.build = None  # The executable of new nodes, once another has been deployed.
        self.cuts_links = any(word in step for word in CUT_LINKS for step in (*options.steps, *vars(options).get("later_steps", ())))
        if self.cuts_links:
            if options.brokers or options.store == "s3":
                self.command("local", "fetch")
            links.keep_network_private()

    def start(self):
        options = self.options
        for role in ["controller"] * options.controllers * bool(options.brokers) + ["broker"] * options.brokers:
            self.add(role)
        if options.embedded:
            self.config = Path(self.add("node", 0)["dir"], "ledgerline.toml")
        else:
            self.add("s3") if options.store == "s3" else self.disk_named("store")
            for _ in range(options.logs):
                self.add("log")
            for number in range(options.shards * options.replicas):
                self.add("node", number // options.replicas)
        self.publish()
        self.do("start", servers := self.all_of("controller", "broker", "s3"), quietly=True)
        if options.embedded:
            self.up()
            self.do("stop", self.processes, quietly=True)
            self.config.write_text(re.sub(r"(?s)\[tuning\].*?(?=\n\[|\Z)", "", self.config.read_text()) + self.tuning_table())
        else:
            self.insist("init", "--fix-topics", "--from", self.folder.parent / "tables")
        self.up()
        # What Kafka's formatting and this check have written is not on trial.
        for process in self.processes if options.embedded else servers:
            self.disks[process["disk"]].sync()

    def close(self, keep_disks_in=None):
        with self.mounted:
            send(self.commands(), signal.SIGKILL)
            self.end(self.processes)
            if keep_disks_in:
                subprocess.run(["cp", "-a", "--sparse=always", self.folder / "disks", keep_disks_in])

    def disk_named(self, name):
        if name not in self.disks:
            disk = LazyDisk(self.folder / "images" / name, self.folder / "disks" / name, "3G")
            self.disks[name] = self.mounted.enter_context(disk)
        return self.disks[name]

    def add(self, role, shard=None):
        number, machines = self.numbers[role], self.options.machines
        self.numbers[role] += 1
        name, port = f"{role}-{number}", next(self.ports)
        disk = self.disk_named(f"machine-{number % machines}" if machines and role != "s3" else name)
        process = {"name": name, "role": role, "number": number, "shard": shard, "pid": None, "port": port}
        process |= {"http": f"127.0.0.1:{port}", "mesh": f"127.0.0.1:{next(self.ports)}"}
        process |= {"group": links.new_group() if self.cuts_links else None, "build": self.build if role == "node" else None}
        self.processes.append(process | {"dir": str(disk.path / name), "disk": disk.path.name})
        self.traps.add(name)
        return self.processes[-1]

    def every(self, role):
        return [process for process in self.all_of(role) if process not in self.leaving]

    def all_of(self, *roles):
        return [process for process in self.processes if process["role"] in roles]

    def retire(self):
        """Forgets the processes that a finished change has left out."""
        self.end(self.leaving)
        for process in self.leaving:
            shutil.rmtree(process["dir"], ignore_errors=True)
            self.processes.remove(process)
        self.leaving = []

    def file_of(self, process):
        return self.folder / "files" / f"{process['name']}.toml"

    def log_of(self, process):
        return self.folder / "logs" / f"{process['name']}.log"

    def tuning_table(self):
        return "\n[tuning]\n" + "".join(f"{name} = {value}\n" for name, value in self.tuning.items())

    def window_s(self):
        return int(self.tuning.get("idempotency_window_s", 120))

    def publish(self):
        """Writes the configuration. A process that it no longer lists keeps its last file."""
        brokers, stores = [broker["http"] for broker in self.every("broker")], self.every("s3")
        self.learn({"kafka": ",".join(brokers), "s3": stores and f"http://{stores[0]['http']}", "processes": self.processes})
        if self.options.embedded:
            return
        text = f'[checkpoints]\nurl = "{self.folder}/disks/store/ledger"\n'
        if stores:
            text = f'[checkpoints]\nurl = "s3://ledgerline/ledger"\nendpoint = "{self.s3}"\nregion = "local"\nanonymous = true\n'
        if brokers:
            text += f"[kafka]\nbrokers = {json.dumps(brokers)}\n"
        text += f"[order_log]\nlanes = {self.lanes}\nreplication = {self.options.copies}\n" + self.tuning_table()
        common = 'name = "{name}"\ndir = "{dir}"\nhttp = "{http}"\n'
        for server in self.every("log"):
            text += ("[[log_servers]]\n" + common + 'address = "{mesh}"\n').format(**server) + server.get("settings", "")
        for node in self.every("node"):
            text += ("[[nodes]]\n" + common + 'mesh = "{mesh}"\nshard = {shard}\n').format(**node) + node.get("settings", "")
        for path in (self.config, *map(self.file_of, self.every("log") + self.every("node"))):
            path.with_suffix(".new").write_text(text)
            path.with_suffix(".new").rename(path)

    def words(self, process):
        role, folder = process["role"], process["dir"]
        if self.options.embedded:
            tables = self.folder.parent / "tables"
            return ["serve", "--dir", folder, "--from", tables, "--listen", process["http"], "--memory-mib", self.memory_mib]
        if role in ("node", "log"):
            return ["node" if role == "node" else "log-server", "--config", self.file_of(process), "--name", process["name"]]
        words = ["local", role, "--dir", folder, "--host", "127.0.0.1", "--port", process["port"]]
        if role != "s3":
            words += ["--controllers", ",".join(controller["http"] for controller in self.every("controller"))]
            words += [word for setting in CALM_KAFKA * (not self.options.quick_fencing) for word in ("--set", setting)]
        return words + ["--id", process["number"], "--brokers", self.options.brokers] * (role == "broker")

    def switch_on(self, process):
        if process["pid"]:
            return send(self.pids([process]), signal.SIGCONT)
        is_java = process["role"] in ("broker", "controller")
        environment = os.environ | ({"JAVA_TOOL_OPTIONS": QUICK_JAVA} if is_java else self.traps.environment(process["name"]))
        with open(self.log_of(process), "a") as log:
            print(time.strftime("---- started at %T"), file=log, flush=True)
            program = [process["build"], *["--versions", self.versions] * (self.versions > 1)] if process["build"] else [self.binary]
            words = list(map(str, program + self.words(process)))
            child = subprocess.Popen(words, stdin=subprocess.DEVNULL, stdout=log, stderr=log, env=environment, group=process["group"])
        self.started[process["name"]], process["pid"] = child, child.pid

    def pids(self, processes):
        return [pid for process in processes if process["pid"] for pid in (process["pid"], *children(process["pid"]))]

    def commands(self):
        """The pids of the operator's commands that are under way. They are all children of this process."""
        found = []
        for pid in set(children(os.getpid())) - {process["pid"] for process in self.processes}:
            with suppress(OSError):
                found += [pid] * (Path(f"/proc/{pid}/exe").readlink() in (self.executable, self.build))
        return found

    def end(self, processes, how=signal.SIGKILL):
        send(pids := self.pids(processes), how)
        send(pids, signal.SIGCONT)
        for process in (process for process in processes if process["pid"]):
            self.started.pop(process["name"]).wait()
            process["pid"] = None
        await_still(pids)

    def cut(self, processes, stagger_s=0):
        """Whatever shares a disk with them goes too. A checkpoint store in a folder, and its users, go only with everything."""
        disks = {process["disk"] for process in processes}
        processes = [process for process in self.processes if process["disk"] in disks]
        takes_store = processes == self.processes and not self.every("s3")
        disks |= {"store"} & self.disks.keys() if takes_store else set()
        commands = self.commands if takes_store else list
        stops = self.unasked_stops()
        for process in self.random.sample(processes, len(processes)):
            send(self.pids([process]), signal.SIGSTOP)
            time.sleep(self.random.uniform(0, stagger_s))
        send(pids := self.pids(processes) + commands(), signal.SIGSTOP)
        await_still(pids)
        for server in (process for process in processes if process["role"] == "log"):
            lose_notes(server)
        for disk in (self.disks[name] for name in sorted(disks)):
            loss = self.random.choice(("all unsynced", "all unsynced", "only data", "torn", "torn"))
            if loss == "only data":
                disk.commit()
            elif loss == "torn":
                disk.tear(self.random)
            disk.fail()
            self.cuts[loss] += 1
        # A machine without power closes no connection.
        time.sleep(self.random.choice((0, 0, 0, 0.3, 1.5)))
        send(pids, signal.SIGKILL)
        self.end(processes)
        for name in disks:
            self.disks[name].remount(meanwhile=lambda: send(commands(), signal.SIGKILL))
        if stops:
            raise RuntimeError("\n".join(stops))

    def do(self, act, processes, quietly=False):
        """Beside the acts of `chaos --driven` there is "crash", which kills and keeps the page cache."""
        processes = [process for process in self.processes if process["name"] in names(processes)]
        if not quietly:
            say("cut" if act == "kill" else act, *names(processes))
        if act in ("kill", "wipe", "restore"):
            self.cut(processes)
        elif act in ("crash", "stop"):
            self.end(processes, signal.SIGKILL if act == "crash" else signal.SIGTERM)
        elif act == "pause":
            send(self.pids(processes), signal.SIGSTOP)
        for process in processes:
            backup = self.folder / "backups" / process["name"]
            if act == "start":
                self.switch_on(process)
            elif act == "back-up":
                send(pids := self.pids([process]), signal.SIGSTOP)
                await_still(pids)
                shutil.rmtree(backup, ignore_errors=True)
                shutil.copytree(process["dir"], backup)
                send(pids, signal.SIGCONT)
            elif act in ("wipe", "restore"):
                shutil.rmtree(process["dir"], ignore_errors=True)
                if act == "restore" and backup.exists():
                    shutil.copytree(backup, process["dir"])
                self.disks[process["disk"]].sync()

    def order(self, *words, quietly=False):
        if words[0] == "lanes":
            self.lanes = int(words[1])
        elif words[0] == "tune":
            self.tuning |= dict([words[1].split("=")])
        else:
            return self.strike(words[-1])
        say(*words)
        self.publish()

    def strike(self, fault):
        if fault in ("lose-result-tails", "power-loss", "kill-everything"):
            return self.do("kill", self.processes)
        if not (found := re.fullmatch(r"(kill|pause|wipe)-(node|log|broker|nodes|shard)", fault)):
            raise RuntimeError(f"this stage cannot bring about {fault}")
        act, victim = found.groups()
        if victim in ("nodes", "shard"):
            return self.do(act, self.every("node") if victim == "nodes" else self.any_shard())
        self.do(act, [self.random.choice(self.every(victim))])

    def unasked_stops(self):
        """Describes each process that has ended by itself, unless it has left the ledger as it should."""
        stops = []
        for process in self.processes:
            if not process["pid"] or self.started[process["name"]].poll() is None:
                continue
            process["pid"], code = None, self.started.pop(process["name"]).returncode
            if code or process not in self.leaving:
                last = [line[:500] for line in self.log_of(process).read_text(errors="replace").splitlines()[-3:]]
                stops.append(f"{process['name']} stopped by itself with {code} before {time.strftime('%T')}: {last}")
        return stops

    def expect_no_stop(self):
        if stops := self.unasked_stops():
            raise RuntimeError("\n".join(stops))

    def connect(self):
        return self.admin

    def unready(self):
        self.expect_no_stop()
        logs = [server["http"] for server in self.every("log")]
        failing = [at for at in self.addresses + logs if request(at, "GET", "/readyz", timeout_s=5)[0] != 200]
        return failing or not_counting(logs) or ["Kafka"] * bool(self.brokers and not self.fully_replicated())

    def insist(self, *words):
        """Repeats a command until it succeeds."""
        deadline = time.monotonic() + PATIENCE_S
        while True:
            try:
                return self.command(*words, "--config", self.config)
            except RuntimeError:
                if time.monotonic() > deadline:
                    raise
            time.sleep(0.1)

    def start_all(self):
        self.expect_no_stop()
        for process in self.random.sample(self.processes, len(self.processes)):
            self.switch_on(process)

    def up(self):
        self.mending.close()
        self.start_all()
        # While a reconfiguration is under way, new processes are not ready. Its step waits for it.
        if not self.leaving and not wait_until(lambda: not self.unready(), PATIENCE_S):
            report = subprocess.run([self.binary, "status", "--config", self.config], capture_output=True, text=True).stdout
            raise RuntimeError(f"{self.unready()} not ready {PATIENCE_S} s after everything was started:\n{report}")
