"""Checks a quiet cluster against web pages, oddly encoded batches, a backfill, deleted input, and a crowd of readers while it is stalled."""

import argparse
import http.client
import json
import random
import re
import subprocess
import sys
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from time import monotonic as now
from time import sleep, time

from confluent_kafka import TopicPartition

import model
import odd_batches
from clients import ACCOUNT_KEYS, EIGHT_DAYS_MS, Tail, export, read_rows, request
from cluster import PATIENCE_S
from embedded import Server, expect, failures
from local import Local
from runbooks import alerts
from stage import wait_until
from workload import Workload, genesis

MEMORY_MIB, READERS, STALL_S = 768, 400, 90
READ_WAIT_S = 20  # The documents say "about 15 s".
RETENTION_WAIT_S = 40  # A broker first applies retention 30 s after its start, and under `local up` every 2 s from then on.
OWN_HOSTS = ("localhost", "LocalHost:1", "a.localhost", "127.0.0.1", "192.0.2.1:80", "[::1]:7070", "no-dot")
WEB_HOSTS = ("a.example", "A.Example:7070", "localhost.a.example", "127.0.0.1.a.example", "a.xlocalhost", "a.example.")


def status_with(headers, address, method, path, body=None):
    connection = http.client.HTTPConnection(address, timeout=40)
    try:
        connection.request(method, path, body, headers)
        return connection.getresponse().status
    finally:
        connection.close()


def web_pages(address):
    """The event would be applied, so the tables show it if a refusal had an effect."""
    event = '{"id":"from-a-page","time":0,"from":0,"to":4294967296,"amount":1,"currency":"USD"}'
    reads = [("GET", "/v1/tables/wallets/rows/0"), ("GET", "/v1/status"), ("GET", "/v1/overview"), ("GET", "/metrics")]
    reads.append(("POST", "/v1/reads", '{"rows":[{"table":"wallets","key":0}]}'))
    writes = [("POST", f"/v1/streams/transfers/{route}", event) for route in ("events", "batch")]
    writes += [("POST", "/v1/checkpoints"), ("POST", "/v1/bases")]
    cases = [(200, {"Host": host}, call) for host in OWN_HOSTS for call in reads]
    cases += [(403, {"Host": host}, call) for host in WEB_HOSTS for call in reads + writes]
    cases += [(403, {"Origin": origin}, call) for origin in ("http://a.example", "null") for call in writes]
    for status, headers, call in cases:
        found = status_with(headers, address, *call)
        expect(found == status, f"{call[:2]} with {headers} got {found}, not {status}")


def oddly_encoded(cluster, ledger, workload):
    results = Tail(cluster.brokers, ["transfers.results"], [])
    cases = [(encoding, None) for encoding in odd_batches.ENCODINGS] + [("lz4 in stored blocks", 7)]
    for partition, (encoding, fault) in enumerate(cases):
        values = [json.dumps(workload.event("transfers")).encode() for _ in range(20)] + [None, b""]
        batch = odd_batches.batch(encoding, values, fault)
        if fault is not None:
            # From the fault on, each offset must be malformed, as a record with no value is.
            values[fault:] = [None] * (len(values) - fault)
        if error := odd_batches.produce(cluster.admin, "transfers", partition, batch):
            expect(False, f"Kafka refused {encoding} with the error {error}, so the ledger was not tried")
            continue
        wait_until(lambda: results.poll() or len(results.messages) >= len(values), PATIENCE_S)
        found = [(m.partition, m.offset, model.outcome(json.loads(m.value))) for m in results.messages]
        due = [(partition, offset, ledger.run("transfers", value)) for offset, value in enumerate(values)]
        if found != due:
            return expect(False, f"{encoding} gave {found}, not {due}")
        results.messages.clear()


def backfill(cluster, ledger, workload):
    """Events that are older than Kafka's default retention wait through several of its checks, while no node runs."""
    cluster.do("kill", cluster.every("node"))
    values = [json.dumps(workload.event("payments")).encode() for _ in range(200)]
    error = odd_batches.produce(cluster.admin, "payments", 0, odd_batches.batch("no compression", values, None, EIGHT_DAYS_MS))
    expect(not error, f"Kafka refused old timestamps with the error {error}")
    sleep(RETENTION_WAIT_S)
    cluster.up()
    results = Tail(cluster.brokers, ["payments.results"], [])
    wait_until(lambda: results.poll() or len(results.messages) >= len(values), PATIENCE_S)
    found, due = [model.outcome(json.loads(m.value)) for m in results.messages], [ledger.run("payments", v) for v in values]
    expect(found == due, f"{len(values)} events with old timestamps got {len(found)} results: {found[:3]}")
    sources = Tail(cluster.brokers, ["payments"], [])
    sources.discover()
    first = sources.consumer.poll(30)
    while first and first.error():
        first = sources.consumer.poll(30)
    expect(first and first.timestamp()[1] <= time() * 1000 - EIGHT_DAYS_MS, "the source did not keep an old event's timestamp")


