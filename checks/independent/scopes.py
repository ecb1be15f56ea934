"""Checks scans, look-ups and indexes on tools/desk, while processes fail and disks lose power. The steps are those of outputs.py.

In `TARGET@version`, a version adds indexes. `refused` may follow it, and tries a version whose index cannot be built.
In `hotfix`, a build with other logic is started under the same version.
"""

import gc
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import time
from contextlib import ExitStack
from functools import partial
from urllib.parse import quote

import cuts
import disk
import native_faults
import outputs
from clients import Tail, request
from cut_changes import new_build
from output_clients import Turns, Users, keyed_topics
from output_models import read_csv
from powered import PATIENCE_S
from scope_checks import ScopeJudge, Views, Walk, forgeries
from scope_model import MOST_ROWS, NAMES, PARENTS, TABLES, TEAMS, Desk, Row
from stage import wait_until


class Upgradable(outputs.Fed):
    def up(self) -> None:
        # Only `init` runs before this, so the ledger begins with version 1.
        os.environ.setdefault("DESK_VERSION", "2")
        super().up()


class Readers(Users):
    application: Desk
    record: Views

    def __init__(self, cluster: outputs.Fed) -> None:
        super().__init__(cluster, Desk())
        self.record, self.timers_left, self.version_at = Views(), 0, dict[int, int]()
        self.application.emits = cluster.options.emits

    def walk(self) -> Turns:
        while True:
            table, parent, team = random.choice(TABLES), random.randrange(random.choice((2, PARENTS))), random.randrange(TEAMS)
            by = random.choice(self.application.indexes(table) + (["level"] * (self.application.version > 1) if table == "users" else ["parent"]))
            value = {"parent": parent, "name": random.choice(NAMES[: random.choice((4, 20))]), "team": team, "pair": [parent, team], "level": 0}[by]
            walk = Walk(table, by, value, random.random() < 0.5, random.choice((30, 1000) if by in ("team", "level") else (1, 3, 1000)), [])
            path = f"tables/{table}/rows?prefix=" if by == "parent" else f"indexes/{table}_by_{by}/rows?value="
            path += f"{parent},{team}" if by == "pair" else quote(str(value), safe="")
            self.record.walks.append(walk)
            while not walk.pages or walk.pages[-1][1]["next"]:
                seen = max([(it["epoch"], it["position"]) for *_, it in self.record.posts[-8:] if it], default=(0, -1))
                cursor = f"&cursor={walk.pages[-1][1]['next']}" if walk.pages else ""
                if page := self.ask("GET", f"/v1/{path}&limit={walk.limit}&order={'desc' if walk.descends else 'asc'}{cursor}"):
                    walk.pages.append((seen, page))
                yield bool(page)
                if not page:
                    break

    def export_tables(self) -> bool:
        """An outage may refuse it."""
        folder, version = self.cluster.folder.parent / "snapshot", self.application.version
        with self.exporting:
            shutil.rmtree(folder, ignore_errors=True)
            try:
                self.cluster.command("snapshot", "export", "--config", self.cluster.config, "--out", folder)
            except RuntimeError:
                return False
            self.record.incidents += [f"an export has {path.name}" for path in folder.glob("*_by_*")]
            files = {table: read_csv(folder / f"{table}.csv") for table in TABLES}
            tables = {table: {(int(it["parent"]), int(it["number"])): Row(it["name"], int(it["team"]), int(it["rank"])) for it in rows} for table, rows in files.items()}
            self.record.exports.append((epoch := json.loads((folder / "snapshot.json").read_text())["epoch"], tables))
            self.timers_left, self.version_at[epoch] = len(read_csv(folder / "scripts_timers.csv")), version
            return True

    def keep_exporting(self) -> Turns:
        while True:
            yield self.export_tables()
            time.sleep(2)

    def audit_backup(self, epoch: int) -> None:
        """Restores an embedded ledger, and asks it for every value of every index."""
        cluster, address, then = self.cluster, f"127.0.0.1:{next(self.cluster.ports)}", Desk()
        then.version = self.version_at[epoch]
        values = {"pair": [[parent, team] for parent in range(PARENTS) for team in range(TEAMS)], "team": range(TEAMS), "name": NAMES}
        with ExitStack() as stack:
            words = ("--from-backup", cluster.folder / "backup", "--epoch", epoch, "--listen", address, "--memory-mib", cluster.memory_mib)
            server = launch(stack, cluster, "serve", "--dir", cluster.folder / f"restored-{epoch}", *words)
            wait_until(lambda: server.poll() is not None or request(address, "GET", "/readyz")[0] == 200, PATIENCE_S)
            for table in TABLES:
                steps = [{"find": it} if by == "name" else {by: [it, False, MOST_ROWS]} for by in then.indexes(table) for it in values[by]]
                for script in ({"tag": "", "table": table, "leaves": False, "steps": steps[at : at + 30]} for at in range(0, len(steps), 30)):
                    status, answer = request(address, "POST", "/v1/streams/scripts/events", json.dumps(script).encode())
                    self.record.audits.append((epoch, script, json.loads(answer) if status == 200 else {"status": status}))


def launch(stack: ExitStack, cluster: native_faults.Native, *words: object) -> subprocess.Popen:
    with open(cluster.folder / f"logs/{words[0]}.log", "a") as log:
        child = stack.enter_context(subprocess.Popen([cluster.binary, *map(str, words)], stdout=log, stderr=log))
    stack.callback(child.kill)
    return child


