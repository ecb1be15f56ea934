"""Shows that every check can fail: spoils the record of a passed run in one way at a time."""

import json
import pickle
import sys
from dataclasses import replace
from pathlib import Path

import checks


def spoil(record, name, fits, change):
    """Replaces the middle one of the items that fit with the list that `change` makes of it."""
    items = list(getattr(record, name))
    places = [place for place, item in enumerate(items) if fits(item)]
    place = places[len(places) // 2]
    items[place : place + 1] = change(items[place])
    return replace(record, **{name: items})


def edited(**fields):
    return lambda m: [m._replace(value=json.dumps(json.loads(m.value) | fields).encode())]


def with_row(key, row):
    return lambda view: [view._replace(rows=view.rows | {key: row})]


def forgeries(record):
    """Yields the check that must object, what was done, and the record."""
    applied = lambda m: b'"applied"' in m.value
    anything = lambda _: True
    late = record.snapshots[-1].end
    minted = with_row(("wallets", 0), (0, "USD", 1))
    unique = lambda sent: sent.value and len(sent.value) > 80 and sent.place
    fate = lambda name: lambda sent: unique(sent) and sent.fate == name
    hot_get = lambda read: not read.point and ("wallets", 0) in read.rows
    oldest_get = next(filter(hot_get, record.reads))
    cases = [
        ("durable", "a seen result changed", "seen_live", applied, edited(balance=-1)),
        ("durable", "an HTTP answer changed", "answers", anything, lambda a: [a._replace(result=a.result | {"id": "?"})]),
        ("one_result_each", "a result is missing", "results", anything, lambda m: []),
        ("one_result_each", "a result is doubled", "results", anything, lambda m: [m, m]),
        ("one_result_each", "a result has no key", "results", applied, lambda m: [m._replace(key=None)]),
        ("applied_once", "an accepted event never ran", "sent", fate("refused"), lambda s: [s._replace(fate="accepted")]),
        ("applied_once", "an aborted event ran", "sent", fate("accepted"), lambda s: [s._replace(fate="refused")]),
        ("input_order", "an event overtook", "results", lambda m: m.offset > 0, edited(epoch=0)),
        ("serial", "a balance is wrong", "results", applied, edited(balance=-1)),
        ("real_time", "an event ran too early", "sent", fate("accepted"), lambda s: [s._replace(start=late)]),
        ("real_time", "a read is stale", "reads", lambda r: r.point, lambda r: [r._replace(start=late)]),
        ("real_time", "a snapshot is stale", "snapshots", lambda s: s.start, lambda s: [s._replace(epoch=0)]),
        ("reads", "a read is torn", "reads", lambda r: r.point, minted),
        ("reads", "a GET is stale", "reads", hot_get, lambda r: [r._replace(rows=oldest_get.rows)]),
        ("snapshots", "a snapshot lacks a row", "snapshots", anything, with_row(("entries", "old"), None)),
        ("snapshots", "a snapshot has an extra row", "snapshots", anything, with_row(("entries", "?"), ("?",))),
        ("resume_offsets", "a checkpoint lacks an event", "checkpoints", anything, lambda c: [c | {"epoch": 0}]),
        ("money_conserved", "money vanished", "snapshots", anything, minted),
    ]  # fmt: skip
    for check, story, *how in cases:
        yield check, story, spoil(record, *how)
    yield "progress", "results stalled", replace(record, incidents=["a stall"])


def main():
    record = pickle.loads(Path(sys.argv[1], "record.pickle").read_bytes())
    if checks.judge(record):
        return "this needs the record of a run that passed"
    missed = 0
    for check, story, forged in forgeries(record):
        caught = any(getattr(checks, check)(checks.History(forged)))
        print("caught" if caught else "MISSED", f"{check}: {story}", flush=True)
        missed += not caught
    return missed


if __name__ == "__main__":
    sys.exit(main())
