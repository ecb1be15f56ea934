"""Checks emits, the change feed, timers and pages, while processes fail and disks lose power. The steps are those of native.py.

With the step `TARGET@feed`, the ledger starts without a feed, and gets it in that step. `TARGET@move` replaces every node.
"""

import argparse
import gc
import json
import signal
import sys
import time
from functools import partial
from pathlib import Path

import cuts
import disk
import native_faults
from clients import Tail
from output_checks import Judge, forgeries
from output_clients import FEED_PARTITIONS, Record, State, Users, keyed_topics, own_topics_table
from output_models import MODELS, Model
from powered import PATIENCE_S, say
from stage import wait_until

LONGEST_HOLD_MS, QUIET_S = 3_600_000, 1.5


class Fed(native_faults.Native):
    def __init__(self, folder: Path, options: argparse.Namespace, application: Model) -> None:
        super().__init__(options.binary.resolve(), folder, options)
        self.tables, self.has_feed = list(application.tables), not any(step.endswith("@feed") for step in options.steps)
        self.streams = "".join(map(own_topics_table, application.streams)) * options.own_topics

    def add(self, role: str, shard: int | None = None, zone: int | None = None) -> dict:
        process = super().add(role, shard, zone)
        if role == "node" and self.options.brokers:
            process["settings"] = process["settings"].partition("kafka =")[0]
        return process

    def tuning_table(self) -> str:
        feed = f"[change_feed]\ntables = {json.dumps(self.tables)}\npartitions = {FEED_PARTITIONS}\nschemas = {json.dumps(self.options.schemas)}\n"
        return feed * self.has_feed + self.streams + super().tuning_table()


def turn_feed_on(cluster: Fed) -> None:
    cluster.has_feed = True


def replace_nodes(cluster: Fed) -> None:
    cluster.leaving = cluster.every("node")
    for node in cluster.leaving:
        cluster.add("node", node["shard"], node["zone"])


CHANGES = {"@feed": native_faults.in_change(turn_feed_on), "@move": native_faults.in_change(replace_nodes)}
STEPS = {name: step for name, step in native_faults.STEPS.items() if not name.startswith("outage")}
STEPS |= {target + name: partial(change, target=target) for target in cuts.TARGETS for name, change in CHANGES.items()}


def insist_on_export(users: Users) -> State:
    deadline = time.monotonic() + PATIENCE_S
    while not (state := users.export()):
        if time.monotonic() > deadline:
            raise RuntimeError(f"no export succeeded for {PATIENCE_S} s")
    return state


def expect_service(users: Users, when: str) -> None:
    before = users.served.copy()

    def waiting() -> list[str]:
        return [name for name in users.threads if users.served[name] == before[name]]

    if not wait_until(lambda: users.record.incidents or not waiting(), PATIENCE_S) or users.record.incidents:
        raise RuntimeError(f"{users.record.incidents[:5]} {when}" if users.record.incidents else f"{waiting()} were not served {when}")


def take_step(cluster: Fed, users: Users, name: str, steps: dict) -> None:
    print(time.strftime("%T"), name, flush=True)
    steps[name](cluster, {})
    since, is_masked = time.monotonic(), name in native_faults.MASKED and cluster.options.replicas > 1
    if is_masked and not wait_until(lambda: any(answer and sent > since for sent, *_, answer in users.record.posts[-20:]), PATIENCE_S):
        raise RuntimeError(f"no event was answered for {PATIENCE_S} s during {name}")


def break_things(cluster: Fed, users: Users) -> None:
    def follow_feed() -> None:
        users.start("the feed's consumer", users.consume([it for it in keyed_topics(application) if it not in application.outputs]))
        users.start("the reader over HTTP", users.follow())
        if options.sink:
            users.start("the sink", users.sink())

    application, options = users.application, cluster.options
    users.start("sender by Kafka's protocol", users.produce())
    for name in ("first", "second", "third"):
        users.start(f"sender {name}", users.post(name))
    users.start("the exporter", users.keep_exporting())
    if application.outputs:
        users.start("the outputs' consumer", users.consume(list(application.outputs)))
    if "holds" in application.tables:
        users.start("the reader of pages", users.page())
    if options.outcomes:
        users.start("sender of look-ups", users.look_up_outcomes())
    if cluster.has_feed:
        follow_feed()
    expect_service(users, "at the start")
    cluster.do("back-up", cluster.every("node"), quietly=True)
    cluster.traps.skip_fsyncs(cluster.all_of(*options.lying))
    for name in options.steps:
        take_step(cluster, users, name, STEPS)
        began = time.monotonic()
        cluster.up()
        if name.endswith("@feed"):
            users.record.feed_is_on_after = insist_on_export(users).epoch
            follow_feed()
        expect_service(users, f"after {name}")
        say(f"all was well {time.monotonic() - began:.1f} s later")
        users.sink_must_die.set()


def is_at_end(tail: Tail, record: Record, application: Model) -> bool:
    before, deadline = len(record.topics), time.monotonic() + QUIET_S
    while time.monotonic() < deadline:
        tail.poll()
    owed = sum((it.topic in application.streams) - it.topic.endswith(".results") for it in record.topics)
    return 0 < before == len(record.topics) and owed <= 0 and all(tail.at_end.values())