def holds_next_version(_cluster: outputs.Fed) -> None:
    """The nodes have had it from their start."""


def refuse_index(cluster: outputs.Fed, _clients: dict) -> None:
    os.environ["DESK_VERSION"] = "3"
    cluster.do("stop", cluster.every("node"))
    cluster.up()
    try:
        said = cluster.command("version", "activate", "--config", cluster.config)
    except RuntimeError as error:
        said = str(error)
    if "index captains cannot be built" not in said or "`, `" not in said:
        raise RuntimeError(f"the refusal names no keys: {said}")


def try_hotfix(cluster: outputs.Fed, _clients: dict) -> None:
    cluster.do("stop", nodes := cluster.one_of_each_shard())
    build, os.environ["DESK_HOTFIX"] = new_build(cluster), "1"
    for node in nodes:
        node["build"] = build
        cluster.do("start", [node])
        node["build"] = cluster.build
    del os.environ["DESK_HOTFIX"]

    def has_left(node: dict) -> bool:
        return bool(cluster.started[node["name"]].poll()) and "this build disagrees" in cluster.log_of(node).read_text(errors="replace")[-2000:]

    has_one_left = wait_until(lambda: any(map(has_left, nodes)), PATIENCE_S)
    cluster.end(nodes)
    if not has_one_left:
        raise RuntimeError("no node of the hotfix has exited")


STEPS = {name: step for name, step in outputs.STEPS.items() if not name.endswith("@feed")} | {"refused": refuse_index, "hotfix": try_hotfix}
IN_VERSION = {f"{name}-in-version": fault for name, fault in native_faults.LASTING.items()} | {"@version": None}
STEPS |= {
    target + name: partial(native_faults.in_change(holds_next_version, native_faults.VERSION, fault), target=target)
    for target in cuts.TARGETS for name, fault in IN_VERSION.items()
}  # fmt: skip
STEPS["zone@replaced-in-version"] = partial(native_faults.replace_zone, prepare=holds_next_version, words=native_faults.VERSION)


def break_things(cluster: outputs.Fed, users: Readers, stack: ExitStack) -> None:
    def follow() -> subprocess.Popen:
        return launch(stack, cluster, "backup", "follow", "--config", cluster.config, "--to", cluster.folder / "backup", "--no-lease")

    follower = follow()
    users.start("sender by Kafka's protocol", users.produce())
    for name in ("first", "second", "third"):
        users.start(f"sender {name}", users.post(name))
        users.start(f"reader {name}", users.walk())
    users.start("the exporter", users.keep_exporting())
    outputs.expect_service(users, "at the start")
    cluster.do("back-up", cluster.every("node"), quietly=True)
    cluster.traps.skip_fsyncs(cluster.all_of(*cluster.options.lying))
    for name in cluster.options.steps:
        outputs.take_step(cluster, users, name, STEPS)
        cluster.up()
        # A cut of everything takes it too.
        follower = follow() if follower.poll() == -signal.SIGKILL else follower
        users.application.version += name.endswith("version")
        outputs.expect_service(users, f"after {name}")


def read_the_end(cluster: outputs.Fed, users: Readers) -> None:
    users.end()
    record, feeds = users.record, list(keyed_topics(users.application)) * cluster.has_feed
    tail = Tail(users.brokers(), ["scripts", "scripts.results", "scripts.posted", "echoes", *feeds], record.topics)
    is_read = partial(outputs.is_at_end, tail, record, users.application)
    if not wait_until(lambda: is_read() and users.export_tables() and not users.timers_left, PATIENCE_S) or not wait_until(is_read, PATIENCE_S):
        record.incidents.append(f"the ledger was not at rest {PATIENCE_S} s after the last event")
    # The backup may begin after the first export.
    *earlier, last = list(users.version_at)[1:]
    for epoch in [last, *cluster.random.sample(earlier, len(earlier))][: cluster.options.restores]:
        users.audit_backup(epoch)


def main() -> int:
    parser = outputs.cluster_parser(__doc__, STEPS, "`desk`")
    parser.add_argument("--feed", action="store_true", help="of every table, which makes each write look its old row up")
    parser.add_argument("--emits", action="store_true", help="each script begins by emitting its tag")
    parser.add_argument("--restores", type=int, default=1, help="how many moments of the backup to restore; default: 1")
    parser.add_argument("--forge", action="store_true", help="then falsifies the record, and sees each forgery caught")
    options = parser.parse_args()
    if reason := disk.why_unavailable(options.binary, options.folder):
        print(f"skipped: real power cuts, as {reason}")
        return 0
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    gc.disable()
    Desk().write_tables(options.folder / "tables")
    cluster = Upgradable(options.folder.resolve() / "cluster", options, Desk())
    cluster.has_feed, users = options.feed, Readers(cluster)
    with ExitStack() as stack:
        stack.callback(cluster.close)
        cluster.start()
        try:
            break_things(cluster, users, stack)
        except RuntimeError as error:
            users.record.incidents.append(str(error))
            print(*users.record.incidents, sep="\n", flush=True)
            cluster.up()
        read_the_end(cluster, users)
        users.record.incidents += cluster.unasked_stops()
    judge = ScopeJudge(users.record, options.feed)
    verdict = judge.verdict()
    if options.forge and not verdict:
        verdict = {f"{name} was not caught": [""] for name, forged in forgeries(users.record) if "serial" not in ScopeJudge(forged, options.feed).verdict()}
    return outputs.report(judge, verdict, options.seed)


if __name__ == "__main__":
    sys.exit(main())
