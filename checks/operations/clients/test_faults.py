"""Both libraries against a secured cluster without Kafka, whose processes are killed and paused.

The application is examples/bank, which the variable BANK names. Most transfers here have no id, so only the
libraries' keys keep a copy from paying again. Each client pays 1 at a time from an account of its own,
and a result has the payer's balance, so a transfer that is lost, repeated or out of order shows.
"""

import json
import os
import signal
import subprocess
import sys
import tempfile
import threading
import time
import unittest
from pathlib import Path

from support import COMMANDS, Driver, eventually

sys.path.append(str(Path(__file__).resolve().parents[2] / "independent"))
from ports import free_port_base  # noqa: E402

BALANCE = 10**9
CLIENTS = [(language, batches_in_flight) for language in COMMANDS for batches_in_flight in (1, 4)]
PAYEE = 1000


class Faults(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        scratch = tempfile.TemporaryDirectory()
        cls.addClassCleanup(scratch.cleanup)
        tables, cls.dir = Path(scratch.name, "tables"), Path(scratch.name, "cluster")
        tables.mkdir()
        (tables / "accounts.csv").write_text("id,balance\n" + "".join(f"{id},{BALANCE}\n" for id in range(len(CLIENTS))))
        shape = "--brokers 0 --shards 2 --replicas 2 --secure --tune memory_mib=512 --tune cores=2"
        cls.local("up", *shape.split(), "--port-base", str(free_port_base(20)), "--from", tables)
        cls.addClassCleanup(cls.local, "down")
        cls.urls = [f"https://{node['http']}" for node in cls.processes("node")]
        cls.access = {"token": (cls.dir / "secrets/write.token").read_text(), "ca": cls.dir / "secrets/ca.pem"}

    @classmethod
    def local(cls, *arguments):
        subprocess.run([os.environ["BANK"], "local", *arguments, "--dir", cls.dir], check=True, stdout=subprocess.DEVNULL)

    @classmethod
    def processes(cls, role):
        return [it for it in json.loads((cls.dir / "cluster.json").read_text())["processes"] if it["role"] == role]

    def test_a_wrong_token_authority_or_stream_is_reported_and_has_no_effect(self):
        mistakes = [("transfers", {"token": "x" * 32}, "401"), ("transfers", {"ca": ""}, "certif"), ("typo", {}, "404")]
        for language in COMMANDS:
            for stream, change, clue in mistakes:
                driver = Driver(self, language, self.urls, **{**self.access, **change})
                [(kind, message)] = driver.send(stream, {"from": 0, "to": PAYEE, "amount": 1}).finish()
                self.assertEqual(kind, "NotApplied", message)
                self.assertIn(clue, message)

    def test_events_with_line_feeds_and_binary_ones_each_get_their_own_result(self):
        events = [b'{"from": 987654,\n"to": 987655,\n"amount": 1}\n', b"\n\0\xff\n", b"{}".ljust(1 << 20)] * 3
        for language in COMMANDS:
            outcomes = Driver(self, language, self.urls, **self.access).send_bytes("transfers", *events).finish()
            reasons = [result["reason"] for _, result in outcomes]
            self.assertEqual(reasons, ["unknown_account", "malformed", "malformed"] * 3, language)

    def test_an_id_runs_once_and_its_outcome_can_be_looked_up(self):
        for language in COMMANDS:
            id = f"{language} a+b/c?d#%41,ü"
            transfer = {"id": id, "from": 999, "to": PAYEE, "amount": 1}
            driver = Driver(self, language, self.urls, **self.access).send("outcome", id)
            unknown, (_, first), (_, second) = driver.send("transfers", transfer, transfer).finish()
            self.assertEqual((unknown, first.get("repeat"), second["repeat"]), (("ok", None), None, True))
            [found] = Driver(self, language, self.urls, **self.access).send("outcome", id).finish()
            self.assertEqual(found, ("ok", {"id": id, "status": "rejected", "reason": "unknown_account"}))

    def test_every_transfer_is_applied_once_while_nodes_and_log_servers_fail(self):
        self.drivers = [Driver(self, language, self.urls, batches_in_flight=in_flight, **self.access)
                        for language, in_flight in CLIENTS]
        is_over = threading.Event()
        payers = [threading.Thread(target=self.pay, args=(payer, is_over), daemon=True) for payer in range(len(CLIENTS))]
        for payer in payers:
            payer.start()
        try:
            self.strike_everything_in_turn()
        finally:
            is_over.set()
        for payer, (language, in_flight) in enumerate(CLIENTS):
            payers[payer].join()
            outcomes = self.drivers[payer].finish()
            self.assertEqual([it for it in outcomes if it[0] != "ok"][:1], [], language)
            paid = [BALANCE - result["balance"] for _, result in outcomes]
            wrong = [it for it in enumerate(paid if in_flight == 1 else sorted(paid), 1) if it[0] != it[1]]
            self.assertEqual(wrong[:1], [], f"{language}: a transfer's number differs from the money paid so far")
        counts = [driver.sent for driver in self.drivers]
        rows = [{"table": "accounts", "key": id} for id in [*range(len(CLIENTS)), PAYEE]]
        for language in COMMANDS:
            [(_, answer)] = Driver(self, language, self.urls, **self.access).send("read", {"rows": rows}).finish()
            self.assertEqual([row["balance"] for row in answer["rows"]], [BALANCE - it for it in counts] + [sum(counts)])
        print(f"{sum(counts)} transfers were each applied once")

    def pay(self, payer, is_over):
        while not is_over.wait(0.01):
            self.drivers[payer].send("transfers", *[{"from": payer, "to": PAYEE, "amount": 1}] * 5)

    def strike_everything_in_turn(self):
        self.await_results("at the start")
        for role, index in [("node", 0), ("node", 3), ("log", 0), ("log", 1), ("log", 2)]:
            pid = self.processes(role)[index]["pid"]
            os.kill(pid, signal.SIGSTOP)
            try:
                self.await_results(f"while {role} {index} is paused")
                # A node that wakes after more than 5 s drops the requests that waited for it, and otherwise runs them.
                time.sleep(6 if (role, index) == ("node", 0) else 0.5)
            finally:
                os.kill(pid, signal.SIGCONT)
            self.await_results(f"after {role} {index} woke")
            self.kill([pid])
            self.await_results(f"while {role} {index} is dead")
            self.local("up")
        for roles in [["node"], ["node", "log"]]:
            self.kill([process["pid"] for role in roles for process in self.processes(role)])
            self.local("up")
            self.await_results(f"after every {' and '.join(roles)} was killed")

    def kill(self, pids):
        for pid in pids:
            os.kill(pid, signal.SIGKILL)

        def has_ended(pid):
            try:
                return all(") Z" in task.read_text() for task in Path(f"/proc/{pid}/task").glob("*/stat"))
            except OSError:
                return False

        eventually("the processes have ended", lambda: all(map(has_ended, pids)))

    def await_results(self, when):
        """Waits until each client has the outcome of an event that it is given from now on."""
        awaited = [(driver, driver.sent + 100) for driver in self.drivers]
        eventually(f"results come {when}", lambda: all(number in driver.outcomes for driver, number in awaited))
