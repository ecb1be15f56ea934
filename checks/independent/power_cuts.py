"""Loads a ledger on this machine while its disks really lose power, then checks what the clients saw against every promise.

A step is TARGET or TARGET@MOMENT. Any step of cluster.py that only signals processes will do too, and each of its kills
is then a power cut. The exit code is 0 if every promise held or the check was skipped, 1 if one broke, and 2 if the
set-up failed.
"""

import argparse
import gc
import random
import signal
import subprocess
import sys
import threading
import time
import traceback
from collections import Counter
from contextlib import suppress
from pathlib import Path

from confluent_kafka import KafkaException

import cluster as usual
import cuts
import disk
import hardships
import machines
import model
from clients import ACCOUNT_KEYS, CODECS, read_rows
from crowd import Coverage, Crowd
from cut_changes import CHANGES, Probe
from cuts import TARGETS
from keyed import Poster
from lanes import show_crossings
from load import Loader, documented_settings
from powered import PATIENCE_S, Powered, say
from workload import Workload, genesis

MOMENTS = cuts.MOMENTS | CHANGES | hardships.MOMENTS
USUAL_STEPS = (
    "everything", "everything@lanes", "logs@lanes", "everything@checkpoint", "everything@recovery", "ledger@crash",
    "everything@resize", "everything@image",
)  # fmt: skip
MASKED = ("node", "log", "broker", *usual.MASKED, *usual.LOG_MASKED, *usual.STRAGGLERS_MASKED)
MASKED += tuple(target + moment for target in ("node", "log") for moment in hardships.MOMENTS)


class Users(Loader):
    def __init__(self, cluster, seed):
        super().__init__(cluster, seed, threading.Event())
        self.probe, self.transactions = Probe(self, "probe"), []
        self.record.seen_live = self.live.messages = machines.Distinct()
        self.record.posted_live = self.live_posted.messages = machines.Distinct()

    def transact_as(self, name):
        """As `transact`, but several may run, and it outlasts brokers that are all down."""
        workload, producer, served = Workload(self.seed, name), None, self.enrol(f"the producer {name}")
        while not self.stop.wait(0.1) or producer is None:
            batch, commit, fate = [], workload.random.random() < 0.6, "unknown"
            try:
                if producer is None:
                    settings = {"transactional.id": name, "transaction.timeout.ms": 20_000}
                    producer = self._producer(workload.random.choice(CODECS), settings)
                    producer.init_transactions(30)
                producer.begin_transaction()
                for _ in range(workload.random.randint(1, 20)):
                    batch.append(self._send(producer, workload, lambda _: None))
                producer.flush(30)
                time.sleep(workload.random.choice((0, 0, 0, 0.1, 1)))
                (producer.commit_transaction if commit else producer.abort_transaction)(30)
                fate = "accepted" if commit else "refused"
            except (KafkaException, SystemError):
                with suppress(KafkaException, SystemError):
                    producer.purge()
                producer = None
            if fate == "accepted":
                served(batch[0].start)
            self.transactions.append((f"{name} ended at {time.strftime('%T')}", fate, [sent.stamp for sent in batch]))
            self.record.sent += [sent._replace(fate=fate, end=time.monotonic()) for sent in batch]

    def broken_transactions(self):
        kept = {m.stamp for m in self.record.sources}
        for which, fate, stamps in self.transactions:
            there = sum(stamp in kept for stamp in stamps)
            if there not in {"accepted": [len(stamps)], "refused": [0], "unknown": [0, len(stamps)]}[fate]:
                yield f"of the {len(stamps)} events of the transaction that {which} as {fate}, the sources hold {there}"


def draw_steps(options):
    draw = random.Random(f"steps {options.seed}")
    targets, moments = ["everything"], ["", "@checkpoint", "@image", "@trim", "@recovery", "@crash", "@export"]
    if not options.embedded:
        targets = targets * 4 + ["ledger", "ledger", "logs", "log-majority", "any", "any", "nodes", "shard", "node", "log"]
        targets += ["store", "nodes-and-store"] * (options.store == "s3") + ["kafka", "two-brokers", "broker"] * bool(options.brokers)
        moments += ["@lost-disk", "@log-apply"] + ["@lanes"] * 4 + ["@resize"] * 2
    return [draw.choice(targets) + draw.choice(options.moments or moments) for _ in range(options.draw)]


def break_things(cluster, clients, options):
    probe = clients.probe
    cluster.do("back-up", cluster.every("node"), quietly=True)
    cluster.traps.skip_fsyncs(cluster.all_of(*options.lying))
    answered = probe.expect_answers("at the start")
    for name in options.steps:
        print(time.strftime("%T"), name, flush=True)
        if clients.crowd:
            clients.crowd.rush()
        target, at, moment = name.partition("@")
        if target in TARGETS:
            MOMENTS[at + moment](cluster, clients, target)
        else:
            usual.STEPS[name](cluster, clients)
        if name in MASKED and options.replicas > 1 and not options.machines:
            usual.expect_results(clients, f"during {name}")
            probe.expect_answers(f"during {name}")
        time.sleep(cluster.random.uniform(0, 1))
        began = time.monotonic()
        cluster.up()
        probe.expect_remembered(answered, f"after {name}")
        usual.expect_results(clients, f"after {name}")
        answered = probe.expect_answers(f"after {name}")
        say(f"all was well {time.monotonic() - began:.1f} s later")
    usual.expect_every_client_served(clients)


def choose_clients(cluster, clients, options):
    work = [(Poster(clients, number).run,) for number in range(options.posters)] + [(clients.read, number) for number in range(2)]
    work += [(clients.export,)] * (not options.embedded)
    if cluster.brokers:
        work += [(clients.produce_through_faults, codec, codec, options.rate / 2) for codec in ("lz4", "none")]
        work += [(clients.transact_as, f"transactional-{number}") for number in range(options.transactional)]
        work += [(clients.post, 0), (clients.consume, clients.live), (clients.consume, clients.live_posted)]
    return work


