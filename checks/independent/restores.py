"""Backs a loaded ledger up while its processes fail, destroys it, and goes on from the backup by a runbook of docs/how-to/failover.md.

The clients and judges are those of outputs.py. What they saw of the old ledger, up to where the new one says that it took over, and all
that they see of the new one, must be one serial run. So must exports of the backup's moments.
"""

import argparse
import gc
import json
import os
import re
import shutil
import signal
import subprocess
import sys
import time
from collections import Counter
from collections.abc import Callable
from contextlib import ExitStack, suppress
from dataclasses import replace
from datetime import UTC, datetime
from pathlib import Path

import disk
import outputs
from clients import Message, request
from output_checks import Judge
from output_clients import Record, Users
from output_models import MODELS, millis
from powered import PATIENCE_S, say
from restore_clients import Backed, Retriers, wire
from stage import wait_until

AWAY_S = 45  # Longer than a ledger keeps its order log.


def away(how: signal.Signals, seconds: float, step: str = "nothing@stopped") -> Callable:
    """The followers are gone throughout a step, and for a while after it."""

    def run(cluster: Backed, clients: dict) -> None:
        cluster.signal_followers(how)
        outputs.STEPS[step](cluster, clients)
        time.sleep(seconds)

    return run


def kill_followers_often(cluster: Backed, _clients: dict) -> None:
    for _ in range(8):
        cluster.signal_followers(signal.SIGKILL)
        cluster.follow()
        time.sleep(cluster.random.uniform(0, 0.6))


outputs.STEPS |= {
    "followers": kill_followers_often,
    "followers@paused": away(signal.SIGSTOP, 8),
    "followers@away": away(signal.SIGKILL, AWAY_S),
    "followers@away+resize": away(signal.SIGKILL, AWAY_S, "nothing@resize"),
    "version": outputs.STEPS["nothing@version"],
}


def refuse(cluster: Backed, expected: str, *words: object) -> None:
    try:
        said = "it succeeded: " + cluster.command(*words)
    except RuntimeError as error:
        if expected in (said := str(error)):
            return
    raise RuntimeError(f"{words} should be refused with `{expected}`, but {said}")


def expect_silence(cluster: Backed, users: Users) -> None:
    stream, table = users.application.streams[0], next(iter(users.application.tables))
    reads = json.dumps({"rows": [{"table": table, "key": 1}]})
    for node in cluster.every("node"):
        for asked in (("POST", f"/v1/streams/{stream}/events", "{}"), ("GET", f"/v1/tables/{table}/rows/1", None), ("POST", "/v1/reads", reads)):
            if (answer := request(node["http"], asked[0], asked[1], asked[2], 0.7))[0] not in (429, 503, 504, "refused", "broken"):
                users.record.incidents.append(f"the old ledger answered {asked} after the fence: {answer}")
        with suppress(OSError):
            if not wire.send(node["kafka"], stream, 0, wire.batch_of(b"late", b"{}", 0, (-1, -1), -1))[0]:
                users.record.incidents.append("the old ledger acknowledged a record after the fence")


def end_the_ledger(cluster: Backed, users: Users) -> str:
    """Returns what `backup fence` said."""
    fence = ("backup", "fence", "--from", cluster.backup)
    if cluster.options.ending == "move":
        cluster.command("snapshot", "export", "--config", cluster.config, "--final")
        return cluster.command(*fence)
    if cluster.options.ending == "disaster":
        refuse(cluster, "--old-ledger-stopped", *fence, "--accept-data-loss")
        cluster.signal_followers(signal.SIGKILL)
        cluster.do("crash", cluster.processes)
        return cluster.command(*fence, "--accept-data-loss", "--old-ledger-stopped")
    if not wait_until(lambda: "lease" in cluster.listing(), PATIENCE_S):
        raise RuntimeError("the backup never named its lease")
    # A follower that saw the fence would halt the ledger, and leave the lease nothing to do.
    cluster.signal_followers(signal.SIGSTOP)
    for pattern in cluster.options.store_loses:
        for path in [*(cluster.folder / "disks/store/ledger").glob(pattern)] or [Path(pattern)]:
            path.unlink()
    said = cluster.command(*fence, "--accept-data-loss")
    fenced, files = time.monotonic(), {path: path.stat().st_mtime_ns for path in cluster.backup.rglob("*")}
    expect_silence(cluster, users)
    cluster.do("crash", cluster.every("node"))
    cluster.do("start", cluster.every("node"))
    time.sleep(3)
    expect_silence(cluster, users)
    cluster.follow()
    expect_silence(cluster, users)
    late = [it for it in users.record.posts if it[0] > fenced and it[3]] + [it for it in users.record.acknowledged if it.time > fenced]
    users.record.incidents += [f"the old ledger ran {it} after the fence" for it in late]
    users.record.incidents += [f"{path} was written after the fence" for path in cluster.backup.rglob("*") if files.get(path) != path.stat().st_mtime_ns]
    return said


