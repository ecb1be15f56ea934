"""Stock Kafka clients and plain HTTP. They record what they send and see, and judge nothing."""

import http.client
import json
import multiprocessing
import os
import shutil
import subprocess
import time
from collections import namedtuple
from contextlib import suppress
from dataclasses import dataclass, field
from math import inf
from time import monotonic as now

from confluent_kafka import OFFSET_BEGINNING, Consumer, KafkaError, KafkaException, Producer, TopicPartition

import model
from workload import Workload, genesis

CODECS = ("none", "gzip", "snappy", "lz4", "zstd")
STRANGER = b"a stranger"  # The key of a forged result. No id has a space.
STAMP = "stamp"  # A header that is unique to one Kafka send.
LARGEST_BYTES = 400_000_000
RESULTS_TOPICS = [f"{topic}.results" for topic in model.TOPICS]
POSTED_TOPICS = [f"{topic}.posted" for topic in model.TOPICS]
EIGHT_DAYS_MS = 8 * model.DAY_MS  # Older than Kafka's default retention.
ACCOUNT_KEYS = [key for key in genesis() if key[0] != "entries"]

# `fate` is "accepted", "refused" or "unknown". A Kafka send has a `stamp`, and once delivered an `end` and a
# `place`: (partition, offset).
Sent = namedtuple("Sent", "start topic value fate place stamp end", defaults=[None, None])
Message = namedtuple("Message", "time topic partition offset key value stamp")
Answer = namedtuple("Answer", "start end topic value result")
# `point` is (epoch, position), or None for the GET of one row, which names none.
Read = namedtuple("Read", "start end point rows")
Snapshot = namedtuple("Snapshot", "start end epoch rows")


@dataclass
class Record:
    sent: list = field(default_factory=list)
    seen_live: list = field(default_factory=list)
    posted_live: list = field(default_factory=list)
    copies: list = field(default_factory=list)  # Every sending of a request that has a key.
    answers: list = field(default_factory=list)
    reads: list = field(default_factory=list)
    snapshots: list = field(default_factory=list)
    sources: list = field(default_factory=list)  # The topics as they are in the end.
    results: list = field(default_factory=list)
    posted: list = field(default_factory=list)
    writers: dict = field(default_factory=dict)  # The producer id at each (topic, partition, offset) of a repeated stamp.
    checkpoints: list = field(default_factory=list)  # As `checkpoints --json` lists them.
    disturbed: set = field(default_factory=set)  # The topic and partition of each foreign result that was sent.
    forged: list = field(default_factory=list)  # The topic, partition and offset of those that are there in the end.
    incidents: list = field(default_factory=list)  # Stalls, crashes and undocumented answers.
    failed_exports: list = field(default_factory=list)  # Shown and not judged, as an outage may refuse one.
    deals: list = field(default_factory=list)  # When each change of the lanes began and ended. Shown and not judged.
    sources_may_lose: bool = False  # All brokers may lose power, and are not told to fsync the sources.
    has_kafka: bool = True
    window_s: int = 120  # How long keys are kept.
    crowd: int = 0  # How many wallets there are besides the usual ones.

    def add_posted(self, start, topic, values, fate):
        self.sent += [Sent(start, topic, as_published(value), fate, None) for value in values]

    def add_answers(self, start, end, topic, values, body):
        lines = zip(values, body.splitlines(), strict=True)
        self.answers += [Answer(start, end, topic, as_published(value), json.loads(line)) for value, line in lines]


def as_published(value):
    """Of a posted event that is too large, Kafka is given only the length."""
    return b"x" * len(value) if len(value) > model.EVENT_LIMIT_BYTES else value


def request(address, method, path, body=None, timeout_s=40, headers=()):
    """Returns the status and the body. The status is "refused" or "broken" if there was no answer."""
    connection = http.client.HTTPConnection(address, timeout=timeout_s)
    try:
        connection.connect()
    except OSError:
        return "refused", b""
    try:
        connection.request(method, path, body, dict(headers))
        response = connection.getresponse()
        return response.status, response.read()
    except (OSError, http.client.HTTPException):
        return "broken", b""
    finally:
        connection.close()


def draw_request(workload):
    """Returns a stream, a route and the events."""
    topic, value = workload.next()
    if workload.random.random() >= 0.4:
        return topic, "events", [value or b""]
    drawn = [workload.next() for _ in range(60)] + [(topic, b"{}")]
    return topic, "batch", [(v or b"").translate(None, b"\r\n") for t, v in drawn if t == topic]