def read_the_end(users: Users) -> None:
    """With no more input, every timer that is due must still fire, and every topic must catch up."""
    application, record = users.application, users.record
    users.end("sender")
    users.end("the exporter")
    users.end("the reader of pages")
    record.timers_are_done_by_ms = time.time_ns() // 10**6 + LONGEST_HOLD_MS
    topics = [stream + suffix for stream in application.streams for suffix in ("", ".results", ".posted")]
    tail = Tail(users.brokers(), list(users.own_names.values() or topics) + list(keyed_topics(application)), users.by_usual_names(record.topics))
    is_read = partial(is_at_end, tail, record, application)

    def is_over() -> bool:
        return is_read() and all(int(timer["due_ms"]) > record.timers_are_done_by_ms for timer in insist_on_export(users).timers or ())

    def is_published() -> bool:
        # Only the serial run knows how many records an output is owed.
        return is_read() and not any(" is None, " in fault for faults in Judge(record, MODELS[application.name]()).verdict().values() for fault in faults)

    if not wait_until(is_over, PATIENCE_S) or not wait_until(is_published, PATIENCE_S):
        record.incidents.append(f"the ledger was not at rest {PATIENCE_S} s after the last event")
    users.end()
    wait_until(is_read, PATIENCE_S)


def cluster_parser(description: str | None, steps: dict, binary: str, applications: tuple[str, ...] = ()) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    if applications:
        parser.add_argument("application", choices=applications)
    parser.add_argument("binary", type=Path, help=binary)
    parser.add_argument("folder", type=Path, help="a new folder, in which the logs stay")
    parser.add_argument("--steps", nargs="+", choices=steps, metavar="STEP", required=True, help="TARGET or TARGET@MOMENT; see native_faults.py")
    parser.add_argument("--lying", nargs="+", default=[], choices=("log", "node", "s3"), help="their fsyncs do nothing, so the check must fail")
    parser.add_argument("--schemas", action="store_true", help="in the feed")
    parser.add_argument("--outcomes", action="store_true", help="also looks up the outcomes of cards' ids")
    parser.add_argument("--store", choices=("s3", "folder"), default="folder")
    parser.add_argument("--tune", action="append", default=[], metavar="NAME=VALUE")
    numbers = {"seed": 1, "brokers": 0, "shards": 2, "replicas": 2, "lanes": 4, "rate": 300, "memory-mib": 768, "checkpoint-ms": 1500}
    for name, default in numbers.items():
        parser.add_argument(f"--{name}", type=int, default=default, help=f"default: {default}")
    parser.set_defaults(own_topics=False, embedded=False, controllers=1, quick_fencing=False, logs=3, copies=3, machines=0, cores=2, fsync_ms=6)
    return parser


def parse_options() -> argparse.Namespace:
    parser = cluster_parser(__doc__, STEPS, "`cards`, or `ledgerline` for Tallyway", tuple(MODELS))
    parser.add_argument("--sink", action="store_true", help="also checks `sink postgres`, which needs Debian's PostgreSQL")
    parser.add_argument("--own-topics", action="store_true", help="names every stream's topics, copies a header, and keeps dead letters")
    parser.add_argument("--forge", action="store_true", help="then falsifies the record of cards, and sees each forgery caught")
    return parser.parse_args()


def report(judge: Judge, verdict: dict[str, list[str]], seed: int) -> int:
    print(dict(sorted(judge.counts.items())))
    for name, faults in verdict.items():
        print(f"BROKEN: {name}, {len(faults)} times", *(fault[:1500] for fault in faults[:3]), sep="\n    ")
    print(f"seed {seed}: {len(judge.transactions)} transactions,", "FAILED" if verdict else "and every promise held")
    return int(bool(verdict))


def main() -> int:
    options = parse_options()
    if reason := disk.why_unavailable(options.binary, options.folder):
        print(f"skipped: real power cuts, as {reason}")
        return 0
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    # Collecting among millions of kept tuples would stop the clients for seconds.
    gc.disable()
    folder, new_model = options.folder.resolve(), MODELS[options.application]
    new_model().write_tables(folder / "tables")
    cluster = Fed(folder / "cluster", options, new_model())
    users = Users(cluster, new_model())
    try:
        cluster.start()
        try:
            break_things(cluster, users)
        except RuntimeError as error:
            users.record.incidents.append(str(error))
            print(*users.record.incidents, sep="\n", flush=True)
            cluster.up()
        read_the_end(users)
        users.record.incidents += cluster.unasked_stops()
    finally:
        users.end("the sink")
        cluster.close()
    judge = Judge(users.record, new_model())
    verdict = judge.verdict()
    if options.forge and not verdict:
        missed = [f"number {n}, by {name}" for n, (name, forged) in enumerate(forgeries(users.record)) if name not in Judge(forged, new_model()).verdict()]
        verdict |= {"forgeries that were not caught": missed} if missed else {}
    return report(judge, verdict, options.seed)


if __name__ == "__main__":
    sys.exit(main())
