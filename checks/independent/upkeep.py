"""What a healthy ledger does to its checkpoint store and its order log."""

import json
import re
import time
from pathlib import Path

from clients import request
from log_faults import lanes_held
from stage import wait_until

PATIENCE_S = 120
DELTA_ROWS = re.compile(r"\d+_\d+_\d+-\d+\.\w+\.rows")
# Table 4 is `entries`. It changes on every shard, and is seldom due a base, as it only grows.
ENTRIES_BASE = re.compile(r"(\d+)_base_(\d+-\d+)_4_\w+\.json")


def objects(cluster, pattern):
    checkpoint_store = Path(cluster.every("s3")[0]["dir"], "data/ledgerline/ledger")
    return {path.name for path in checkpoint_store.glob(pattern)}


def newest_checkpoint(cluster):
    return max(int(name.removesuffix(".json")) for name in objects(cluster, "manifests/*.json"))


def lane_offsets(cluster, which):
    """The "first" or "last" offset that each log server holds of each lane."""
    held = [(server["name"], lane) for server in cluster.every("log") for lane in lanes_held(server["http"])]
    return {(name, lane["lane"]): lane[which] for name, lane in held}


def expect_garbage_collection(cluster, _clients):
    """The manifests, the rows of deltas and the order log that exist now must all go, as checkpoints follow."""

    def passing():
        return objects(cluster, "manifests/*.json") | set(filter(DELTA_ROWS.fullmatch, objects(cluster, "data/*/*")))

    def left():
        time.sleep(0.3)
        manifests.update(objects(cluster, "manifests/*.json") - old)
        starts = lane_offsets(cluster, "first")
        return sorted(old & passing()) + [f"lane {lane}" for lane, end in ends.items() if starts.get(lane, 0) < end]

    old, ends, manifests, start = passing(), lane_offsets(cluster, "last"), set(), time.monotonic()
    if not wait_until(lambda: not left(), PATIENCE_S):
        raise RuntimeError(f"after {PATIENCE_S} s and {len(manifests)} checkpoints, these are still kept: {left()[:20]}")
    print(f"    {len(old)} objects and the log went in {time.monotonic() - start:.0f} s, {len(manifests)} checkpoints")


def expect_bases(cluster, _clients):
    """No shard may wait for its turn. That shows only if checkpoints are far apart."""

    def written():
        found = filter(None, map(ENTRIES_BASE.fullmatch, objects(cluster, "layers/*") - old))
        for base in found:
            epochs.setdefault(base[2], int(base[1]))
        return len(epochs) >= len(asked)

    old, asked, epochs = objects(cluster, "layers/*"), cluster.one_of_each_shard(), {}
    for node, path in [(node, "/v1/bases") for node in asked] + [(asked[0], "/v1/checkpoints?wait_ms=300000")]:
        status, body = request(node["http"], "POST", path)
        if status not in range(200, 300):
            raise RuntimeError(f"{node['name']} answered {path} with {status} {body[:200]}")
    # Another checkpoint may complete before a shard has begun.
    wait_until(written, 5)
    latest = newest_checkpoint(cluster)
    if not wait_until(written, PATIENCE_S) or max(epochs.values()) > latest:
        raise RuntimeError(f"{len(asked)} shards were to write bases by epoch {latest}, and wrote {epochs}")
    print(f"    the checkpoint is {json.loads(body)['epoch']}, and the bases are at {sorted(set(epochs.values()))}")


UPKEEP = {"garbage-collection": expect_garbage_collection, "bases-at-once": expect_bases}