def list_lost(cluster: Backed) -> Counter:
    cluster.signal_followers(signal.SIGKILL)
    cluster.do("crash", cluster.processes, quietly=True)
    cluster.do("start", cluster.all_of("log", "s3"), quietly=True)
    lines = map(json.loads, cluster.command("backup", "lost-events", "--config", cluster.config, "--from", cluster.backup).split("\n")[:-1])
    return Counter((it["stream"], it["value"].encode()) for it in lines if isinstance(it["value"], str))


def up_to(record: Record, positions: dict) -> tuple[Record, Counter]:
    """What the new ledger claims to have of a record, and the events that were answered or acknowledged beyond it."""

    def has(it: Message) -> bool:
        return it.offset < positions["next_offsets"].get(it.topic, {}).get(str(it.partition), 0)

    epoch = positions["epoch"]
    lost = [(it.topic, it.value) for it in record.acknowledged if not has(it)] + [it[1:3] for it in record.posts if it[3] and it[3]["epoch"] > epoch]
    kept = replace(
        record,
        acknowledged=list(filter(has, record.acknowledged)),
        posts=[it for it in record.posts if not it[3] or it[3]["epoch"] <= epoch],
        seen=list(filter(has, record.seen)),
        # A refusal of a reused id is judged by the first result, which may be lost with it.
        outcomes=[(answer, outcome) for answer, outcome in record.outcomes if answer["epoch"] <= epoch or answer.get("reason") != "id_reused"],
        states=[it for it in record.states if it.epoch <= epoch],
        pages=[it for it in record.pages if it[3]["epoch"] <= epoch],
        restored_after=(*record.restored_after, epoch),
        incidents=list(record.incidents),
    )
    return kept, Counter(it for it in lost if it[1] and it[1].isascii())


def export_moments(cluster: Backed, users: Users) -> dict[int, int]:
    """Returns the epoch that each time in ms has led to."""
    (span,) = re.findall(r"It has epochs (\d+) to (\d+), from (\S+) to (\S+Z)", cluster.listing())
    origin, first, last, times = ("--from-backup", cluster.backup), int(span[0]), int(span[1]), {}

    def epoch_at(*moment: str | int) -> int:
        if not (state := users.export(*origin, *moment)):
            raise RuntimeError(f"the export with {moment} failed")
        return state.epoch

    for epoch in [cluster.random.randint(first, last) for _ in range(cluster.options.moments)]:
        if (found := epoch_at("--epoch", epoch)) != epoch:
            raise RuntimeError(f"the export of epoch {epoch} is of {found}")
        at_ms = cluster.random.randint(millis(span[2]), millis(span[3]))
        times[at_ms] = epoch_at("--at", datetime.fromtimestamp(at_ms / 1000, UTC).isoformat())
    for moment in (("--epoch", last + 1), ("--at", "2001-01-01T00:00:00Z"), ("--at", "2999-01-01T00:00:00Z")):
        refuse(cluster, f"epochs {first} to {last}", "snapshot", "export", *origin, *moment, "--out", cluster.folder / "refused")
    return times


def race_to_take_over(cluster: Backed) -> None:
    """Three embedded ledgers start at once from one copy of the fenced backup. Exactly one may come to answer."""
    backup = shutil.copytree(cluster.backup, cluster.folder / "contested")
    with ExitStack() as stack, open(cluster.folder / "logs/rivals.log", "w") as log:
        rivals = {}
        for port in [next(cluster.ports) for _ in range(3)]:
            words = ("serve", "--dir", cluster.folder / f"rival-{port}", "--from-backup", backup, "--listen", address := f"127.0.0.1:{port}", "--memory-mib", 512)
            rivals[address] = stack.enter_context(subprocess.Popen([cluster.binary, *map(str, words)], stdout=log, stderr=log))
            stack.callback(rivals[address].kill)
        wait_until(lambda: all(it.poll() is not None or request(at, "GET", "/readyz")[0] == 200 for at, it in rivals.items()), PATIENCE_S)
        if (count := sum(request(at, "GET", "/readyz")[0] == 200 for at in rivals)) != 1:
            raise RuntimeError(f"{count} ledgers have taken over from one backup")


