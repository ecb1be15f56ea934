"""An HTTP reader that sends `history` skips records, if Kafka loses a tail that held another writer's records.

The ledger writes its own again at lower offsets, and `history` names only the topic. The control has no other writer.
With `page` nothing is lost, and the other writer's 2 MB give an empty page though records follow.
"""

import os
import subprocess
import sys
from typing import Any

from brokers import Ledger, produce_many
from rig import IS_CONTROL, PORT, call, eventually, fetch_json, transfer, verdict

TOPIC, IS_PAGE = "wallets.changes", "page" in sys.argv
PARTITIONS = f"/v1/outputs/{TOPIC}/partitions"


def read(partition: int, place: str = "") -> dict[str, Any]:
    return fetch_json(PORT, f"{PARTITIONS}/{partition}/records?{place}")


def place_after(page: dict[str, Any]) -> str:
    return f"offset={page['next_offset']}&history={page['history']}"


def balances(page: dict[str, Any]) -> list[int]:
    "The payee's, which count the transfers."
    return [it["value"]["after"]["balance"] for it in page["records"] if it["key"] == {"id": 2}]


def has_more(partition: int, page: dict[str, Any]) -> bool:
    "Whether any later page has a transfer."
    later = read(partition, place_after(page))
    return bool(balances(later)) or (later["next_offset"] > page["next_offset"] and has_more(partition, later))


def pay(first: int, last: int) -> int:
    "Returns the payee's partition, once it has the last of these transfers."

    def holders() -> list[int]:
        return [partition for partition in range(8) if last in balances(read(partition))]

    produce_many(0, [transfer(f"t{n}", 1, 2, 1) for n in range(first, last + 1)])
    eventually(holders, f"transfer {last} is in the feed")
    return holders()[0]


with Ledger() as rig:
    rig.begin(1, kafka='[change_feed]\ntables = ["wallets"]')
    rig.start("node0")
    partition = pay(1, 5)
    early = read(partition)
    (segment,) = (rig.dir / "broker0").rglob(f"{TOPIC}-{partition}/*.log")
    synced_bytes = segment.stat().st_size
    if not IS_CONTROL:
        words = ["kcat", "-P", "-b", f"127.0.0.1:{PORT + 80}", "-t", TOPIC, "-p", str(partition)]
        subprocess.run(words, input=(b"x" * (100_000 if IS_PAGE else 10) + b"\n") * 20, check=True)
    if IS_PAGE:
        produce_many(0, [transfer("t6", 1, 2, 1)])
        eventually(lambda: has_more(partition, early), "transfer 6 is in the feed")
        found = balances(read(partition, place_after(early)))
        verdict(not found, f"the feed has transfer 6, and the page after transfer 5 has {found}")

    pay(6, 10)
    before = read(partition)
    rig.kill("broker0")
    os.truncate(segment, synced_bytes)
    rig.start_kafka("broker0")
    eventually(lambda: 5 in balances(read(partition)), "the broker is back")
    pay(11, 70)
    if call(PORT, f"{PARTITIONS}/{partition}/records?{place_after(before)}")[0] == 409:
        verdict(False, "the reader was told that it cannot go on")
    missed = sorted({*range(1, 71)} - {*balances(before), *balances(read(partition, place_after(before)))})
    verdict(missed, f"the reader went on with status 200, and missed the transfers {missed}")
