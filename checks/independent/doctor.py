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
from keyed import AHEAD_S, STALE_S
from posted_checks import grouped, point, unpack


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


def next_epoch(history):
    return max(history.events[-1].point, history.seen_points[-1])[0] + 1


def repeat(record, write=True, writers=(7, 7), **changes):
    """Runs an applied event again after all others, and rightly rejects it. `write` adds the copy to its source."""
    history = checks.History(record)
    slow = {sent.stamp for sent in record.sent if losses.may_have_been_retried(sent)}
    fits = lambda event: event.stamp and "balance" in event.result and event.stamp not in slow
    event = next(filter(fits, reversed(history.events)))
    place, offset = (event.topic, event.place[0]), event.place[1]
    source, last = next(m for m in history.sources[place] if m.offset == offset), history.results[place][-1]
    copy = source._replace(offset=history.sources[place][-1].offset + 1, **changes)
    result = {"offset": copy.offset if write else offset, "epoch": next_epoch(history), "position": 0}
    result |= {"id": event.result["id"], "status": "rejected", "reason": "duplicate"}
    value = json.dumps(result).encode()
    return replace(
        record,
        sources=record.sources + [copy] * write,
        results=record.results + [last._replace(offset=last.offset + 1, key=result["id"].encode(), value=value)],
        writers=record.writers | {(*place, m.offset): writer for m, writer in zip((source, copy), writers)},
    )


def repost(record, keyed):
    """Runs an answered posted event again after all others, and rightly rejects it."""
    history, with_key = checks.History(record), {copy.first for copy in record.copies}
    once = {at for lines in history.requests for sent, at in lines if (sent.start in with_key) == keyed}
    m = next(m for m in record.posted if point(result := unpack(m.value)[1]) in once and "balance" in result)
    end = sum((other.topic, other.partition) == (m.topic, m.partition) for other in record.posted)
    result = {"epoch": next_epoch(history), "position": 0, "id": m.key.decode(), "status": "rejected", "reason": "duplicate"}
    return replace(record, posted=record.posted + edited(result=result)(m._replace(offset=end)))


def reposted(**fields):
    return lambda m: edited(result=unpack(m.value)[1] | fields)(m)


def forged_posts(record):
    """What a gateway, the window of keys or the publisher of `.posted` could get wrong."""
    history, by_key = checks.History(record), grouped(record.copies, lambda copy: copy.key)
    applied = lambda m: "balance" in unpack(m.value)[1]
    answered = {point(answer.result) for answer in record.answers}
    was_answered = lambda m: applied(m) and point(unpack(m.value)[1]) in answered
    first_lines = {lines[0][1] for lines in history.requests if len(lines) > 1 and lines[1][1]}
    served = lambda copy: copy.outcome == 200
    outcomes = lambda copy: [other.outcome for other in by_key[copy.key]]
    becomes = lambda outcome: lambda copy: [copy._replace(outcome=outcome)]
    taken = point(json.loads(record.results[0].value))
    late = record.snapshots[-1].end + record.window_s + 60
    cases = [
        ("durable", "a seen posted record changed", "posted_live", applied, reposted(balance=-1)),
        ("durable", "an answered request is not in Kafka", "posted", was_answered, lambda m: []),
        ("applied_once", "a posted event is in Kafka twice", "posted", was_answered, lambda m: [m, m]),
        ("applied_once", "two requests got one result", "answers", bool, lambda a: [a, a]),
        ("input_order", "a batch lacks its first line", "posted", lambda m: point(unpack(m.value)[1]) in first_lines, lambda m: []),
        ("serial", "a posted balance is wrong", "posted", applied, reposted(balance=-1)),
        ("serial", "a posted event has another's position", "posted", bool, reposted(epoch=taken[0], position=taken[1])),
        ("real_time", "a posted event ran too early", "answers", bool, lambda a: [a._replace(start=late)]),
        ("posted_topic", "a posted record has no key", "posted", applied, lambda m: [m._replace(key=None)]),
        ("posted_topic", "an offset is skipped", "posted", bool, lambda m: [m._replace(offset=m.offset + 1)]),
        ("posted_topic", "a posted record overtook", "posted", lambda m: m.offset > 0, reposted(epoch=0)),
        ("same_answer", "a copy got other bytes", "copies", served, lambda c: [c, c._replace(body=c.body + b" ")]),
        ("one_request_a_key", "a key served another body", "copies", lambda c: c.outcome == 422 and 200 in outcomes(c), becomes(200)),
        ("one_request_a_key", "a copy was taken for another request", "copies", lambda c: outcomes(c) == [200, 200] and served(c), becomes(422)),
        ("key_window", "a key was forgotten early", "copies", lambda c: served(c) and c.end - c.first < 9, becomes("expired")),
        ("key_window", "a request from before the window ran", "copies", lambda c: c.stated_s == -STALE_S, becomes(200)),
        ("key_window", "a request from the future ran", "copies", lambda c: c.stated_s == AHEAD_S, becomes(200)),
        ("key_window", "a copy was served after its window", "copies", lambda c: served(c) and c.stated_s == 0, lambda c: [c._replace(start=late, end=late)]),
        ("key_window", "a copy got an undocumented status", "copies", served, becomes(500)),
    ]  # fmt: skip
    for check, story, *how in cases:
        yield check, story, spoil(record, *how)
    yield "applied_once", "a request without a key ran twice", repost(record, keyed=False)
    yield "applied_once", "a hedged request ran twice", repost(record, keyed=True)
    yield "applied_once", "a hedged request ran twice after a cut", repost(replace(record, sources_may_lose=True), keyed=True)