def post(address, topic, route, values, headers=(), timeout_s=40):
    body = b"".join(value + b"\n" for value in values) if route == "batch" else values[0]
    return request(address, "POST", f"/v1/streams/{topic}/{route}", body, timeout_s, headers)


def as_row(table, row):
    return row and tuple(row[column] for column in model.COLUMNS[table])


def read_rows(address, keys):
    start = now()
    body = json.dumps({"rows": [{"table": table, "key": key} for table, key in keys]})
    status, body = request(address, "POST", "/v1/reads", body)
    if status != 200:
        return None
    answer = json.loads(body)
    rows = {key: as_row(key[0], row) for key, row in zip(keys, answer["rows"], strict=True)}
    return Read(start, now(), (answer["epoch"], answer["position"]), rows)


def export(binary, config, folder, *flags):
    """Returns a Snapshot, or the command's complaint."""
    start = now()
    command = [binary, "snapshot", "export", "--config", config, "--out", folder, *flags]
    done = subprocess.run(command, capture_output=True, text=True, timeout=300)
    if done.returncode:
        return done.stderr
    epoch = json.loads((folder / "snapshot.json").read_text())["epoch"]
    snapshot = Snapshot(start, now(), epoch, model.read_tables(folder))
    shutil.rmtree(folder)
    return snapshot


class Tail:
    """Reads topics from their start as `read_committed`, including partitions that are added later."""

    def __init__(self, brokers, topics, messages, forged=None, extra=()):
        settings = {"group.id": "unused", "enable.auto.commit": False, "enable.partition.eof": True}
        settings |= {"isolation.level": "read_committed", "auto.offset.reset": "earliest", "fetch.wait.max.ms": 20}
        settings |= {"receive.message.max.bytes": 2 * LARGEST_BYTES}
        settings |= {"statistics.interval.ms": 5000, "stats_cb": lambda text: setattr(self, "statistics", text)}
        self.consumer = Consumer({"bootstrap.servers": brokers, "log_level": 0, **settings, **dict(extra)})
        self.brokers, self.topics, self.messages = brokers, topics, messages
        self.at_end, self.last = {}, {}
        self.next_discovery = 0
        self.forged = [] if forged is None else forged

    def discover(self):
        try:
            topics = self.consumer.list_topics(timeout=1).topics
        except KafkaException:
            return
        found = {(name, number) for name in self.topics if name in topics for number in topics[name].partitions}
        for place in found - self.at_end.keys():
            self.consumer.incremental_assign([TopicPartition(*place, OFFSET_BEGINNING)])
            self.at_end[place] = False
        self.next_discovery = now() + 3

    def poll(self):
        if now() > self.next_discovery:
            self.discover()
        for message in self.consumer.consume(5000, 0.02):
            place = (message.topic(), message.partition())
            if message.key() == STRANGER:
                self.forged.append((*place, message.offset()))
                continue
            if not message.error():
                stamp = dict(message.headers() or ()).get(STAMP)
                self.last[place] = Message(now(), *place, message.offset(), message.key(), message.value(), stamp)
                self.messages.append(self.last[place])
                self.at_end[place] = False
            elif message.error().code() == KafkaError._PARTITION_EOF:
                self.at_end[place] = True
            elif message.error().code() == KafkaError._AUTO_OFFSET_RESET:
                self.retry(place)

    def retry(self, place):
        """The documented settings stop a partition whose last results a power cut took, and leave the retry to us."""
        offset = self.last[place].offset + 1 if place in self.last else OFFSET_BEGINNING
        self.consumer.incremental_unassign([TopicPartition(*place)])
        self.consumer.incremental_assign([TopicPartition(*place, offset)])


def relay(brokers, topics, extra, pipe):
    tail = Tail(brokers, topics, [], extra=extra)
    with suppress(BrokenPipeError):
        while True:
            tail.poll()
            pipe.send((tail.messages, vars(tail).pop("statistics", None)))
            tail.messages.clear()


class LiveTail:
    """A `Tail` in a process of its own, because librdkafka's consumer can crash while partitions have no leader.

    That is its issue 5280. Another consumer then reads the topics from their start.
    """

    def __init__(self, brokers, topics, messages, extra):
        self.brokers, self.topics, self.messages, self.extra = brokers, topics, messages, extra
        self.last, self.statistics, self.process = {}, "{}", None

    def fetch_state(self, topic, partition):
        """What the stock consumer itself says that it is doing in a partition."""
        partitions = json.loads(self.statistics).get("topics", {}).get(topic, {}).get("partitions", {})
        return {name: partitions.get(str(partition), {}).get(name) for name in ("fetch_state", "broker", "leader")}

    def poll(self):
        if not self.process:
            context = multiprocessing.get_context("spawn")
            self.pipe, theirs = context.Pipe(duplex=False)
            self.process = context.Process(target=relay, args=(self.brokers, self.topics, self.extra, theirs), daemon=True)
            self.process.start()
            theirs.close()
        try:
            messages, statistics = self.pipe.recv()
        except (EOFError, OSError):
            self.process.join()
            if self.process.exitcode >= 0:
                raise
            print(f"the stock consumer of {self.topics} died of signal {-self.process.exitcode}, and is replaced", flush=True)
            return self.close()
        self.statistics = statistics or self.statistics
        for m in messages:
            self.last[m.topic, m.partition] = m
            self.messages.append(m)

    def close(self):
        if self.process:
            self.process.kill()
            self.process = None


