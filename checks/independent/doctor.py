"""Shows that every check can fail: spoils the record of a passed run in one way at a time.

It also shows that what is not the ledger's fault passes.
"""

import json
import pickle
import sys
from dataclasses import replace
from pathlib import Path

import checks
import losses
import model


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


def repeat(record, stamped, write=True, writers=(7, 7), **changes):
    """Runs an applied event again after all others, and rightly rejects it. `write` adds the copy to its source."""
    history = checks.History(record)
    slow = {sent.stamp for sent in record.sent if losses.may_have_been_retried(sent)}
    fits = lambda event: bool(event.stamp) == stamped and "balance" in event.result and event.stamp not in slow
    event = next(filter(fits, reversed(history.events)))
    place, offset = (event.topic, event.place[0]), event.place[1]
    source, last = next(m for m in history.sources[place] if m.offset == offset), history.results[place][-1]
    copy = source._replace(offset=history.sources[place][-1].offset + 1, **changes)
    epoch = max(history.events[-1].point, history.seen_points[-1])[0] + 1
    result = {"offset": copy.offset if write else offset, "epoch": epoch, "position": 0, "id": event.result["id"]}
    value = json.dumps(result | {"status": "rejected", "reason": "duplicate"}).encode()
    return replace(
        record,
        sources=record.sources + [copy] * write,
        results=record.results + [last._replace(offset=last.offset + 1, key=result["id"].encode(), value=value)],
        writers=record.writers | {(*place, m.offset): writer for m, writer in zip((source, copy), writers)},
    )


def cut(record):
    """A power cut takes the last 20 records of a source partition, which have their results."""
    gone = checks.by_partition(record.sources)["refunds", 0][-20:]
    return replace(record, sources=[m for m in record.sources if m not in gone], sources_may_lose=True), gone


def forged_cuts(record):
    """That sources may lose records must excuse nothing else."""
    lossy, gone = cut(record)
    yield "one_result_each", "a synced source lost records", replace(lossy, sources_may_lose=False)
    newcomer = gone[-1]._replace(offset=gone[-1].offset + 1)
    yield "one_result_each", "a record after a cut was skipped", replace(lossy, sources=[*lossy.sources, newcomer])
    lost = next(m for m in gone if m.stamp and model.parse(m.topic, m.value))
    its_send = lambda sent: sent.stamp == lost.stamp
    its_result = lambda m: (m.topic, m.partition, json.loads(m.value)["offset"]) == ("refunds.results", 0, lost.offset)
    yield "applied_once", "a lost event was never sent", spoil(lossy, "sent", its_send, lambda s: [])
    yield "serial", "a lost event's result is wrong", spoil(lossy, "results", its_result, edited(balance=-1))
    excused = replace(record, sources_may_lose=True)
    yield "applied_once", "a producer's record ran again after a cut", repeat(excused, stamped=True, write=False)
    yield "applied_once", "a node's record ran again after a cut", repeat(excused, stamped=False, write=False)
    yield "applied_once", "a node wrote an HTTP event again after a cut", repeat(excused, stamped=False)


def forgeries(record):
    """Yields the check that must object, what was done, and the record."""
    applied = lambda m: b'"applied"' in m.value
    anything = lambda _: True
    late = record.snapshots[-1].end
    minted = with_row(("wallets", 0), (0, "USD", 1))
    unique = lambda sent: sent.value and len(sent.value) > 80 and sent.place
    fate = lambda name: lambda sent: unique(sent) and sent.fate == name
    posted = lambda sent: not sent.stamp and sent.fate == "accepted" and model.parse(sent.topic, sent.value)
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
        ("applied_once", "an event was never sent", "sent", fate("accepted"), lambda s: []),
        ("applied_once", "a refused HTTP event ran", "sent", posted, lambda s: [s._replace(fate="refused")]),
        ("applied_once", "an accepted HTTP event never ran", "sent", posted, lambda s: [s, s]),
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
    yield "applied_once", "a node wrote an HTTP event twice", repeat(record, stamped=False)
    yield "applied_once", "a node copied a producer's event", repeat(record, stamped=True, stamp=None)
    yield "applied_once", "a node copied it with its headers", repeat(record, stamped=True, writers=(7, 8))
    yield "applied_once", "nobody is known to have written a copy", repeat(record, stamped=True, writers=())
    yield "applied_once", "a producer's record ran twice", repeat(record, stamped=True, write=False)
    yield "applied_once", "a node's record ran twice", repeat(record, stamped=False, write=False)
    *earlier, last = (twice := repeat(record, stamped=True)).results
    yield "one_result_each", "a producer's repeat has no result", replace(twice, results=earlier)
    yield "serial", "a producer's repeat is applied", replace(twice, results=earlier + edited(status="applied")(last))
    yield from forged_cuts(record)
    yield "progress", "results stalled", replace(record, incidents=["a stall"])


def innocents(record):
    """Yields what happened, and a record to which no check may object."""
    yield "a producer wrote its own record twice", repeat(record, stamped=True)
    yield "a power cut took records that had results", cut(record)[0]


def main():
    record = pickle.loads(Path(sys.argv[1], "record.pickle").read_bytes())
    if checks.judge(record):
        return "this needs the record of a run that passed"
    missed = 0
    for check, story, forged in forgeries(record):
        caught = any(getattr(checks, check)(checks.History(forged)))
        print("caught" if caught else "MISSED", f"{check}: {story}", flush=True)
        missed += not caught
    for story, changed in innocents(record):
        broken = checks.judge(changed)
        print(f"BLAMED {broken}:" if broken else "passed", story, flush=True)
        missed += bool(broken)
    return missed


if __name__ == "__main__":
    sys.exit(main())
