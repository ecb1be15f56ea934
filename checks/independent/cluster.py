"""Loads a local cluster while it breaks, then checks what the clients saw against every promise."""

import argparse
import json
import pickle
import random
import sys
import threading
import time
import traceback
from collections import Counter
from contextlib import suppress
from pathlib import Path

import batches
import checks
import model
import stalls
from caches import CACHES
from clients import CODECS, POSTED_TOPICS, RESULTS_TOPICS, Clients, Snapshot, Tail, export
from crowd import MEMORY, Coverage, Crowd, deal_cores
from faults import MASKED, STAGED, STAGED_MASKED, UNMASKED
from floods import FLOODS
from keyed import Poster
from lanes import LANES, LOCAL_LANES, show_crossings
from local import LOCAL, Local
from log_faults import LOG_FAULTS, LOG_MASKED, await_rejoin
from mishaps import MISHAPS
from operations import OPERATIONS, unsafe_topics
from posted_checks import point, unpack
from posted_faults import POSTED_FAULTS
from runbooks import RUNBOOKS
from stage import Stage, wait_until
from stragglers import LOST_DISKS, STRAGGLERS, STRAGGLERS_MASKED
from takeovers import TAKEOVERS
from upkeep import UPKEEP
from workload import genesis

PATIENCE_S = 120
FAULTS = MASKED | UNMASKED | OPERATIONS
LATER_FAULTS = LOG_FAULTS | POSTED_FAULTS
# These run only when they are named, so a seed draws what it always drew.
ON_REQUEST = TAKEOVERS | UPKEEP | MISHAPS | MEMORY | RUNBOOKS | STRAGGLERS | CACHES | FLOODS | LANES
LOCAL_STEPS = LOCAL | LOST_DISKS | LOCAL_LANES
NEED_KAFKA = ("broker", "partitions", "result", "huge-record", "copy-ledger", "kafka", "topics")
STEPS = FAULTS | LATER_FAULTS | STAGED | ON_REQUEST
# Posted events must be answered during these too.
KAFKA_OUTAGES = ("pause-brokers",)
POSTERS = 3


def start(record, client, *arguments):
    def run():
        try:
            client(*arguments)
        except Exception:
            record.incidents.append(traceback.format_exc())

    thread = threading.Thread(target=run, daemon=True)
    thread.start()
    return thread


def expect_results(clients, when):
    """Events that Kafka acknowledges from now on must get their results, in every partition."""
    places = [(topic, number) for topic, count in model.TOPICS.items() for number in range(count)]
    before = dict.fromkeys(places if clients.record.has_kafka else (), -1) | clients.acknowledged

    def stalled(tail):
        results = {(topic, number): tail.last.get((f"{topic}.results", number)) for topic, number in before}
        return [place for place, m in results.items() if not m or json.loads(m.value)["offset"] <= before[place]]

    if not wait_until(lambda: not stalled(clients.live), PATIENCE_S):
        places = stalled(clients.live)
        causes = [stalls.explain(clients.live, (f"{t}.results", n), before[t, n], PATIENCE_S) for t, n in places[:3]]
        raise RuntimeError("\n    ".join([f"no results for {PATIENCE_S} s {when}, in {places}", *causes]))


def expect_every_client_served(clients):
    """A client that gets nowhere leaves nothing in the record for the judge to object to."""
    since = time.monotonic()
    if not wait_until(lambda: not clients.unserved(since), PATIENCE_S):
        raise RuntimeError(f"for {PATIENCE_S} s after the last step, nothing succeeded for {', '.join(clients.unserved(since))}")


def break_things(cluster, clients, steps, names):
    time.sleep(5)
    deal_cores(cluster)
    cluster.do("kill", cluster.every("node"))
    if steps is STEPS:
        cluster.do("back-up", cluster.every("node"))
    cluster.up()
    answered = clients.probe.expect_answers("at the start")
    for name in names:
        # A second copy must exist before one is destroyed.
        if "broker" in name and not wait_until(cluster.fully_replicated, PATIENCE_S):
            raise RuntimeError("Kafka did not restore its replicas")
        print(time.strftime("%T"), name, flush=True)
        if clients.crowd:
            clients.crowd.rush()
        steps[name](cluster, clients)
        time.sleep(cluster.random.uniform(0, 3))
        if name in MASKED | LOG_MASKED | STAGED_MASKED | TAKEOVERS | STRAGGLERS_MASKED:
            expect_results(clients, f"during {name}")
        if name in (*MASKED, *LOG_MASKED, *STAGED_MASKED, *TAKEOVERS, *STRAGGLERS_MASKED, *KAFKA_OUTAGES):
            clients.probe.expect_answers(f"during {name}")
        cluster.expect_no_stop()
        deal_cores(cluster)
        cluster.up()
        clients.probe.expect_remembered(answered, f"after {name}")
        expect_results(clients, f"after {name}")
        answered = clients.probe.expect_answers(f"after {name}")
        await_rejoin(cluster)
    expect_every_client_served(clients)


