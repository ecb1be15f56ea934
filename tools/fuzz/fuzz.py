"""Runs the `fuzz` application on real processes under faults, and has `ledgerline-fuzz-judge` check every answer.

The seed picks the ledger, each node's tuning, the load and the faults, and each flag overrides one choice. The exit code
is 1 after a wrong answer, a stall, or a process that ends by itself, and 2 if the run could not be judged.
"""

import argparse
import json
import random
import re
import shutil
import signal
import subprocess
import sys
import threading
import time
import urllib.request
from collections import Counter, defaultdict
from contextlib import suppress
from http.client import HTTPException
from pathlib import Path

from ledger import PATIENCE_S, Failure, Ledger

CHOICES = {
    "shards": [0, 0, 1, 1, 2, 2, 3, 4, 5],
    "replicas": [1, 2, 2],
    "lanes": [1, 2, 3, 8],
    "lent_epochs": [10, 10, 3, 1],
    "expiry_ms": [0, 0, 0, 40, 2500],
    "tables": [8, 8, 8, 40, 256],
    "versions": [1, 2],
    "checkpoint_ms": [200, 1000, 3000, 10000],
    "profiles": ["tth", "tthim", "tthimLo", "ttLLlo", "ttLlx", "ttkq", "ttiKq", "tsiSK", "thimLloxkqsS"],
    "writers": [4, 8, 12],
}
USUAL_FAULTS = "kill kill kill kill-all wipe pause pause export resize upgrade poison".split()
POISONS = [{"InApply": how} for how in ("Hang", "Abort", "Abort", "OverflowStack", "OverflowStack")]
POISONS += [{"InDeclare": how} for how in ("Hang", "Abort", "OverflowStack")]


class Faults:
    """Each public method is a fault. One that returns False does not fit the ledger, or has been done often enough."""

    def __init__(self, ledger):
        self.ledger, self.plan, self.pick, self.done = ledger, ledger.plan, ledger.pick, Counter()

    def _any_node(self):
        return self.pick(list(self.ledger.nodes))

    def kill(self):
        self.ledger.kill(node := self._any_node())
        time.sleep(self.pick([0, 0, 1]))
        self.ledger.start(node)

    def kill_all(self):
        self.ledger.kill(*self.ledger.nodes)
        self.ledger.start(*self.ledger.nodes)

    def wipe(self):
        ledger = self.ledger
        ledger.kill(node := self._any_node())
        shutil.rmtree(ledger.folder / (node if ledger.is_cluster else "embedded/store"), ignore_errors=True)
        ledger.start(node)

    def pause(self):
        (process := self.ledger.running[self._any_node()]).send_signal(signal.SIGSTOP)
        time.sleep(self.pick([0.05, 0.5, 3]))
        process.send_signal(signal.SIGCONT)

    def export(self):
        if self.done["export"] >= 2:
            return False
        export(self.ledger, self.done["export"])

    def upgrade(self):
        if self.plan.versions < 2 or self.done["upgrade"]:
            return False
        self.ledger.environment["FUZZ_VERSION"] = "2"
        self.kill_all()
        self.ledger.wait_until(self.ledger.is_ready, "no node with the second version became ready")
        # The second version's rows are wider, so it rejects some programs at the limits that the first runs.
        self.ledger.insist("version", "activate", "--accept-rejections-in", "a,b")

    def resize(self):
        ledger, pick = self.ledger, self.pick
        if not ledger.is_cluster or self.done["resize"] >= 2:
            return False
        self.plan.lanes, self.plan.lent_epochs = pick(CHOICES["lanes"]), pick([10, 3, 1])
        count, old = pick([1, 2, 3, 4, 5]), list(ledger.nodes)
        shards = [*range(count)] * pick([1, 2] if count < 5 else [1])
        new = [next(ledger.new_names) for _ in shards[len(old) :]]
        ledger.nodes = dict(zip(old + new, shards))
        ledger.may_leave |= set(old) - set(ledger.nodes)
        ledger.write_config(ledger.config)
        ledger.start(*new)
        ledger.insist("layout", "apply")
        ledger.tell_ports()

    def poison(self):
        """Posts an event that hangs, aborts or overflows its stack, restarts what crashes, and rejects what `status` names."""
        ledger, pick, answers, refusal = self.ledger, self.pick, [], None
        sweep = [pick([0, 5, 7]), "Put", pick(range(50)), 1, pick([1, 3]), 50, 1]
        event = json.dumps({"id": 0, "declared": [], "steps": [{"Sweep": sweep}, pick(POISONS)]})
        headers = {"Idempotency-Key": f"poison-{self.done['poison']}"}

        def send():
            while not answers:
                url = f"http://{ledger.address(random.choice(list(ledger.nodes)))}/v1/streams/a/events"
                with suppress(OSError, HTTPException):
                    answers.append(urllib.request.urlopen(urllib.request.Request(url, event.encode(), headers), timeout=5).read())
                time.sleep(0.3)

        def restart_crashed():
            ledger.start(*(node for node in ledger.nodes if ledger.running[node].poll() == -signal.SIGABRT))

        threading.Thread(target=send, daemon=True).start()
        deadline = time.monotonic() + PATIENCE_S
        while not answers:
            if time.monotonic() > deadline:
                raise Failure(f"{event} was not rejected within {PATIENCE_S} s: {refusal}")
            restart_crashed()
            time.sleep(1)
            all_run = all(ledger.running[node].poll() is None for node in ledger.nodes)
            if all_run and (named := re.search(r"poison reject (\d+:\d+)", ledger.command("status")[1])):
                refusal = ledger.command("poison", "reject", named[1], "--time-limit", 10, "--wait", 25)[1][-300:]
        if b'"reason":"poison"' not in answers[0]:
            raise Failure(f"{event} got {answers[0]}")
        restart_crashed()

    def forget(self):
        """A planted bug, which the judge must catch: an embedded ledger goes back to an older copy of its whole folder."""
        ledger, folder = self.ledger, self.ledger.config.parent
        ledger.kill(*ledger.nodes)
        shutil.copytree(folder, backup := ledger.folder / "backup")
        ledger.start(*ledger.nodes)
        for _ in range(3 * self.plan.writers):
            await_answer(ledger)
        ledger.kill(*ledger.nodes)
        shutil.rmtree(folder)
        backup.rename(folder)
        ledger.start(*ledger.nodes)