def read_the_end(cluster, clients):
    record = clients.record
    record.seen_live, record.posted_live = list(record.seen_live), list(record.posted_live)
    if cluster.brokers:
        machines.settle(cluster, clients, PATIENCE_S)
        record.incidents += clients.broken_transactions()
    else:
        usual.read_posted(cluster, clients, PATIENCE_S)
        record.reads += filter(None, (read_rows(address, ACCOUNT_KEYS) for address in cluster.addresses))
        usual.take_last_snapshot(cluster, record)


def run(cluster, options):
    # Collecting among millions of kept tuples would stop the clients for seconds.
    gc.disable()
    cluster.consumer_settings = documented_settings("consumer")
    clients = Users(cluster, options.seed)
    record, coverage = clients.record, Coverage(clients)
    record.crowd, clients.crowd = options.crowd, options.crowd and Crowd(clients, False)
    work = choose_clients(cluster, clients, options) + ([(clients.crowd.run,), (coverage.run,)] if options.crowd else [])
    threads = [usual.start(record, *client) for client in work]
    try:
        break_things(cluster, clients, options)
    except Exception as error:
        record.incidents.append(str(error) if isinstance(error, RuntimeError) else traceback.format_exc())
        print(record.incidents[-1], flush=True)
        record.incidents += cluster.unasked_stops()
        # What is left of the ledger is still judged.
        with suppress(RuntimeError):
            cluster.up()
    clients.stop.set()
    deadline = time.monotonic() + 2 * PATIENCE_S
    for thread, (client, *_) in zip(threads, work):
        thread.join(deadline - time.monotonic())
        record.incidents += [f"the client {client.__qualname__} did not end"] * thread.is_alive()
    clients.close()
    try:
        read_the_end(cluster, clients)
    except RuntimeError as error:
        record.incidents.append(str(error))
    for log in sorted((cluster.folder / "logs").glob("[nl]*.log")):
        record.incidents += [f"{log.name}: {line}" for line in log.read_text(errors="replace").splitlines() if "panicked at" in line][:2]
    if options.crowd:
        coverage.show()
    show_crossings(record)
    print("transactions:", dict(Counter(fate for _, fate, _ in clients.transactions)))
    print("the cuts met:", *(f"{times} x {step}" for step, times in sorted(cluster.traps.met.items())), sep="\n    ")
    print(f"{len(options.steps)} steps cut {cluster.cuts.total()} disks:", dict(cluster.cuts))
    return record


def parse_options():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("folder", type=Path, help="a new folder; the record and the logs stay in it, and after a failure the disks")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--steps", nargs="+", default=USUAL_STEPS, help=f"targets: {', '.join(TARGETS)}; moments: {' '.join(MOMENTS)}")
    parser.add_argument("--draw", type=int, default=0, help="so many steps that the seed draws, in place of --steps")
    parser.add_argument("--moments", nargs="+", choices=MOMENTS, help="those to draw from")
    parser.add_argument("--lying", nargs="+", default=[], choices=("log", "node", "s3"), help="their fsyncs do nothing, so the check must fail")
    parser.add_argument("--embedded", action="store_true", help="one process, in place of a cluster")
    parser.add_argument("--store", choices=("s3", "folder"), default="folder", help="S3 takes much CPU to start")
    parser.add_argument("--quick-fencing", action="store_true", help="leaves Kafka's timeouts as they are, which may need idle cores")
    parser.add_argument("--tune", action="append", default=[], metavar="NAME=VALUE", help="one more line of tuning")
    for name, default, meaning in (
        ("shards", 2, ""), ("replicas", 2, ""), ("lanes", 4, ""), ("logs", 3, "log servers"), ("copies", 3, "of each lane"),
        ("brokers", 0, ""), ("controllers", 1, ""), ("machines", 0, "so many disks, which the processes share"),
        ("rate", 300, "events a second through Kafka"), ("transactional", 2, "producers"), ("posters", 4, "clients with keys"),
        ("crowd", 0, "so many more wallets, among which bursts are posted"), ("cores", 2, "of each node"),
        ("memory-mib", 768, "of each node"), ("checkpoint-ms", 1500, "between checkpoints"), ("fsync-ms", 6, "the most that is added to an fsync"),
    ):  # fmt: skip
        parser.add_argument(f"--{name}", type=int, default=default, help=f"{meaning} (default: {default})")
    options = parser.parse_args()
    options.steps = draw_steps(options) if options.draw else options.steps
    if unknown := set(options.steps) - {target + moment for target in TARGETS for moment in MOMENTS} - usual.STEPS.keys():
        parser.error(f"there is no step {', '.join(unknown)}")
    return options


def main():
    options = parse_options()
    if reason := disk.why_unavailable(options.binary, options.folder):
        print(f"skipped: real power cuts, as {reason}")
        return 0
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    folder, is_broken = options.folder.resolve(), False
    model.write_tables(genesis(options.crowd), folder / "tables")
    cluster = Powered(options.binary.resolve(), folder / "cluster", options)
    try:
        try:
            cluster.start()
        except (RuntimeError, subprocess.CalledProcessError) as error:
            print(f"the set-up failed: {error}")
            return 2
        record = run(cluster, options)
        cluster.end(cluster.processes)
        is_broken = usual.report(record, folder, options.seed)
    finally:
        cluster.close(keep_disks_in=is_broken and folder / "disks")
    return int(is_broken)


if __name__ == "__main__":
    sys.exit(main())
