"""Ledgers of the examples `bank` and `orders`, which gained a table under the same version numbers.

usage: small_examples.py EXAMPLE_BINARY RELEASE PORT KIND    # makes that release's archive
"""

import json
import sys
from pathlib import Path

from ledgers import TUNING, Cluster, Json, Ledger, make_archives

DELIVERY: Json = {"topic": "deliveries", "value": '{"item":"bolt","quantity":10}'}
TRANSFER: Json = {"topic": "transfers", "value": '{"from":1,"to":2,"amount":10}'}
# Each example's event, and the figure in its result, with how that begins and changes.
EXAMPLES: dict[str, tuple[Json, str, int, int]] = {
    "bank": (TRANSFER, "balance", 100, -10),
    "orders": (DELIVERY, "available", 0, 10),
    "orders2": (DELIVERY, "available", 0, 10),
}


def send(ledger: Ledger, count: int) -> list[str]:
    event, figure, start, step = EXAMPLES[ledger.binary.name]
    answers = [ledger.post(number, event) for number in range(count)]
    assert [json.loads(answer)[figure] for answer in answers] == [start + step * n for n in range(1, count + 1)], answers
    return answers


def make(ledger: Ledger, _ending: str, site: Path) -> None:
    (site / "tables").mkdir()
    if ledger.binary.name == "bank":
        (site / "tables/accounts.csv").write_text("id,balance\n1,100\n")
    else:
        (site / "tables/stock.csv").write_text("item,available\nnut,1\n")
    tuning = [word for line in TUNING for word in ("--tune", line)]
    flags = ["--brokers", "1", "--port-base", str(ledger.port), *tuning] if isinstance(ledger, Cluster) else []
    ledger.start("--from", site / "tables", *flags)
    (site / "sent.json").write_text(json.dumps(send(ledger, 3)))
    ledger.kill_nodes()


def check(ledger: Ledger, answers: list[str], site: Path) -> None:
    if isinstance(ledger, Cluster):
        ledger.move_ports()
    ledger.start()
    later = send(ledger, 5)
    assert later[:3] == answers
    ledger.export(site / "export")
    ledger.restart()
    assert send(ledger, 7)[:5] == later


if __name__ == "__main__":
    _, binary, release, port, kind = sys.argv
    make_archives(Path(binary), f"{release}-{Path(binary).name}", int(port), make, [kind], ["killed"])