def deleted_input(cluster, ledger, workload):
    """Unread records are deleted. Their partition waits, also after a restart, until `skip-input` names exactly those."""
    cluster.do("kill", cluster.every("node"))
    values = [json.dumps(workload.event("refunds")).encode() for _ in range(9)]
    for partition, some in enumerate((values[:8], values[8:])):
        odd_batches.produce(cluster.admin, "refunds", partition, odd_batches.batch("no compression", some, None))
    for deletion in cluster.admin.delete_records([TopicPartition("refunds", 0, 3)]).values():
        deletion.result()
    results = Tail(cluster.brokers, ["refunds.results"], [])
    for _ in range(2):
        cluster.do("kill", cluster.every("node"))
        cluster.up()
        held = wait_until(lambda: ("source_deleted", "refunds-0") in alerts(cluster), PATIENCE_S)
        expect(held, f"with deleted input, the alerts are {alerts(cluster)}")
    wait_until(lambda: results.poll() or results.messages and all(results.at_end.values()), PATIENCE_S)
    expect([m.partition for m in results.messages] == [1], f"beside a held partition, the results are {results.messages}")
    skip = [cluster.binary, "skip-input", "--config", cluster.config, "--partition", "refunds-0", "--offsets"]
    expect(subprocess.run([*skip, "0..5"], capture_output=True).returncode, "skip-input gave up records that can be read")
    cluster.command(*skip[1:], "0..3")
    wait_until(lambda: results.poll() or len(results.messages) >= 6, PATIENCE_S)
    found = [model.outcome(json.loads(m.value)) for m in results.messages]
    due = [ledger.run("refunds", value) for value in values[8:] + values[3:8]]
    expect(found == due, f"after skip-input, the results are {found}, not {due}")


def peak_mib(node):
    return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{node['pid']}/status").read_text())[1]) // 1024


def stalled_reads(cluster, ledger):
    """With a whole shard paused, every read must be refused in time, and none may be kept without bound."""
    paused = cluster.any_shard()
    node = next(node for node in cluster.every("node") if node not in paused)
    body = json.dumps({"rows": [{"table": "entries", "key": f"{number:064}"} for number in range(1000)]})
    cluster.do("pause", paused)
    before_mib, until = peak_mib(node), now() + STALL_S

    def read(_number):
        seen = []
        while (start := now()) < until:
            seen.append((request(node["http"], "POST", "/v1/reads", body)[0], now() - start))
            sleep(0.5)
        return seen

    with ThreadPoolExecutor(READERS) as pool:
        seen = [one for some in pool.map(read, range(READERS)) for one in some]
    statuses, longest_s = Counter(status for status, _ in seen), max(wait_s for _, wait_s in seen)
    print(f"stalled reads: {dict(statuses)} within {longest_s:.1f} s; from {before_mib} to {peak_mib(node)} MiB")
    expect(statuses.keys() <= {429, 503}, f"reads of a stalled ledger got {statuses}")
    expect(longest_s <= READ_WAIT_S, f"a read waited {longest_s:.1f} s")
    expect(peak_mib(node) <= MEMORY_MIB, f"{node['name']} grew to {peak_mib(node)} MiB")
    cluster.up()
    for address in cluster.addresses:
        after = wait_until(lambda: read_rows(address, ACCOUNT_KEYS), PATIENCE_S) and read_rows(address, ACCOUNT_KEYS)
        expect(after and after.rows == {key: ledger.rows[key] for key in ACCOUNT_KEYS}, f"{address} then read {after}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("folder", type=Path, help="a new folder")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--port-base", type=int, default=27000)
    options = parser.parse_args()
    binary, folder, ledger = options.binary.resolve(), options.folder.resolve(), model.Ledger(genesis())
    model.write_tables(genesis(), folder / "tables")
    server = Server(binary, folder)
    try:
        server.start()
        web_pages(server.address)
        expect(server.tables() == ledger.rows, "a web page changed the embedded ledger's tables")
    finally:
        server.process.kill()
    cluster = Local(binary, folder / "cluster", random.Random(options.seed))
    layout = ("--shards", 2, "--replicas", 2, "--port-base", options.port_base)
    cluster.up("--from", folder / "tables", *layout, "--tune", f"memory_mib={MEMORY_MIB}", "--tune", "cores=2")
    try:
        web_pages(cluster.any("node")["http"])
        oddly_encoded(cluster, ledger, Workload(options.seed, "odd"))
        cluster.expect_no_stop()
        backfill(cluster, ledger, Workload(options.seed, "old"))
        deleted_input(cluster, ledger, Workload(options.seed, "deleted"))
        stalled_reads(cluster, ledger)
        snapshot = export(binary, cluster.config, folder / "snapshot")
        expect(getattr(snapshot, "rows", None) == ledger.rows, f"the tables are not the serial run: {snapshot}")
    finally:
        cluster.close()
    print(f"seed {options.seed}", "FAILED" if failures else "passed")
    return bool(failures)


if __name__ == "__main__":
    sys.exit(main())