def name_writers(admin, record):
    copies = Counter(m.stamp for m in record.sources if m.stamp)
    deadline = time.monotonic() + PATIENCE_S
    for m in (m for m in record.sources if copies[m.stamp] > 1):
        while (place := (m.topic, m.partition, m.offset)) not in record.writers:
            try:
                record.writers[place] = batches.writer(admin, m)
            except Exception as error:
                # The partition's leader may be changing.
                if time.monotonic() > deadline:
                    record.incidents.append(f"no broker said who wrote {m.topic}-{m.partition} at {m.offset}: {error!r}")
                    break
                time.sleep(0.2)


def read_posted(cluster, clients, patience_s):
    """Ends the posting, and reads `.posted` until it has every answer and has come to rest.

    The last requests go to every lane, behind any whose outcome is unknown.
    """
    record = clients.record
    try:
        for _ in range(4):
            clients.probe.expect_answers("in the end")
    except RuntimeError as error:
        record.incidents.append(str(error))
    clients.probe.finish()
    if not cluster.brokers:
        return
    tail = Tail(cluster.brokers, POSTED_TOPICS, record.posted, record.forged)
    due = {point(answer.result) for answer in record.answers}
    count, last_news = 0, time.monotonic()
    while time.monotonic() - last_news < (patience_s if due or not all(tail.at_end.values()) else 3):
        tail.poll()
        if news := record.posted[count:]:
            due -= {point(unpack(m.value)[1]) for m in news}
            count, last_news = len(record.posted), time.monotonic()
    tail.consumer.close()


def read_sources_and_results(cluster, record):
    tails = [
        Tail(cluster.brokers, list(model.TOPICS), record.sources),
        Tail(cluster.brokers, RESULTS_TOPICS, record.results, record.forged),
    ]
    deadline = time.monotonic() + PATIENCE_S
    while time.monotonic() < deadline:
        for tail in tails:
            tail.poll()
        if all(t.at_end and all(t.at_end.values()) for t in tails) and len(record.sources) == len(record.results):
            break
    # An open consumer can still crash this process; see `LiveTail`.
    for tail in tails:
        tail.consumer.close()
    name_writers(cluster.admin, record)


def take_last_snapshot(cluster, record):
    snapshot = export(cluster.binary, cluster.config, cluster.folder.parent / "last-snapshot")
    if isinstance(snapshot, Snapshot):
        record.snapshots.append(snapshot)
    else:
        record.incidents.append(f"the last export failed: {snapshot}")


def choose_faults(cluster, options):
    """Each later group of steps is drawn apart and comes after the others, so old seeds draw as before."""
    names = [] if options.only_later_faults else cluster.random.sample(list(FAULTS), len(FAULTS))
    names += random.Random(options.seed).sample(list(LATER_FAULTS), len(LATER_FAULTS))
    names += [] if options.only_later_faults else random.Random(options.seed).sample(list(STAGED), len(STAGED))
    names = cluster.random.sample(list(LOCAL), len(LOCAL)) if options.local else names
    return [name for name in names if cluster.brokers or not any(word in name for word in NEED_KAFKA)]


