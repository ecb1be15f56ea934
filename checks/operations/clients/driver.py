"""Puts the Python library behind the protocol that support.py describes."""

import json
import ssl
import sys
import threading

from ledgerline_client import Client, LedgerlineError

urls, token, ca, timeout_s, batches_in_flight, buffer_bytes, hedge_ms = sys.argv[1:]
printing = threading.Lock()


def report(number, get):
    try:
        outcome = "ok " + json.dumps(get())
    except LedgerlineError as error:
        outcome = f"{type(error).__name__} {error}"
    with printing:
        print(number, outcome, flush=True)


with Client(urls.split(","), token=token, ssl_context=ssl.create_default_context(cafile=ca) if ca else None,
            hedge_after=int(hedge_ms) / 1000,
            timeout=int(timeout_s), batches_in_flight=int(batches_in_flight), buffer_bytes=int(buffer_bytes)) as client:
    for number, line in enumerate(sys.stdin):
        stream, text = line.rstrip("\n").split(" ", 1)
        if stream == "read":
            rows = [(row["table"], row["key"]) for row in json.loads(text)["rows"]]
            report(number, lambda: {"rows": client.read(*rows)})
            continue
        if stream == "pages":
            rows_under = client.rows("entries", *json.loads(text).split("|"), descending=True, min=5)
            report(number, lambda rows_under=rows_under: [{"rows": list(rows_under)}])
            continue
        if stream == "find":
            value = json.loads(text).split("|")
            report(number, lambda value=value: client.find("by_name", *value, limit=2, descending=True, cursor="a-_1"))
            continue
        if stream == "outcome":
            report(number, lambda text=text: client.outcome("transfers", json.loads(text)))
            continue
        try:
            future = client.send(stream, bytes.fromhex(text[2:]) if text.startswith("0x") else json.loads(text))
        except LedgerlineError as error:
            with printing:
                print(number, type(error).__name__, error, flush=True)
        else:
            future.add_done_callback(lambda future, number=number: report(number, future.result))
