"""Loads a new ledger that somebody else runs and breaks, then checks what the clients saw against every promise."""

import argparse
import json
import multiprocessing
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from time import monotonic as now

from confluent_kafka.admin import AdminClient

import load
import model
import stalls
from clients import ACCOUNT_KEYS, RESULTS_TOPICS, Clients, Tail, read_rows, request
from cluster import PATIENCE_S, name_writers, read_posted, report, take_last_snapshot
from keyed import Poster
from log_faults import not_counting
from operations import unsafe_topics
from posted_checks import point, unpack
from stage import Configured, wait_until
from workload import genesis

READERS = 8
PARTITIONS = [(topic, number) for topic, count in model.TOPICS.items() for number in range(count)]


class Ledger(Configured):
    """What the clients need to know, from the ledger's configuration."""

    def __init__(self, binary, config, folder):
        self.binary, self.config, self.folder = binary, config, folder / "ledger"
        if "kafka" not in (settings := self.settings()):
            sys.exit(f"{config} has no [kafka], which this check needs; `cluster.py --brokers 0` does without")
        if settings["kafka"].get("topic_prefix"):
            sys.exit(f"{config} has a topic_prefix, which this check does not support; start a ledger without")
        self.consumer_settings = load.documented_settings("consumer")
        self.brokers = ",".join(settings["kafka"]["brokers"])
        self.addresses = [node["http"] for node in settings["nodes"]]
        self.sources_are_synced = not settings["kafka"].get("allow_event_loss_on_power_cut", False)

    def connect(self):
        return AdminClient({"bootstrap.servers": self.brokers, "log_level": 0})

    def unready(self):
        """Reads the configuration again, since a log server may have got a successor."""
        log_servers = [server["http"] for server in self.settings()["log_servers"]]
        failing = [at for at in self.addresses + log_servers if request(at, "GET", "/readyz", timeout_s=5)[0] != 200]
        return sorted({*failing, *not_counting(log_servers)})


class Distinct(list):
    """A consumer starts again from the beginning when a cut takes its offset. Only what differs is news."""

    def __init__(self):
        self.hashes = set()

    def append(self, message):
        if (content := hash(message[1:])) not in self.hashes:
            self.hashes.add(content)
            super().append(message)


def expect_new(ledger, patience_s):
    if not wait_until(lambda: not ledger.unready(), patience_s):
        sys.exit(f"the servers at {ledger.unready()} are not ready; start them first")
    read, rows = read_rows(ledger.addresses[0], ACCOUNT_KEYS), genesis()
    if not read or any(row != rows[key] for key, row in read.rows.items()):
        sys.exit("this needs a ledger that has run no event, and was created from the folder that `tables` writes")


def watch(clients, limit_s):
    """Every partition is fed all the time, so each must keep getting results of newer epochs."""
    places = [(f"{topic}.results", number) for topic, number in PARTITIONS]
    epochs, since = dict.fromkeys(places, -1), dict.fromkeys(places, now())
    next_line, longest_s, stalled = now() + 10, 0, False
    while not clients.stop.wait(0.2):
        for place in places:
            if (m := clients.live.last.get(place)) and (epoch := json.loads(m.value)["epoch"]) > epochs[place]:
                epochs[place], since[place] = epoch, m.time
        slowest = min(places, key=since.get)
        longest_s = max(longest_s, silent_s := now() - since[slowest])
        if silent_s > limit_s and not stalled:
            cause = stalls.explain(clients.live, slowest, -1, silent_s)
            clients.record.incidents.append(f"no results for {limit_s} s, until {time.strftime('%T')}: {cause}")
        stalled = silent_s > limit_s
        if now() > next_line:
            seen = len(clients.live.messages)
            print(time.strftime("%T"), f"{seen} results; a partition had none for {longest_s:.1f} s", flush=True)
            next_line, longest_s = now() + 10, 0


def probe(clients, limit_s):
    """A hedged request must get its results. After each outage, those from just before it are sent again."""
    next_line, longest_s = now() + 10, 0
    while not clients.stop.wait(0.05):
        start, before = now(), clients.probe.answered[-8:]
        if not clients.probe.post_one(limit_s):
            clients.record.incidents.append(f"a posted request got no results, until {time.strftime('%T')}")
        longest_s = max(longest_s, waited_s := now() - start)
        if waited_s > 2:
            clients.probe.expect_remembered(before, f"at {time.strftime('%T')}")
        if now() > next_line:
            print(time.strftime("%T"), f"a posted request waited for {longest_s:.2f} s", flush=True)
            next_line, longest_s = now() + 10, 0


