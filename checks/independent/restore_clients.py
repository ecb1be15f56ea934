"""What restores.py has beside the clients of outputs.py: followers, and clients whose retries a restored ledger must know."""

import json
import random
import signal
import subprocess
import sys
import time
import uuid
from collections.abc import Iterator
from contextlib import suppress
from itertools import count
from pathlib import Path
from typing import Any

from confluent_kafka import Consumer, KafkaException, TopicPartition

from clients import request
from output_clients import Turns, Users
from outputs import Fed
from powered import PATIENCE_S
from stage import wait_until

sys.path.append(str(Path(__file__).resolve().parent / "native_clients"))
import wire  # noqa: E402


class Backed(Fed):
    """A cluster with two followers. Its backup is on none of its disks."""

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self.backup = self.folder.with_name(f"{self.folder.name}-backup")
        self.followers: list[subprocess.Popen] = []
        self.origin: tuple = ()  # What `init` restores.

    def insist(self, *words: Any) -> str:
        if words[0] == "init" and self.origin:
            interrupt(self, *(words := ("init", "--config", self.config, *self.origin)))
            return self.command(*words)
        return super().insist(*words)

    def up(self) -> None:
        self.follow()
        super().up()

    def follow(self) -> None:
        self.followers = [it for it in self.followers if it.poll() is None]
        self.signal_followers(signal.SIGCONT)
        words = [self.binary, "backup", "follow", "--config", self.config, "--to", self.backup]
        words += ["--lease", "10s"] if self.options.ending == "lease" else ["--no-lease"]
        with open(self.folder / "logs/followers.log", "a") as log:
            self.followers += [subprocess.Popen(words, stdout=log, stderr=log) for _ in range(2 - len(self.followers))]

    def signal_followers(self, how: signal.Signals) -> None:
        for follower in self.followers:
            follower.send_signal(how)
            if how == signal.SIGKILL:
                follower.wait()

    def listing(self) -> str:
        return subprocess.run([self.binary, "backup", "list", "--from", self.backup], capture_output=True, text=True).stdout


def interrupt(cluster: Fed, *words: Any) -> None:
    """Kills a command at ever later points, until it ends first."""
    patience_s = cluster.random.uniform(0.02, 0.04)
    while True:
        with suppress(subprocess.TimeoutExpired):
            subprocess.run([cluster.binary, *map(str, words)], capture_output=True, timeout=patience_s)
            return
        patience_s *= 1.7


class Retriers:
    """Each notes what it was told, and asks the restored ledger the same."""

    def __init__(self, users: Users) -> None:
        self.users, self.stream = users, users.application.streams[0]
        self.requests: list[tuple[str, bytes, dict, bytes]] = []  # The path, body, headers and answer.
        self.batches: list[tuple[bytes, int]] = []  # With their offsets.
        self.commits: list[float] = []  # When each offset, from 0 on, was known to be committed.

    def start(self) -> None:
        for name, work in {"keys": self.post(), "sequences": self.produce(), "commits": self.commit()}.items():
            self.users.start(f"sender of {name}", work)

    def post(self) -> Turns:
        draw = self.users.application.load(self.users.cluster.options.seed, "keys")
        while True:
            (stream, _, value), sent = draw(), time.monotonic()
            headers = {"Idempotency-Key": str(uuid.uuid4()), "Idempotency-Time": str(time.time_ns() // 10**6)}
            status, answer = request(random.choice(self.users.cluster.addresses), "POST", path := f"/v1/streams/{stream}/events", value, 5, headers)
            self.users.record.posts.append((sent, stream, value, json.loads(answer) if status == 200 else None))
            self.requests += [(path, value, headers, answer)] * (status == 200)
            time.sleep(0.05)
            yield status == 200

    def produce(self) -> Turns:
        listeners = self.users.cluster.all_listeners()
        producer = wire.new_producer(listeners)
        for sequence in count():
            batch = wire.batch_of(b"wire", self.first_stream_event(sequence), time.time_ns() // 10**6, producer, sequence)
            while len(self.batches) == sequence:
                with suppress(OSError):
                    error, offset = wire.send(random.choice(listeners), self.stream, 0, batch)
                    assert not error or error in wire.RETRIABLE, error
                    self.batches += [(batch, offset)] * (not error)
                time.sleep(0.01)
                yield len(self.batches) > sequence

    def first_stream_event(self, number: int) -> bytes:
        draws = iter(self.users.application.load(number, "wire"), None)
        return next(value for stream, _, value in draws if stream == self.stream)

    def commit(self) -> Turns:
        consumer = group_member(self.users)
        while True:
            before = len(self.commits)
            with suppress(KafkaException):
                consumer.commit(offsets=[TopicPartition(self.stream, 0, before)], asynchronous=False)
                self.commits.append(time.monotonic())
            time.sleep(0.1)
            yield len(self.commits) > before

    def judge(self, users: Users, positions: dict, whole_until: float) -> Iterator[str]:
        """The restored ledger must have all that was answered before `whole_until`."""
        kept = [it for it in self.requests if json.loads(it[3])["epoch"] <= positions["epoch"]]
        for path, value, headers, answer in kept[::10] + kept[-20:]:
            if (again := request(random.choice(users.cluster.addresses), "POST", path, value, PATIENCE_S, headers)) != (200, answer):
                yield f"the retry of {headers} got {again}, and not {answer!r}"
        end = positions["next_offsets"][self.stream]["0"]
        for batch, offset in [it for it in self.batches if it[1] < end][-3:]:
            answers: list[tuple[int, int]] = []

            def is_answered(batch: bytes = batch, answers: list = answers) -> bool:
                with suppress(OSError):
                    answers.append(wire.send(users.cluster.any("node")["kafka"], self.stream, 0, batch))
                return bool(answers) and answers[-1][0] not in wire.RETRIABLE

            if not wait_until(is_answered, PATIENCE_S) or answers[-1] != (0, offset):
                yield f"the retry of the batch at offset {offset} got {answers[-1:]}"
        (found,) = group_member(users).committed([TopicPartition(self.stream, 0)], PATIENCE_S)
        if not (least := sum(at < whole_until for at in self.commits) - 1) <= max(found.offset, -1) <= len(self.commits):
            yield f"the group's offset is {found.offset}, and should be from {least} to {len(self.commits)}"


def group_member(users: Users) -> Consumer:
    return Consumer({"bootstrap.servers": users.brokers(), "group.id": "kept", "enable.auto.commit": False, "log_level": 0, "reconnect.backoff.max.ms": 500})
