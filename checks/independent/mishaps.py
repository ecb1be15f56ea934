"""Mishaps that need aiming: each strikes at one file, or at one moment."""

import subprocess
import time
import uuid
from pathlib import Path
from signal import SIGCONT, SIGSTOP
from types import SimpleNamespace

from clients import request
from operations import copy_ledger
from stage import wait_until
from upkeep import PATIENCE_S, newest_checkpoint, objects


def await_ready(node):
    if not wait_until(lambda: request(node["http"], "GET", "/readyz", timeout_s=5)[0] == 200, PATIENCE_S):
        raise RuntimeError(f"{node['name']} is not ready after {PATIENCE_S} s")


def await_checkpoints(cluster, count):
    for _ in range(count):
        last, deadline = newest_checkpoint(cluster), time.monotonic() + PATIENCE_S
        while newest_checkpoint(cluster) == last:
            if time.monotonic() > deadline:
                cluster.expect_no_stop()
                raise RuntimeError(f"no checkpoint followed {last} in {PATIENCE_S} s")
            time.sleep(0.002)


def damage_new_manifest(cluster, _clients):
    """Every replica of a shard restores an empty disk, and RocksDB's manifest is then cut short or garbled."""
    nodes = cluster.any_shard()
    cluster.do("wipe", nodes)
    for node in nodes:
        with cluster.running([node]):
            await_ready(node)
    for node in nodes:
        path = max(Path(node["dir"]).glob("store*/tables/MANIFEST-*"))
        data = path.read_bytes()
        at, garble = int(len(data) * cluster.random.uniform(0.2, 0.95)), cluster.random.random() < 0.4
        path.write_bytes(data[:at] + (cluster.random.randbytes(16) + data[at + 16 :]) * garble)
        print(f"    {node['name']}: {'garbled' if garble else 'cut'} at {at} of {len(data)} bytes", flush=True)
    cluster.up()
    print(f"    set aside: {[node['name'] for node in nodes if any(Path(node['dir']).glob('store*/set-aside'))]}")


def leave_unfinished_uploads(cluster, _clients):
    """S3Proxy lists what it was killed in the middle of as NAME-UUID. All nodes later restore past such names."""
    store = cluster.every("s3")
    cluster.do("kill", store)
    checkpoint_store, epoch = Path(store[0]["dir"], "data/ledgerline/ledger"), newest_checkpoint(cluster)
    # Bases at the newest checkpoint would stand in for every layer that is needed.
    bases = {name[20:] for name in objects(cluster, "layers/*_base_*.json")}
    for name in [f"manifests/{epoch + 1:020}.json", *(f"layers/{epoch:020}{base}" for base in sorted(bases))]:
        content = cluster.random.choice((b"", b'{"version":1,"checksum":1'))
        (checkpoint_store / f"{name}-{uuid.UUID(bytes=cluster.random.randbytes(16), version=4)}").write_bytes(content)
    for count in (0, 4):
        await_checkpoints(cluster, count)
        cluster.do("wipe", cluster.every("node"))
        cluster.up()


def copy_slowly(cluster, clients):
    """A copy picks its files just before new bases replace them, and sleeps until they are collected."""

    def command(*words):
        if words[0] != "init":
            return cluster.command(*words)
        for node in cluster.one_of_each_shard():
            request(node["http"], "POST", "/v1/bases")
        await_checkpoints(cluster, 1)
        cluster.do("pause", cluster.every("node"))
        pins = objects(cluster, "pins/*")
        with subprocess.Popen([cluster.binary, *words], stdout=subprocess.PIPE, stderr=subprocess.STDOUT) as copy:
            while copy.poll() is None and not objects(cluster, "pins/*") - pins:
                time.sleep(0.001)
            time.sleep(cluster.random.uniform(0.02, 0.12))
            copy.send_signal(SIGSTOP)
            cluster.do("start", cluster.every("node"))
            time.sleep(6)
            copy.send_signal(SIGCONT)
            said = copy.communicate(timeout=400)[0].decode()
        if copy.returncode:
            raise RuntimeError(f"a slow copy failed: {said}")
        return said

    copy_ledger(SimpleNamespace(**vars(cluster), command=command), clients)


MISHAPS = {
    "damaged-manifest": damage_new_manifest,
    "unfinished-uploads": leave_unfinished_uploads,
    "slow-copy": copy_slowly,
}
