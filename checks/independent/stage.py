"""A cluster that `ledgerline chaos --driven` runs, and breaks when it is told to. It takes no part in any judgement."""

import json
import subprocess
import time
import tomllib
from contextlib import contextmanager, suppress

from confluent_kafka import KafkaError, KafkaException
from confluent_kafka.admin import AdminClient

STOP_PATIENCE_S = 60


def wait_until(condition, patience_s):
    deadline = time.monotonic() + patience_s
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.1)
    return True


class Configured:
    """What clients take from a ledger's configuration."""

    consumer_settings = {}

    def settings(self):
        return tomllib.loads(self.config.read_text())

    def window_s(self):
        return self.settings().get("tuning", {}).get("idempotency_window_s", 120)


class Cluster(Configured):
    """The processes of a ledger on this machine, as `cluster.json` describes them."""

    def __init__(self, binary, folder, random):
        self.binary, self.folder, self.random = binary, folder, random
        self.config, self.admin = folder / "ledgerline.toml", None

    def command(self, *words):
        done = subprocess.run([self.binary, *map(str, words)], capture_output=True, text=True, timeout=400)
        if done.returncode:
            raise RuntimeError(f"{words[0]} {words[1]} failed: {done.stderr}")
        return done.stdout

    def learn(self, layout):
        self.brokers, self.s3, self.processes = layout["kafka"] or "", layout["s3"], layout["processes"]
        self.addresses = [node["http"] for node in self.every("node") + self.every("twin")]
        if self.brokers and self.admin is None:
            self.admin = AdminClient({"bootstrap.servers": self.brokers, "log_level": 0})

    def every(self, role):
        return [process for process in self.processes if process["role"] == role]

    def any(self, role):
        return self.random.choice(self.every(role))

    def any_shard(self):
        shard = self.any("node")["shard"]
        return [node for node in self.every("node") if node["shard"] == shard]

    def one_of_each_shard(self):
        nodes = self.random.sample(self.every("node"), len(self.every("node")))
        return list({node["shard"]: node for node in nodes}.values())

    def delete_topic(self, topic):
        """A busy machine can have the broker fenced that was asked."""

        def is_deleted():
            asked = self.admin.delete_topics([topic])
            return not (error := asked[topic].exception()) or error.args[0].code() == KafkaError.UNKNOWN_TOPIC_OR_PART

        if not wait_until(is_deleted, STOP_PATIENCE_S):
            raise RuntimeError(f"Kafka did not delete {topic}")

    def fully_replicated(self):
        with suppress(KafkaException):
            topics = self.admin.list_topics(timeout=2).topics.values()
            return all(len(p.isrs) == len(p.replicas) for topic in topics for p in topic.partitions.values())


class Stage(Cluster):
    """tools/trials/CHAOS.md lists the orders. Each raises a RuntimeError if some process has stopped by itself."""

    def start(self, *flags):
        command = [self.binary, "chaos", "--driven", "--dir", self.folder, *map(str, flags)]
        self.stage = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.backed_up = set()
        self.read_report()

    def read_report(self):
        if not (line := self.stage.stdout.readline()):
            raise RuntimeError("the stage has ended")
        self.learn(report := json.loads(line))
        if report["error"]:
            raise RuntimeError(report["error"])
        return report["done"]

    def order(self, *words, quietly=False):
        print(*words, file=self.stage.stdin, flush=True)
        done = self.read_report()
        if not quietly:
            print(time.strftime("    %T"), *words, done and f"({done})", flush=True)
        return done

    def do(self, act, processes, quietly=False):
        began = time.monotonic()
        self.order("do", act, *sorted({process["name"] for process in processes}), quietly=quietly)
        if act == "stop" and len(processes) == 1 and time.monotonic() - began > STOP_PATIENCE_S:
            raise RuntimeError(f"{processes[0]['name']} ignored SIGTERM for {STOP_PATIENCE_S} s")

    @contextmanager
    def running(self, processes):
        """Starts some processes while the others stay as they are, and kills them afterwards."""
        self.do("start", processes)
        try:
            yield
        finally:
            self.do("kill", processes)

    def expect_no_stop(self):
        self.order("look", quietly=True)

    def up(self):
        self.order("mend", quietly=True)

    def close(self):
        self.stage.communicate()
