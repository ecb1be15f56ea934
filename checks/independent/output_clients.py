"""The clients of outputs.py. They record what they send and see, and judge nothing. Their times are monotonic."""

import base64
import json
import os
import random
import shutil
import subprocess
import tempfile
import threading
import time
import traceback
import zlib
from collections import Counter
from collections.abc import Generator, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from decimal import Decimal
from functools import partial
from pathlib import Path
from time import monotonic as now
from types import SimpleNamespace
from typing import Any

from confluent_kafka import Producer

from clients import STAMP, LiveTail, Message, request
from load import documented_settings
from native_faults import Native
from output_models import CARDS, Model, Rows, read_csv
from powered import PATIENCE_S

FEED_PARTITIONS = 3
# The setting that names each of a stream's topics, by the suffix that it usually has.
OWN_TOPICS = {"": "topic", ".results": "results", ".posted": "posted", ".dead-letters": "dead_letters"}
Turns = Generator[bool, None, None]


@dataclass
class State:
    """The tables as of an epoch's end. Only an export has the rows of the tables of timers."""

    origin: str
    epoch: int
    rows: Rows
    timers: list[dict] | None = None


@dataclass
class Record:
    acknowledged: list[Message] = field(default_factory=list)  # Each has the time of its sending.
    posts: list[tuple[float, str, bytes, dict | None]] = field(default_factory=list)  # The time, stream, event and any answer.
    seen: list[Message] = field(default_factory=list)  # What consumers got meanwhile, by Kafka's protocol or HTTP.
    leaps: list[tuple[str, int, int, int]] = field(default_factory=list)  # A topic, a partition, the offset that a reader was due, and the other one that it got.
    topics: list[Message] = field(default_factory=list)  # All topics as they are in the end.
    states: list[State] = field(default_factory=list)
    pages: list[tuple[int, bool, int, dict]] = field(default_factory=list)  # The card, whether it descends, the limit and the answer.
    outcomes: list[tuple[dict, dict]] = field(default_factory=list)  # An answer, and what a later look-up of its id gave.
    has_own_topics: bool = False
    feed_is_on_after: int = 0  # An epoch.
    restored_after: tuple[int, ...] = ()  # The epochs after which a restore began another history.
    timers_are_done_by_ms: int = 0
    clock_offset_s: float = field(default_factory=lambda: time.time() - now())
    incidents: list[str] = field(default_factory=list)


def keyed_topics(application: Model) -> dict[str, int]:
    feeds = {f"{table}.changes": FEED_PARTITIONS for table in application.tables}
    return application.outputs | feeds | {f"{application.name}.epochs": 1}


def own_name(stream: str, setting: str) -> str:
    return f"prod.{setting}-of-{stream}.v1"


def own_topics_table(stream: str) -> str:
    names = "".join(f'{setting} = "{own_name(stream, setting)}"\n' for setting in OWN_TOPICS.values())
    return f'[streams.{stream}]\ncopy_headers = ["{STAMP}"]\n{names}'


def stamp_of(value: bytes) -> str:
    return str(zlib.crc32(value))


