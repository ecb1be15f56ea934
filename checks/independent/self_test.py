"""Tests the check's own clients, steps and disks, with no ledger. doctor.py does the same for its judge."""

import json
import os
import random
import tempfile
import threading
import unittest
from contextlib import contextmanager
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import Mock, patch

from confluent_kafka import Producer

import cluster
import disk
import lanes
import model
import takeovers
from clients import Clients, Message, Record
from ports import free_ports

PORTS = free_ports()


@contextmanager
def running(brokers, *work):
    """Runs clients, each given as the name of its method and its arguments, against nodes that are all down."""
    ledger = SimpleNamespace(brokers=brokers, addresses=[f"127.0.0.1:{next(PORTS)}"], consumer_settings={}, window_s=lambda: 120)
    clients = Clients(ledger, 1, threading.Event())
    usual = clients._producer
    clients._producer = lambda codec, extra: usual(codec, extra | {"message.timeout.ms": 2000})
    threads = [cluster.start(clients.record, getattr(clients, name), *arguments) for name, *arguments in work]
    try:
        assert cluster.wait_until(lambda: len(clients.served) >= len(work), 120)
        yield clients
    finally:
        clients.stop.set()
        for thread in threads:
            thread.join()


@patch("cluster.PATIENCE_S", 0.5)
class IdleClients(unittest.TestCase):
    def test_a_producer_that_delivers_nothing_fails_the_run(self):
        with running(f"127.0.0.1:{next(PORTS)}", ("produce", "gzip", 20)) as clients:
            self.assertRaisesRegex(RuntimeError, "producer gzip", cluster.expect_every_client_served, clients)

    def test_only_the_producer_that_delivers_nothing_is_named(self):
        host = Producer({"test.mock.num.brokers": 1, "log_level": 0})
        (broker,) = host.list_topics(timeout=120).brokers.values()
        with running(f"{broker.host}:{broker.port}", ("produce", "lz4", 20), ("produce", "none", 0)) as clients:
            self.assertTrue(cluster.wait_until(lambda: clients.unserved(0) == ["the producer none"], 120))

    def test_a_reader_or_writer_that_is_never_answered_fails_the_run(self):
        for client in ("read", "post"):
            with running("", (client, 0)) as clients:
                self.assertRaises(RuntimeError, cluster.expect_every_client_served, clients)

    def test_results_are_due_also_where_kafka_has_acknowledged_nothing(self):
        with running("somewhere") as clients, patch("stalls.explain", return_value=""):
            self.assertRaisesRegex(RuntimeError, "no results", cluster.expect_results, clients, "at all")
            for topic, number in ((topic, number) for topic, count in model.TOPICS.items() for number in range(count)):
                result = Message(0, f"{topic}.results", number, 0, None, json.dumps({"offset": 0}), None)
                clients.live.last[result.topic, number] = result
            cluster.expect_results(clients, "at all")


@patch("takeovers.PATIENCE_S", 0)
class WakeAfterTheTrim(unittest.TestCase):
    def wake(self, lanes_in_use, *firsts):
        """Every lane ended at 10 when the replicas fell asleep, and now begins as given."""
        stage = Mock(**{"settings.return_value": {"order_log": {"lanes": lanes_in_use}}, "every.return_value": []})
        offsets = lambda _, which: {("log-0", lane): 10 if which == "last" else first for lane, first in enumerate(firsts)}
        with patch("takeovers.lane_offsets", offsets):
            takeovers.wake_after_the_trim(stage, None)

    def test_a_retired_lane_need_not_be_trimmed(self):
        self.wake(2, 11, 11, 10)

    def test_every_lane_in_use_must_be_trimmed(self):
        self.assertRaises(RuntimeError, self.wake, 3, 11, 11, 10)
        self.assertRaises(RuntimeError, self.wake, 2, 10, 11, 11)

    def test_a_lane_that_no_server_reports_is_not_taken_for_trimmed(self):
        self.assertRaises(RuntimeError, self.wake, 2, 11)


class OtherCount(unittest.TestCase):
    def test_every_way_finds_another_count_of_lanes(self):
        for present, most in ((1, 1), (1, 4), (4, 4), (lanes.MOST_LANES, lanes.MOST_LANES)):
            for way in ("add", "retire", "revive"):
                stage = SimpleNamespace(settings=Mock(return_value={"order_log": {"lanes": present}}), most_lanes=most, random=random.Random(1))
                self.assertIn(lanes.other_count(stage, way), set(range(1, lanes.MOST_LANES + 1)) - {present})


class Writers(unittest.TestCase):
    def name_writers(self, answers):
        """One send is in its source twice."""
        record = Record(sources=[Message(0, "refunds", 0, offset, None, b"", b"stamp") for offset in (1, 2)])
        with patch("batches.writer", side_effect=answers):
            cluster.name_writers(None, record)
        return record

    def test_a_broker_that_no_longer_leads_is_asked_again(self):
        record = self.name_writers([7, OSError("Kafka's error 6"), 7])
        self.assertEqual((list(record.writers.values()), record.incidents), ([7, 7], []))

    @patch("cluster.PATIENCE_S", 0)
    def test_a_copy_whose_writer_no_broker_names_fails_the_run(self):
        record = self.name_writers(OSError("Kafka's error 6"))
        self.assertEqual((record.writers, len(record.incidents)), ({}, 2))


class PowerCuts(unittest.TestCase):
    def test_a_cut_keeps_what_was_synced_and_drops_the_rest(self):
        if UNAVAILABLE:
            self.skipTest(UNAVAILABLE)
        with tempfile.TemporaryDirectory() as folder, disk.LazyDisk(f"{folder}/image", f"{folder}/disk", "16M") as victim:
            with open(path := Path(victim.path, "file"), "wb", buffering=0) as file:
                file.write(b"synced")
                os.fsync(file.fileno())
                file.write(b" and not")
            disk.power_cut([victim], [])
            self.assertEqual(path.read_bytes(), b"synced")


if __name__ == "__main__":
    UNAVAILABLE = disk.why_unavailable()
    unittest.main()