def run(cluster, options):
    stop = threading.Event()
    clients = Clients(cluster, options.seed, stop)
    record, clients.probe = clients.record, Poster(clients, "probe")
    work = [(Poster(clients, number).run,) for number in range(POSTERS if cluster.brokers else 3 * POSTERS)]
    work += [(clients.read, number) for number in range(4)] + [(clients.export,)]
    record.crowd, clients.crowd, coverage = options.crowd, options.crowd and Crowd(clients, options.tangled), Coverage(clients)
    work += [(client.run,) for client in (coverage, clients.crowd) if client]
    if cluster.brokers:
        work += [(clients.produce, codec, options.rate // len(CODECS)) for codec in CODECS]
        work += [(clients.post, number) for number in range(4)] + [(clients.transact,)]
        work += [(clients.consume, clients.live), (clients.consume, clients.live_posted)]
        record.incidents += unsafe_topics(cluster.admin, not options.unsynced_sources)
    threads = [start(record, *client) for client in work]
    names = options.faults or choose_faults(cluster, options)
    try:
        break_things(cluster, clients, LOCAL_STEPS if options.local else STEPS, names)
    except RuntimeError as error:
        print(error, flush=True)
        record.incidents.append(str(error))
        # What is left of the ledger is still judged.
        with suppress(RuntimeError):
            cluster.up()
    stop.set()
    for thread in threads:
        thread.join()
    coverage.show()
    read_posted(cluster, clients, PATIENCE_S)
    if cluster.brokers:
        read_sources_and_results(cluster, record)
    take_last_snapshot(cluster, record)
    show_crossings(record)
    clients.close()
    return record


def report(record, folder, seed):
    """Keeps the record, judges it, and returns whether a promise was broken."""
    with open(folder / "record.pickle", "wb") as file:
        pickle.dump(record, file)
    print({name: len(items) for name, items in vars(record).items() if not isinstance(items, int)})
    print(dict(Counter(sent.fate for sent in record.sent)))
    print("copies of keyed requests:", dict(Counter(copy.outcome for copy in record.copies)))
    print(dict(Counter(json.loads(m.value).get("reason", "applied") for m in record.results)), flush=True)
    for complaint in record.failed_exports:
        print("an export failed:", complaint[:300])
    broken = checks.judge(record)
    for promise, violations in broken.items():
        print(f"BROKEN {promise}:", *violations, sep="\n  ")
    print(f"seed {seed}", "FAILED" if broken else "passed")
    return bool(broken)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("folder", type=Path, help="a new folder; the record and the logs stay in it")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--rate", type=int, default=2500, help="events a second through Kafka")
    parser.add_argument("--shards", type=int, default=2)
    parser.add_argument("--replicas", type=int, default=2, choices=(1, 2, 3), help="1 can mask no fault of a node")
    parser.add_argument("--brokers", type=int, default=3, choices=(0, 3), help="with 0, all events are posted with keys")
    parser.add_argument("--unsynced-sources", action="store_true")
    parser.add_argument("--checkpoint-ms", type=int, default=2000, help="the time between checkpoints")
    parser.add_argument("--crowd", type=int, default=0, help="so many more wallets, among which bursts are posted")
    parser.add_argument("--tangled", action="store_true", help="keeps each of the crowd's bursts among few wallets")
    parser.add_argument("--cores", type=int, nargs="+", default=[2], help="of a shard's replicas in turn; from 4 on, threads share a large epoch")
    parser.add_argument("--memory-mib", type=int, default=1024, help="of each node")
    parser.add_argument("--tune", action="append", default=[], metavar="NAME=VALUE", help="one more line of tuning")
    parser.add_argument("--local", action="store_true", help=f"runs on `local up`, with the steps {', '.join(LOCAL_STEPS)}")
    parser.add_argument("--port-base", type=int, default=27000, help="for --local; the stage finds free ports")
    parser.add_argument("--faults", nargs="+", choices=STEPS | LOCAL_STEPS, help="default: the usual ones, once each")
    parser.add_argument("--only-later-faults", action="store_true", help="only those of log servers and posted events")
    options = parser.parse_args()
    if misfits := set(options.faults or ()) - set(LOCAL_STEPS if options.local else STEPS):
        parser.error(f"{', '.join(misfits)} can run only {'without' if options.local else 'with'} --local")
    folder = options.folder.resolve()
    model.write_tables(genesis(options.crowd), folder / "tables")
    cluster = (Local if options.local else Stage)(options.binary.resolve(), folder / "cluster", random.Random(options.seed))
    layout = ("--shards", options.shards, "--replicas", options.replicas, "--brokers", options.brokers)
    layout += ("--no-topics",) if options.local and not options.brokers else ()
    layout += ("--port-base", options.port_base) if options.local else ("--seed", options.seed, "--patience", PATIENCE_S)
    cluster.memory_mib, cluster.cores = options.memory_mib, options.cores
    tuning = ("--tune", f"memory_mib={options.memory_mib}", "--tune", f"cores={options.cores[0]}")
    tuning += ("--tune", f"checkpoint_interval_ms={options.checkpoint_ms}")
    tuning += tuple(word for line in options.tune for word in ("--tune", line))
    cluster.start("--from", folder / "tables", *layout, *tuning, *["--unsynced-sources"] * options.unsynced_sources)
    try:
        record = run(cluster, options)
    finally:
        cluster.close()
    return report(record, folder, options.seed)


if __name__ == "__main__":
    sys.exit(main())