class Users:
    def __init__(self, cluster: Native, application: Model) -> None:
        self.cluster, self.application, self.record = cluster, application, Record()
        self.served: Counter[str] = Counter()
        self.threads: dict[str, tuple[threading.Thread, threading.Event]] = {}
        self.exporting, self.sink_must_die = threading.Lock(), threading.Event()
        self.record.has_own_topics = cluster.options.own_topics
        streams = application.streams * cluster.options.own_topics
        self.own_names = {stream + suffix: own_name(stream, setting) for stream in streams for suffix, setting in OWN_TOPICS.items()}

    def by_usual_names(self, messages: list[Message]) -> Any:
        """What is appended to the result reaches `messages` under its topic's usual name."""
        usual = {own: name for name, own in self.own_names.items()}
        return SimpleNamespace(append=lambda it: messages.append(it._replace(topic=usual.get(it.topic, it.topic))))

    def start(self, name: str, work: Turns) -> None:
        """`work` takes one turn at a time, and says whether that was served."""

        def run() -> None:
            try:
                for is_served in work:
                    self.served[name] += is_served
                    if stop.is_set():
                        break
                work.close()
            except Exception:
                self.record.incidents.append(f"{name}: {traceback.format_exc()}")

        thread, stop = self.threads[name] = (threading.Thread(target=run, daemon=True), threading.Event())
        thread.start()

    def end(self, prefix: str = "") -> None:
        ending = [self.threads.pop(name) for name in list(self.threads) if name.startswith(prefix)]
        for _, stop in ending:
            stop.set()
        for thread, _ in ending:
            thread.join(2 * PATIENCE_S)

    def brokers(self) -> str:
        """Clients must be moved away from nodes that leave, so they know the addresses of later nodes too."""
        return self.cluster.brokers or ",".join(self.cluster.all_listeners())

    def ask(self, method: str, path: str, body: bytes | None = None) -> Any:
        headers = {"Ledgerline-Header": f"{STAMP}={stamp_of(body)}"} if self.own_names and body is not None else {}
        status, answer = request(random.choice(self.cluster.addresses), method, path, body, 5, headers)
        time.sleep(0.005 if status == 200 else 0.05)
        if status not in (200, 429, 503, 504, "refused", "broken"):
            raise RuntimeError(f"{path} got {status}: {answer!r}")
        return json.loads(answer) if status == 200 else None

    def produce(self) -> Turns:
        def note(sent: float, error: Any, it: Any) -> None:
            if not error and it.offset() is not None:
                self.by_usual_names(acknowledged).append(Message(sent, it.topic(), it.partition(), it.offset(), it.key(), it.value(), None))

        settings = documented_settings("producer") if self.cluster.brokers else {"enable.idempotence": True}
        producer = Producer({**settings, "bootstrap.servers": self.brokers(), "log_level": 0})
        draw, acknowledged = self.application.load(self.cluster.options.seed, "producer"), self.record.acknowledged
        try:
            while True:
                before = len(acknowledged)
                for _ in range(self.cluster.options.rate // 50):
                    stream, key, value = draw()
                    headers = {STAMP: stamp_of(value)} if self.own_names else {}
                    producer.produce(self.own_names.get(stream, stream), value, key, headers=headers, on_delivery=partial(note, now()))
                time.sleep(0.02)
                producer.poll(0)
                yield len(acknowledged) > before
        finally:
            self.record.incidents += ["the producer could not flush"] * bool(producer.flush(PATIENCE_S))

    def post(self, name: str) -> Turns:
        draw = self.application.load(self.cluster.options.seed, name)
        while True:
            (stream, _, value), sent = draw(), now()
            answer = self.ask("POST", f"/v1/streams/{stream}/events", value)
            self.record.posts.append((sent, stream, value, answer))
            yield bool(answer)

    def look_up_outcomes(self) -> Turns:
        """Asks any node for the id that was answered last. `ask` objects to a 404."""
        while True:
            answers = [answer for *_, answer in self.record.posts[-8:] if answer and "id" in answer]
            if outcome := answers and self.ask("GET", f"/v1/streams/card_events/outcomes/{answers[-1]['id']}"):
                self.record.outcomes.append((answers[-1], outcome))
            time.sleep(0.01)
            yield bool(outcome)

    def consume(self, topics: list[str]) -> Turns:
        messages: list[Message] = []
        tail = LiveTail(self.brokers(), topics, messages, documented_settings("consumer") if self.cluster.brokers else {})
        try:
            while True:
                messages.clear()
                tail.poll()
                self.record.seen += messages
                yield bool(messages)
        finally:
            tail.close()

    def follow(self) -> Turns:
        offsets = {(topic, number): 0 for topic, count in keyed_topics(self.application).items() for number in range(count)}
        while True:
            for (topic, number), offset in offsets.items():
                answer = self.ask("GET", f"/v1/outputs/{topic}/partitions/{number}/records?offset={offset}&format=base64")
                records = answer["records"] if answer else []
                ends = [offset] + [record["offset"] + 1 for record in records]
                leaps = [(topic, number, due, record["offset"]) for record, due in zip(records, ends, strict=False) if record["offset"] != due]
                self.record.leaps += leaps
                if answer and (len(leaps) > len(self.record.restored_after) or answer["next_offset"] != ends[-1]):
                    raise RuntimeError(f"{topic}-{number} does not go on from {offset}: {answer}")
                offsets[topic, number] = ends[-1]
                self.record.seen += [Message(now(), topic, number, it["offset"], base64.b64decode(it["key"] or ""), base64.b64decode(it["value"]), None) for it in records]
                yield bool(records)

    def page(self) -> Turns:
        while True:
            posted = [json.loads(value).get("card", 0) for _, _, value, _ in self.record.posts[-3:]]
            card, order, limit = random.choice([random.randrange(CARDS), *posted]), random.choice(("asc", "desc")), random.choice((1, 2, 100))
            if answer := self.ask("GET", f"/v1/tables/holds/rows?prefix={card}&order={order}&limit={limit}"):
                self.record.pages.append((card, order == "desc", limit, answer))
            yield bool(answer)

    def export(self, *backup: Any) -> State | None:
        """An outage may refuse it. With words that name a backup's moment, it exports that."""
        with self.exporting:
            folder = self.cluster.folder.parent / "snapshot"
            shutil.rmtree(folder, ignore_errors=True)
            try:
                self.cluster.command("snapshot", "export", *(backup or ("--config", self.cluster.config)), "--out", folder)
            except RuntimeError:
                if backup:
                    raise
                return None
            rows = [self.application.read(table, cells) for table in self.application.tables for cells in read_csv(folder / f"{table}.csv")]
            timers = [row for path in folder.glob("*_timers.csv") for row in read_csv(path)]
            self.record.states.append(state := State("a backup" if backup else "an export", json.loads((folder / "snapshot.json").read_text())["epoch"], dict(rows), timers))
            return state

    def keep_exporting(self) -> Turns:
        while True:
            yield bool(self.export())
            time.sleep(2)

    def sink(self) -> Turns:
        """Runs `sink postgres`, kills it when it is told to, and reads all its tables in one statement again and again."""
        schema, tables = self.application.name, self.application.tables
        parts = "".join(f", (SELECT coalesce(json_agg(it), '[]') FROM {schema}.{table} it)" for table in tables)
        query = f'SELECT json_build_array(epoch{parts}) FROM {schema}."ledgerline.progress"'
        with postgres(next(self.cluster.ports)) as url, open(self.cluster.folder / "logs/sink.log", "a") as log:
            while True:
                self.sink_must_die.clear()
                words, last = [self.cluster.binary, "sink", "postgres", "--config", self.cluster.config, "--url", url], None
                with subprocess.Popen(words, stdout=log, stderr=log) as sink:
                    try:
                        # A cut of everything takes it too.
                        while not self.sink_must_die.wait(0.5) and sink.poll() is None:
                            text = subprocess.run(["psql", "-At", url, "-c", query], capture_output=True).stdout
                            epoch, *found = json.loads(text.strip() or "[null]", parse_float=Decimal)
                            if epoch not in (None, last):
                                rows = dict(self.application.read(table, cells) for table, part in zip(tables, found, strict=True) for cells in part)
                                self.record.states.append(State("PostgreSQL", epoch, rows))
                            yield None not in (epoch, last) and epoch != last
                            last = epoch
                    finally:
                        sink.kill()


@contextmanager
def postgres(port: int) -> Iterator[str]:
    """A server of this check's own, which refuses to run as root. Yields its URL."""
    programs = max(Path("/usr/lib/postgresql").glob("*/bin"))
    with tempfile.TemporaryDirectory() as folder:
        shutil.chown(folder, "nobody")
        run = partial(subprocess.run, user="nobody", cwd=folder, env=os.environ | {"PGDATA": f"{folder}/data"}, check=True, stdout=subprocess.DEVNULL)
        run([programs / "initdb", "-U", "test", "-A", "trust", "-E", "UTF8", "-N"])
        run([programs / "pg_ctl", "start", "-l", "log", "-o", f"-p {port} -k {folder} -h 127.0.0.1 -F"])
        try:
            yield f"postgresql://test@127.0.0.1:{port}/postgres"
        finally:
            run([programs / "pg_ctl", "stop", "-m", "immediate"])