def register(users: Users, customer: int) -> str | None:
    """An address that cards' unique index gives to only one customer. Returns why that was rejected."""
    event = json.dumps({"customer": customer, "email": "a@example.com", "name": "A", "card": 1}).encode()
    while not (answer := users.ask("POST", "/v1/streams/registrations/events", event)):
        pass
    return answer.get("reason")


def run(folder: Path, options: argparse.Namespace) -> int:
    new_model = MODELS[options.application]
    new_model().write_tables(folder / "tables")
    old = Backed(folder / "old", options, new_model())
    users = Users(old, application := new_model())
    retriers = Retriers(users)
    try:
        old.start()
        wait_until(lambda: "It has epochs" in old.listing(), PATIENCE_S)
        assert application.name != "cards" or not register(users, 1)
        retriers.start()
        users.start("the results' consumer", users.consume([stream + suffix for stream in application.streams for suffix in (".results", ".posted")]))
        outputs.break_things(old, users)
        users.end("the exporter")
        say(said := end_the_ledger(old, users))
        for _, stop in users.threads.values():
            stop.set()
        listed = list_lost(old)
    finally:
        old.close()
    shutil.rmtree(old.folder / "images")

    say(old.command("backup", "verify", "--from", old.backup), old.listing())
    times = export_moments(old, users)
    race_to_take_over(old)
    layout = {"seed": options.seed + 1, "ending": "", "shards": old.random.randint(1, 3), "lanes": old.random.randint(1, 4)}
    new = Backed(folder / "new", argparse.Namespace(**vars(options) | layout), new_model())
    new.origin, new.binary = ("--from-backup", old.backup), old.binary
    heirs = Users(new, new_model())
    try:
        new.start()
        positions = json.loads(new.command("backup", "positions", "--config", new.config, "--json"))
        heirs.record, lost = up_to(users.record, positions)
        say(f"{layout}: {lost.total()} answered events were lost, and {listed.total()} are listed")
        incidents = heirs.record.incidents
        incidents += [f"{event} is lost" for event in (lost if options.ending == "move" else lost - listed)]
        incidents += retriers.judge(heirs, positions, max(it[0] for it in heirs.record.posts if it[3]))
        if claim := re.search(r"answered after (\S+Z)", said):
            gone = set(users.record.seen) - set(heirs.record.seen)
            incidents += [f"{it} is lost, though seen before {claim[1]}" for it in gone if 1000 * (it.time + heirs.record.clock_offset_s) < millis(claim[1])]
        if application.name == "cards" and not register(heirs, 2):
            incidents.append("the unique index has forgotten an address")
        refuse(new, "another ledger", "backup", "follow", "--config", new.config, "--to", old.backup)
        new.options.steps = options.later_steps
        outputs.break_things(new, heirs)
        outputs.read_the_end(heirs)
        heirs.export("--from-backup", new.backup)
        incidents += new.unasked_stops()
    finally:
        new.close()
    judge = Judge(heirs.record, new_model())
    for at_ms, epoch in times.items():
        incidents += [f"the time {at_ms} gave epoch {epoch}, but see {it}" for it in judge.times if (it[0] <= epoch) != (it[1] <= at_ms)]
    return outputs.report(judge, judge.verdict(), options.seed)


def main() -> int:
    parser = outputs.cluster_parser(__doc__, outputs.STEPS, "`cards`, or `ledgerline` for Tallyway", tuple(MODELS))
    parser.add_argument("--ending", choices=("disaster", "lease", "move"), default="disaster", help="with `lease`, the old ledger is left running")
    parser.add_argument("--store-loses", nargs="+", default=[], metavar="PATTERN", help="files that a leased ledger's store loses before the fence")
    parser.add_argument("--moments", type=int, default=3, help="how many epochs of the backup to export, and as many times")
    parser.add_argument("--later-steps", nargs="+", choices=outputs.STEPS, metavar="STEP", default=[], help="for the new ledger")
    parser.set_defaults(sink=False)
    options = parser.parse_args()
    options.tune.append("idempotency_window_s=3600")
    if reason := disk.why_unavailable(options.binary, options.folder):
        print(f"skipped: real power cuts, as {reason}")
        return 0
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    gc.disable()
    return run(options.folder.resolve(), options)


if __name__ == "__main__":
    code = main()
    sys.stdout.flush()
    # The old ledger's clients may still wait inside librdkafka.
    os._exit(code)