def forged_answers(record):
    """Without Kafka, the answers and the snapshots are all that there is."""
    applied = lambda answer: "balance" in answer.result
    yield "serial", "an answer is wrong", spoil(record, "answers", applied, lambda a: [a._replace(result=a.result | {"balance": -1})])
    yield "snapshots", "an event ran that nobody was told of", spoil(record, "answers", applied, lambda a: [])
    entry = ("entries", next(filter(applied, record.answers)).result["id"])
    yield "snapshots", "an answered event is gone", replace(record, snapshots=with_row(entry, None)(record.snapshots[-1]))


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
    unread = checks.by_partition(record.results)["refunds", 0][-20:]
    results = [m for m in record.results if m not in unread]
    yield "applied_once", "a synced source lost records before they ran", replace(lossy, sources_may_lose=False, results=results)
    lost = next(m for m in gone if m.stamp and model.parse(m.topic, m.value))
    its_send = lambda sent: sent.stamp == lost.stamp
    its_result = lambda m: (m.topic, m.partition, json.loads(m.value)["offset"]) == ("refunds.results", 0, lost.offset)
    yield "applied_once", "a lost event was never sent", spoil(lossy, "sent", its_send, lambda s: [])
    yield "serial", "a lost event's result is wrong", spoil(lossy, "results", its_result, edited(balance=-1))
    excused = replace(record, sources_may_lose=True)
    yield "applied_once", "a producer's record ran again after a cut", repeat(excused, write=False)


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
    yield "applied_once", "a node copied a producer's event", repeat(record, stamp=None)
    yield "applied_once", "a node copied it with its headers", repeat(record, writers=(7, 8))
    yield "applied_once", "nobody is known to have written a copy", repeat(record, writers=())
    yield "applied_once", "a producer's record ran twice", repeat(record, write=False)
    *earlier, last = (twice := repeat(record)).results
    yield "one_result_each", "a producer's repeat has no result", replace(twice, results=earlier)
    yield "serial", "a producer's repeat is applied", replace(twice, results=earlier + edited(status="applied")(last))
    yield from forged_cuts(record)
    yield from forged_posts(record)
    yield "progress", "results stalled", replace(record, incidents=["a stall"])


def innocents(record):
    """Yields what happened, and a record to which no check may object."""
    yield "a producer wrote its own record twice", repeat(record)
    yield "a power cut took records that had results", cut(record)[0]


def main():
    record = pickle.loads(Path(sys.argv[1], "record.pickle").read_bytes())
    if checks.judge(record):
        return "this needs the record of a run that passed"
    missed = 0
    for check, story, forged in (forgeries if record.has_kafka else forged_answers)(record):
        caught = any(getattr(checks, check)(checks.History(forged)))
        print("caught" if caught else "MISSED", f"{check}: {story}", flush=True)
        missed += not caught
    for story, changed in innocents(record) if record.has_kafka else ():
        broken = checks.judge(changed)
        print(f"BLAMED {broken}:" if broken else "passed", story, flush=True)
        missed += bool(broken)
    return missed


if __name__ == "__main__":
    sys.exit(main())
