"""What a user does first with a release. Each job runs in the current folder.

    jobs.py contract VECTORS    `ledgerline` on PATH answers Tallyway's vectors through kcat
    jobs.py client VECTORS      the installed Python client pays through it
    jobs.py trial               its `bench` and `verify` work
    jobs.py template BINARY     the application of `ledgerline new` does as its README says
"""

import json
import sys
import urllib.request
from collections import Counter
from collections.abc import Callable
from pathlib import Path

from served import run, served


def contract(vectors: str) -> None:
    offsets: Counter[str] = Counter()
    with served("ledgerline", Path("contract"), Path(vectors, "genesis")) as ledger:
        for vector in map(json.loads, Path(vectors, "events.jsonl").read_bytes().splitlines()):
            topic, expected = vector["topic"], vector["expect"]
            ledger.produce(topic, vector["value"])
            result = ledger.result(topic, offsets[topic])
            assert expected.items() <= result.items(), f"{vector} got {result}"
            offsets[topic] += 1
        run("ledgerline", "snapshot", "export", "--config", ledger.config, "--out", "export")
    tables = list(Path(vectors, "final").iterdir())
    for table in tables:
        exported = Path("export", table.name).read_bytes()
        assert sorted(exported.splitlines()) == sorted(table.read_bytes().splitlines()), f"{table.name} differs"
    assert offsets and tables
    print(f"{sum(offsets.values())} results and {len(tables)} tables are as the contract says.")


def client(vectors: str) -> None:
    from ledgerline_client import Client

    transfer = {"id": "t-1", "time": 0, "from": 1, "to": 2, "amount": 1200, "currency": "USD"}
    with served("ledgerline", Path("client"), Path(vectors, "genesis")) as ledger:
        with Client([f"http://{ledger.http}"]) as sender:
            result = sender.send("transfers", transfer).result()
    assert (result["status"], result["balance"]) == ("applied", 8800), result


def trial() -> None:
    size, load = ["--wallets", "10000"], ["--rate", "1000", "--warmup", "1", "--seconds", "2"]
    run("ledgerline", "generate", *size, "--out", "tables")
    with served("ledgerline", Path("trial"), Path("tables")) as ledger:
        run("ledgerline", "bench", "--config", ledger.config, *size, *load)
        print(run("ledgerline", "verify", "--config", ledger.config, "--from", "tables"))


def template(binary: str) -> None:
    transfer = '{"id":"t-1","from":1,"to":2,"amount":30}'
    with served(binary, Path("ledger"), Path("tables")) as ledger:
        with urllib.request.urlopen(f"http://{ledger.http}/v1/streams/transfers/events", transfer.encode()) as answer:
            assert json.load(answer)["balance"] == 70
        ledger.produce("transfers", transfer)
        ledger.produce("transfers", '{"id":"t-2","from":1,"to":2,"amount":5}')
        assert ledger.result("transfers", 0)["repeat"]
        assert ledger.result("transfers", 1)["balance"] == 65


if __name__ == "__main__":
    jobs: list[Callable[..., None]] = [contract, client, trial, template]
    {job.__name__: job for job in jobs}[sys.argv[1]](*sys.argv[2:])
