"""Images and saved filters are only caches, so no answer may depend on what a node finds in their place."""

import os
import time
from contextlib import suppress
from pathlib import Path
from signal import SIGSTOP

from clients import ACCOUNT_KEYS, now, post, read_rows
from mishaps import await_checkpoints
from stage import wait_until
from upkeep import PATIENCE_S


def files(nodes, folder):
    found = {}
    for path in sorted(path for node in nodes for path in Path(node["dir"]).glob(f"store*/{folder}/*")):
        with suppress(FileNotFoundError):
            found[path] = path.read_bytes()
    return {path: data for path, data in found.items() if data}


def come_back_to_old_rows(cluster, clients):
    """Reads entries of any age, and sends their events again. A filter that has forgotten one would let it run twice."""
    record = clients.record
    answers = [a for a in cluster.random.sample(record.answers, min(600, len(record.answers))) if a.result["status"] == "applied"]
    keys = ACCOUNT_KEYS + list({("entries", answer.result["id"]) for answer in answers})
    record.reads += filter(None, (read_rows(address, keys) for address in cluster.addresses))
    for answer in answers[:200]:
        start, values = now(), [answer.value]
        status, body = post(cluster.random.choice(cluster.addresses), answer.topic, "events", values)
        record.add_posted(start, answer.topic, values, "accepted" if status == 200 else "unknown")
        if status == 200:
            record.add_answers(start, now(), answer.topic, values, body)


def spoil(folder, cluster, clients):
    """After a power cut, every node finds each file missing, torn, garbled, old, or another's."""
    nodes, random = cluster.every("node"), cluster.random
    if not wait_until(lambda: all(files([node], folder) for node in nodes), PATIENCE_S):
        raise RuntimeError(f"some node has nothing in {folder}/, so this step would show nothing; give it more events")
    # The oldest copies are those of this step's first turn.
    vars(cluster).setdefault(folder, []).append(files(nodes, folder))
    await_checkpoints(cluster, 3)
    cluster.order("strike", "power-loss")
    found, done = files(nodes, folder), []
    for path, data in found.items():
        at = random.randrange(len(data))
        ways = {
            "missing": None,
            "torn": data[:at],
            "zeroed": data[:at].ljust(len(data), b"\0"),
            "flipped": data[:at] + bytes([data[at] ^ 1 << random.randrange(8)]) + data[at + 1 :],
            "old": random.choice(vars(cluster)[folder]).get(path, b""),
            "another node's": random.choice([other for at, other in found.items() if at.name == path.name]),
            "another table's": random.choice([other for at, other in found.items() if at.parent == path.parent]),
        }
        way = random.choice([way for way in ways if ways[way] != data])
        path.unlink() if way == "missing" else path.write_bytes(ways[way])
        done.append(f"{path.parents[2].name}/{path.name} {way}")
    print("   ", ", ".join(done), flush=True)
    cluster.up()
    come_back_to_old_rows(cluster, clients)


def kill_while_writing(cluster, clients):
    """Nodes that have lost their images and filters are killed as they make files, three times over."""
    nodes, caught = cluster.any_shard(), 0
    cluster.do("kill", nodes)
    for path in files(nodes, "images") | files(nodes, "filters"):
        path.unlink()
    for _ in range(3):
        with cluster.running(nodes):
            left = [node for node in cluster.every("node") if node["shard"] == nodes[0]["shard"]]
            time.sleep(cluster.random.uniform(0.1, 1))
            deadline = time.monotonic() + 20
            while left and time.monotonic() < deadline:
                for node in [node for node in left if any(Path(node["dir"]).glob("store*/staging/*"))]:
                    os.kill(node["pid"], SIGSTOP)
                    left.remove(node)
                    caught += 1
                    deadline = min(deadline, time.monotonic() + 1)
    print(f"    {caught} kills met a file in staging/", flush=True)
    cluster.up()
    come_back_to_old_rows(cluster, clients)


CACHES = {
    "spoil-images": lambda cluster, clients: spoil("images", cluster, clients),
    "spoil-filters": lambda cluster, clients: spoil("filters", cluster, clients),
    "kill-while-writing": kill_while_writing,
}