class Clients:
    """`enrol`, `unserved`, `send_together`, `send_to_every_partition`, `forge` and `close` act once.

    Each other public method is a client, which runs until `stop` is set.
    """

    def __init__(self, cluster, seed, stop):
        self.cluster, self.seed, self.stop = cluster, seed, stop
        self.record = Record(has_kafka=bool(cluster.brokers), window_s=cluster.window_s())
        self.acknowledged = {}
        self.served = {}  # For each client, when the last of its requests that succeeded began.
        self.live = LiveTail(cluster.brokers, RESULTS_TOPICS, self.record.seen_live, cluster.consumer_settings)
        self.live_posted = LiveTail(cluster.brokers, POSTED_TOPICS, self.record.posted_live, cluster.consumer_settings)

    def enrol(self, name):
        """Returns what the client is to call with the start of each request that succeeds."""
        self.served[name] = -inf
        return lambda start: self.served.update({name: start})

    def unserved(self, since):
        return sorted(name for name, start in self.served.copy().items() if start < since)

    def _producer(self, codec, extra):
        settings = {"enable.idempotence": True, "compression.type": codec, "message.max.bytes": 2_000_000}
        settings |= {"topic.metadata.refresh.interval.ms": 2000, "log_level": 0, "linger.ms": 10}
        return Producer({"bootstrap.servers": self.cluster.brokers, **settings, **extra})

    def _send(self, producer, workload, settle):
        """Returns the send as it stands until it is delivered."""
        topic, value = workload.next()
        start, stamp = now(), os.urandom(12)

        def delivered(error, message):
            place = None if error or message.offset() is None else (message.partition(), message.offset())
            settle(Sent(start, topic, value, "unknown" if error else "accepted", place, stamp, now()))

        key = workload.random.randbytes(4)
        # The first version routed HTTP answers by such a ticket: three bytes for the node, then a count of requests.
        ticket = bytes([stamp[0] % 4, 0, stamp[1] % 4]) + len(self.record.answers).to_bytes(8, "little")
        headers = {"ignored": key, STAMP: stamp, "ledgerline-ticket": ticket}
        time_ms = int(time.time() * 1000) - EIGHT_DAYS_MS * (stamp[2] < 16)
        producer.produce(topic, value, key, headers=headers, timestamp=time_ms, on_delivery=delivered)
        return Sent(start, topic, value, "unknown", None, stamp)

    def _settle(self, sent, served=lambda _: None):
        self.record.sent.append(sent)
        if sent.fate == "accepted":
            served(sent.start)
        if sent.place and sent.fate == "accepted":
            self.acknowledged[sent.topic, sent.place[0]] = sent.place[1]

    def _send_to(self, producer, topic, partition, value):
        start, stamp = now(), os.urandom(12)

        def delivered(error, message):
            if error:
                self.record.incidents.append(f"Kafka refused {len(value)} bytes: {error}")
            self._settle(Sent(start, topic, value, "accepted", (partition, message.offset()), stamp, now()))

        producer.produce(topic, value, partition=partition, headers={STAMP: stamp}, on_delivery=delivered)

    def send_together(self, topic, partition, values):
        settings = {"message.max.bytes": LARGEST_BYTES, "batch.size": LARGEST_BYTES, "linger.ms": 2000}
        producer = self._producer("zstd", settings)
        for value in values:
            self._send_to(producer, topic, partition, value)
        producer.flush()

    def send_to_every_partition(self, patience_s):
        producer = self._producer("none", {"message.timeout.ms": patience_s * 1000})
        event = b'{"id":"last-%s-%d","time":0,"amount":1,"currency":"USD",'
        event += b'"from":0,"to":1,"wallet":0,"merchant":0,"payment":"old"}'
        for topic, count in model.TOPICS.items():
            for partition in range(count):
                self._send_to(producer, topic, partition, event % (topic.encode(), partition))
        producer.flush()

    def forge(self, topic, partition, value, seconds):
        self.record.disturbed.add((topic, partition))
        producer, end = self._producer("none", {}), time.monotonic() + seconds
        while time.monotonic() < end:
            producer.produce(topic, value, STRANGER, partition)
            producer.poll(0.005)
        producer.flush()

    def produce(self, codec, rate):
        workload, producer = Workload(self.seed, codec), self._producer(codec, {})
        served = self.enrol(f"the producer {codec}")
        while not self.stop.wait(0.05):
            for _ in range(rate // 20 if len(producer) < 20_000 else 0):
                self._send(producer, workload, lambda sent: self._settle(sent, served))
            producer.poll(0)
        producer.flush()

    def lean_on(self, topic, partitions, stop):
        """Sends these partitions far more than the others get."""
        workload, producer = Workload(self.seed, f"leaning{len(self.record.sent)}"), self._producer("none", {})
        while not stop.wait(0.05):
            drawn = [workload.next() for _ in range(200 if len(producer) < 20_000 else 0)]
            for value in (value for its_topic, value in drawn if its_topic == topic and len(value or "") < 10_000):
                self._send_to(producer, topic, workload.random.choice(partitions), value)
            producer.poll(0)
        producer.flush()

    def transact(self):
        workload, producer, served = Workload(self.seed, "transactional"), None, self.enrol("the transactional producer")
        # A failed transaction is only closed by the next producer, so don't stop in between.
        while not self.stop.wait(0.1) or producer is None:
            batch, commit, fate = [], workload.random.random() < 0.6, "unknown"
            try:
                if producer is None:
                    settings = {"transactional.id": "checker", "transaction.timeout.ms": 20_000}
                    producer = self._producer(workload.random.choice(CODECS), settings)
                    producer.init_transactions(30)
                producer.begin_transaction()
                for _ in range(workload.random.randint(1, 60)):
                    self._send(producer, workload, batch.append)
                producer.flush()
                time.sleep(workload.random.choice((0, 0, 0, 0.1, 1)))
                (producer.commit_transaction if commit else producer.abort_transaction)(30)
                fate = "accepted" if commit else "refused"
            except (KafkaException, SystemError):
                # A fenced producer raises here too. Whatever it had not delivered cannot have been committed.
                with suppress(KafkaException):
                    producer.flush()
                producer = None
            for sent in batch:
                self._settle(sent._replace(fate=fate), served)

    def consume(self, tail):
        while not self.stop.is_set():
            tail.poll()

    def close(self):
        self.live.close()
        self.live_posted.close()

    def post(self, number):
        workload, served = Workload(self.seed, f"http{number}"), self.enrol(f"the HTTP writer {number}")
        while not self.stop.wait(0.03):
            topic, route, values = draw_request(workload)
            start, address = now(), workload.random.choice(self.cluster.addresses)
            status, body = post(address, topic, route, values)
            fates = {200: "accepted", 504: "unknown", "broken": "unknown"}
            if status not in (*fates, "refused", 413, 429, 503):
                self.record.incidents.append(f"{address} answered {status} {body[:200]}")
            self.record.add_posted(start, topic, values, fates.get(status, "refused"))
            if status == 200:
                self.record.add_answers(start, now(), topic, values, body)
                served(start)

    def read(self, number):
        random = Workload(self.seed, f"reader{number}").random
        served_many, served_one = (self.enrol(f"the reader {number} of {rows}") for rows in ("many rows", "one row"))
        while not self.stop.wait(0.03):
            address = random.choice(self.cluster.addresses)
            newest = [("entries", seen.key.decode()) for seen in self.record.seen_live[-10:] if seen.key]
            if random.random() < 0.5:
                if read := read_rows(address, ACCOUNT_KEYS + newest + [("wallets", 12345)]):
                    self.record.reads.append(read)
                    served_many(read.start)
                continue
            start, (table, key) = now(), random.choice(ACCOUNT_KEYS[:8] + newest)
            status, body = request(address, "GET", f"/v1/tables/{table}/rows/{key}")
            if status in (200, 404):
                row = as_row(table, json.loads(body)) if status == 200 else None
                self.record.reads.append(Read(start, now(), None, {(table, key): row}))
                served_one(start)

    def export(self):
        while not self.stop.wait(30):
            snapshot = export(self.cluster.binary, self.cluster.config, self.cluster.folder.parent / "snapshot")
            if isinstance(snapshot, Snapshot):
                self.record.snapshots.append(snapshot)
            else:
                self.record.failed_exports.append(f"{time.strftime('%T')} {snapshot.strip()}")
