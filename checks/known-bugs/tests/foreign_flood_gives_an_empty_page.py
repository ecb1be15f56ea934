"""Another writer's 80 MB in a row give an HTTP reader an empty page, though records follow.

One read passes over at most 64 MiB of them. The control has no other writer.
"""

import subprocess
from typing import Any

from brokers import Ledger, produce_many
from rig import IS_CONTROL, PORT, eventually, fetch_json, transfer, verdict

TOPIC = "wallets.changes"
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
    if not IS_CONTROL:
        words = ["kcat", "-P", "-b", f"127.0.0.1:{PORT + 80}", "-t", TOPIC, "-p", str(partition)]
        subprocess.run(words, input=(b"x" * 100_000 + b"\n") * 800, check=True)
    produce_many(0, [transfer("t6", 1, 2, 1)])
    eventually(lambda: has_more(partition, early), "transfer 6 is in the feed")
    found = balances(read(partition, place_after(early)))
    verdict(not found, f"the feed has transfer 6, and the page after transfer 5 has {found}")