def await_answer(ledger):
    (ledger.folder / "answered").unlink(missing_ok=True)
    ledger.wait_until((ledger.folder / "answered").exists, "no batch was answered")


def export(ledger, name):
    ledger.insist("snapshot", "export", "--out", ledger.folder / f"export-{name}", "--format", "csv")


def read_logs(folder):
    """Writes each epoch's time for the judge. Returns how often the nodes say that they took each special path."""
    times, epochs, moves = {}, defaultdict(set), Counter()
    for log in folder.glob("*.log"):
        for line in log.read_text(errors="replace").splitlines():
            if not (found := re.search(r"epoch: Epoch\((\d+)\), time: LedgerTime\((\d+)\)", line)):
                moves.update(words for words in ("becomes resident", "was evicted", "flush") if words in line)
                continue
            epoch, time_ms = found.groups()
            if times.setdefault(epoch, time_ms) != time_ms:
                raise Failure(f"epoch {epoch} has two times")
            paths = ["undeclared"] * ("has_undeclared: true" in line) + ["parts"] * (" parts: 0" not in line)
            paths += ["rounds"] * ("rounds: 0" not in line)
            for path in paths + ["sliced"] * ("later_slices: 0" not in line):
                epochs[path].add(epoch)
    (folder / "times").write_text("".join(f"{epoch} {time_ms}\n" for epoch, time_ms in times.items()))
    return {"epochs": len(times)} | {path: len(those) for path, those in epochs.items()} | moves


def run(ledger, plan):
    """Returns the judge's exit code."""
    folder, faults = ledger.folder, Faults(ledger)
    ledger.create()
    words = [f"{ledger.binary}-judge", folder, str(plan.seed), str(plan.writers), plan.profiles]
    ledger.judge = subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, env=ledger.environment)
    await_answer(ledger)
    for name in plan.faults:
        time.sleep(ledger.pick([1, 2, 4, 6]))
        ledger.expect_no_stop()
        if getattr(faults, name.replace("-", "_"))() is not False:
            print(time.strftime("%T"), name, flush=True)
            faults.done[name] += 1
    await_answer(ledger)
    (folder / "stop").touch()
    ledger.wait_until((folder / "stopped").exists, "the load did not end")
    export(ledger, "last")
    ledger.expect_no_stop()
    ledger.kill(*ledger.running)
    print("the paths taken:", read_logs(folder))
    (folder / "judge").touch()
    print(ledger.judge.communicate()[0].strip())
    return ledger.judge.returncode


def make_plan():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="`ledgerline-fuzz`, with `ledgerline-fuzz-judge` beside it")
    parser.add_argument("folder", type=Path, help="a new folder; the logs stay in it")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--faults", nargs="+", choices=sorted({*USUAL_FAULTS, "forget"}), help="in this order")
    parser.add_argument("--draw", type=int, default=12, help="so many faults that the seed draws, if none is named")
    for name, choices in CHOICES.items():
        parser.add_argument("--" + name.replace("_", "-"), type=type(choices[0]), help=f"default: one of {sorted(set(choices))}")
    for name in ("--memory-mib", "--cores"):
        parser.add_argument(name, type=int, help="default: drawn at each start of a node")
    plan = parser.parse_args()
    pick = random.Random(f"plan {plan.seed}").choice
    drawn = {name: pick(choices) for name, choices in CHOICES.items()} | {"faults": [pick(USUAL_FAULTS) for _ in range(plan.draw)]}
    vars(plan).update({name: value for name, value in drawn.items() if getattr(plan, name) is None})
    return plan


def main():
    plan = make_plan()
    print({name: getattr(plan, name) for name in ("seed", *CHOICES, "faults")}, flush=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    plan.folder.mkdir(parents=True)
    ledger = Ledger(plan.binary.resolve(), plan.folder.resolve(), plan, random.Random(plan.seed))
    try:
        code = run(ledger, plan)
    except Failure as failure:
        print(failure, flush=True)
        with suppress(Failure):
            print(ledger.command("status")[1])
        code = 1
    finally:
        ledger.kill(*ledger.running)
        if ledger.judge:
            ledger.judge.kill()
    print(f"seed {plan.seed}", {0: "passed", 2: "could not be judged"}.get(code, "FAILED"))
    return code if code in (0, 2) else 1


if __name__ == "__main__":
    sys.exit(main())