def record_load(ledger, options):
    until = now() + options.seconds
    clients = Clients(ledger, options.seed, threading.Event())
    clients.record.seen_live = clients.live.messages = Distinct()
    clients.record.posted_live = clients.live_posted.messages = Distinct()
    clients.probe = Poster(clients, "probe")
    work = [(clients.consume, clients.live), (clients.consume, clients.live_posted)]
    work += [(watch, clients, options.stall_seconds), (probe, clients, options.stall_seconds)]
    work += [(clients.read, number) for number in range(READERS)]
    with ProcessPoolExecutor(options.processes + 1, multiprocessing.get_context("spawn")) as pool:
        parts = [pool.submit(load.send, ledger, options, number, until) for number in range(options.processes)]
        parts.append(pool.submit(load.take_snapshots, ledger, options, until))
        print(time.strftime("%T"), f"Faults may begin. The load ends in {options.seconds} s.", flush=True)
        record = load.run(clients, work, until)
        record.seen_live, record.posted_live = list(record.seen_live), list(record.posted_live)
        for part in parts:
            for name in ("sent", "copies", "answers", "snapshots", "failed_exports", "incidents"):
                getattr(record, name).extend(getattr(part.result(), name))
    return clients


def read_topics(ledger, record, patience_s):
    """Reads until the last result of each partition names its last record. Returns the partitions where it does not."""
    sources = Tail(ledger.brokers, list(model.TOPICS), record.sources)
    results = Tail(ledger.brokers, RESULTS_TOPICS, record.results)

    def unsettled():
        return [place for place in PARTITIONS if not settled(place, (f"{place[0]}.results", place[1]))]

    def settled(place, its):
        whole = sources.at_end.get(place) and results.at_end.get(its) and place in sources.last and its in results.last
        return whole and json.loads(results.last[its].value)["offset"] == sources.last[place].offset

    deadline, count = now() + patience_s, 0
    while now() < deadline and unsettled():
        sources.poll()
        results.poll()
        if len(record.sources) + len(record.results) > count:
            deadline, count = now() + patience_s, len(record.sources) + len(record.results)
    return unsettled()


def settle(ledger, clients, patience_s):
    """Once all is mended, every node must serve, and every partition must take one more event."""
    record = clients.record
    if not wait_until(lambda: not ledger.unready(), patience_s):
        record.incidents.append(f"{patience_s} s after the load, the servers at {ledger.unready()} are not ready")
    read_posted(ledger, clients, patience_s)
    clients.send_to_every_partition(patience_s)
    if places := read_topics(ledger, record, patience_s):
        record.incidents.append(f"after {patience_s} s without news, the last records of {places} have no result")
    name_writers(ledger.connect(), record)
    for address in ledger.addresses:
        if read := read_rows(address, ACCOUNT_KEYS):
            record.reads.append(read)
        else:
            record.incidents.append(f"{address} does not answer a read in the end")
    take_last_snapshot(ledger, record)


def check(options):
    folder = options.folder.resolve()
    folder.mkdir(parents=True)
    ledger = Ledger(options.binary.resolve(), options.config.resolve(), folder)
    expect_new(ledger, options.patience)
    unsafe = list(unsafe_topics(ledger.connect(), ledger.sources_are_synced))
    clients = record_load(ledger, options)
    record = clients.record
    record.incidents += unsafe
    record.sources_may_lose = options.power_cuts and not ledger.sources_are_synced
    print(time.strftime("%T"), "The load has ended. Everything must be running again.", flush=True)
    settle(ledger, clients, options.patience)
    print(time.strftime("%T"), "The ledger is no longer needed.", flush=True)
    kept = {m.stamp for m in record.sources}
    lost = sum(sent.fate == "accepted" and sent.stamp not in kept for sent in record.sent if sent.stamp)
    orphans = len(record.results) - len(record.sources)
    print(f"Kafka lost {lost} sends that it had acknowledged; there are {orphans} more results than source records")
    print(f"producers wrote {len(record.sources) - len(kept)} of their own sends again")
    published = Counter(point(unpack(m.value)[1]) for m in record.posted)
    once = sum(published[point(answer.result)] == 1 for answer in record.answers)
    print(f"answered posted events: {len(record.answers)}; in the .posted topics once: {once}")
    return report(record, folder, options.seed)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    tables = commands.add_parser("tables", help="writes the tables from which the ledger must be created")
    tables.add_argument("folder", type=Path, help="a new folder")
    tables.set_defaults(act=lambda options: model.write_tables(genesis(), options.folder))
    run = commands.add_parser("run", help="loads, records and judges")
    run.add_argument("binary", type=Path)
    run.add_argument("config", type=Path, help="the ledger's configuration")
    run.add_argument("folder", type=Path, help="a new folder; the record stays in it")
    run.add_argument("--seed", type=int, default=1)
    run.add_argument("--seconds", type=int, default=180)
    run.add_argument("--rate", type=int, default=10_000, help="events a second through Kafka; HTTP adds to them")
    run.add_argument("--processes", type=int, default=3, help="how many send events")
    run.add_argument("--power-cuts", action="store_true", help="all brokers of a partition may lose power together")
    run.add_argument("--stall-seconds", type=int, default=PATIENCE_S, help="the longest time without a result")
    run.add_argument("--patience", type=int, default=PATIENCE_S, help="seconds to settle in, after the load")
    run.set_defaults(act=check)
    options = parser.parse_args()
    act = vars(options).pop("act")
    return act(options)


if __name__ == "__main__":
    sys.exit(main())
