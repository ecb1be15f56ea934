"""Judges a record. Each check keeps promises of promises.tsv, and yields what breaks it."""

import json
from bisect import bisect_left, bisect_right
from collections import Counter, defaultdict, namedtuple
from itertools import accumulate, count, islice, pairwise
from math import inf

import losses
import model
from posted_checks import (
    first_part, key_window, one_request_a_key, point, posted_once, posted_topic, same_answer, traceable, unpack,
)  # fmt: skip
from workload import genesis, is_of_crowd

START = (-1, 0)
# A posted event has no `place` and no `stamp`.
Event = namedtuple("Event", "point topic place value result stamp")


def by_partition(messages):
    partitions = defaultdict(list)
    for message in messages:
        partitions[message.topic.removesuffix(".results"), message.partition].append(message)
    return partitions


class History:
    """The record, with its events run through the model in the order that their results claim."""

    def __init__(self, record):
        self.record = record
        self.sources, self.results = by_partition(record.sources), by_partition(record.results)
        self.parsed = {m.value: json.loads(m.value) for m in record.results}
        self.kept, self.lost = self.results.copy(), {}
        if record.sources_may_lose:
            self.set_aside_lost_results()
        self.events = [
            Event(point(result), topic, (partition, source.offset), source.value, result, source.stamp)
            for (topic, partition), sources in self.sources.items()
            for source, result in zip(sources, (self.parsed[m.value] for m in self.kept[topic, partition]))
        ]
        self.index_posted()
        self.events += self.posted
        self.index_sightings()
        began_in_time = lambda sent, at: self.latest_seen_before(sent.start) < at
        sure, self.guessed = losses.identify(record, self.lost, began_in_time) if self.lost else ({}, {})
        for at, (value, stamp) in (sure | self.guessed).items():
            topic, place, result = self.lost[at]
            self.events.append(Event(at, topic, place, value, result, stamp))
        self.events.sort(key=lambda event: event.point)
        self.at_point = {event.point: event for event in self.events}
        ledger = model.Ledger(genesis(record.crowd))
        self.versions = defaultdict(list, {key: [(START, row)] for key, row in ledger.rows.items()})
        self.expected = []
        for event in self.events:
            self.expected.append(ledger.run(event.topic, event.value))
            for key in ledger.written:
                self.versions[key].append((event.point, ledger.rows[key]))
        self.index_starts()

    def set_aside_lost_results(self):
        for (topic, partition), results in self.results.items():
            self.kept[topic, partition], lost = losses.split(results, self.sources[topic, partition], self.parsed)
            for result in (self.parsed[m.value] for m in lost):
                self.lost[point(result)] = (topic, (partition, result["offset"]), result)

    def index_posted(self):
        """Without Kafka, only the answers tell what ran."""
        record = self.record
        self.unpacked = {value: unpack(value) for value in {m.value for m in record.posted + record.posted_live}}
        ran = [(m.topic.removesuffix(".posted"), *self.unpacked[m.value]) for m in record.posted]
        if not record.has_kafka:
            ran = [answer[2:] for answer in record.answers]
        self.posted = [Event(point(result), topic, None, value, result, None) for topic, value, result in ran]
        self.requests = list(traceable(self))

    def index_sightings(self):
        record = self.record
        seen = [(m.time, point(self.parsed.get(m.value) or json.loads(m.value))) for m in record.seen_live]
        seen += [(m.time, point(self.unpacked[m.value][1])) for m in record.posted_live]
        seen += [(answer.end, point(answer.result)) for answer in record.answers]
        seen += [(read.end, read.point) for read in record.reads if read.point]
        seen += [(snapshot.end, (snapshot.epoch, inf)) for snapshot in record.snapshots]
        seen.sort()
        self.seen_times = [time for time, _ in seen]
        self.seen_points = list(accumulate((at for _, at in seen), max, initial=START))

    def index_starts(self):
        record = self.record
        sent_at = {sent.stamp: sent.start for sent in record.sent if sent.stamp}
        known = (event for event in self.events if event.stamp in sent_at and event.point not in self.guessed)
        self.starts = [(sent_at[event.stamp], event.point) for event in known]
        self.starts += [(answer.start, point(answer.result)) for answer in record.answers]
        self.starts += [(sent.start, at) for lines in self.requests for sent, at in lines if at]
        self.starts.sort()
        self.later_points = list(accumulate((at for _, at in reversed(self.starts)), min, initial=(inf, 0)))[::-1]

    def latest_seen_before(self, time):
        return self.seen_points[bisect_left(self.seen_times, time)]

    def earliest_sent_after(self, time):
        return self.later_points[bisect_left(self.starts, (time,))]

    def rows_between(self, key, first, last):
        """Every value that a row has from just after one point to just after another."""
        versions = self.versions.get(key, [])
        low, high = (bisect_right(versions, at, key=lambda version: version[0]) for at in (first, last))
        return [versions[n - 1][1] if n else None for n in range(low, high + 1)]


def durable(history):
    final = {(m.topic, m.partition, m.offset): (m.key, m.value) for m in history.record.results + history.record.posted}
    # Beside foreign records, a result that Kafka lost may come back at another offset.
    moved = {(*place[:2], *result) for place, result in final.items() if place[:2] in history.record.disturbed}
    for m in history.record.seen_live + history.record.posted_live:
        if (m.topic, m.partition, m.key, m.value) in moved:
            continue
        if final.get((m.topic, m.partition, m.offset)) != (m.key, m.value):
            yield f"{m} is gone or changed"
    for answer in history.record.answers:
        event = history.at_point.get(point(answer.result))
        if not event or event.place or (event.topic, event.value, event.result) != answer[2:]:
            yield f"the HTTP answer {answer.result} is {event and event.result} in the end"


def one_result_each(history):
    for place in history.sources.keys() | history.results.keys():
        inputs, results = [m.offset for m in history.sources[place]], history.results[place]
        if inputs != [history.parsed[m.value]["offset"] for m in history.kept[place]]:
            yield f"{place}: the {len(results)} results do not name the {len(inputs)} inputs in order"
        forged = {offset for *where, offset in history.record.forged if where == [f"{place[0]}.results", place[1]]}
        for number, m in zip((offset for offset in count() if offset not in forged), results):
            if m.offset != number or (m.key and m.key.decode()) != history.parsed[m.value].get("id"):
                yield f"the result due at offset {number} is {m}"


def applied_once(history):
    """A source record runs once, and stands for a send. Only a stock producer may write its own send twice."""
    for at in history.lost.keys() - history.at_point.keys():
        yield f"{history.lost[at]} has no source record, and no send that Kafka may have lost"
    for place, results in history.kept.items():
        named = Counter(history.parsed[m.value]["offset"] for m in results)
        yield from (f"{place}: the record at {offset} ran {times} times" for offset, times in named.items() if times > 1)
    yield from (f"no producer of this check wrote {m}" for m in history.record.sources if not m.stamp)
    yield from posted_once(history)
    yield from produced_once(history)


def produced_once(history):
    """A send may have several copies only if the brokers say that one producer wrote them all, to one partition."""
    copies = defaultdict(list)
    for event in history.events:
        if event.stamp:
            copies[event.stamp].append(event)
    for sent in (sent for sent in history.record.sent if sent.stamp):
        ran = copies.pop(sent.stamp, [])
        if (sent.fate == "refused") if ran else (sent.fate == "accepted" and not history.record.sources_may_lose):
            yield f"ran {len(ran)} times, but was {sent.fate}: {sent.topic} {sent.value and sent.value[:150]}"
        if any((event.topic, event.value) != (sent.topic, sent.value) for event in ran):
            yield f"what was sent to {sent.topic} {sent.place} ran as another event"
        if len(ran := [event for event in ran if event.point not in history.lost]) > 1:
            writers = {(event.place[0], history.record.writers.get((event.topic, *event.place), -1)) for event in ran}
            if len(writers) > 1 or min(writers)[1] < 0:
                yield f"{sent.topic} holds one send at {[event.place for event in ran]}, written by {writers}"
    for event, *_ in copies.values():
        yield f"{event.topic} {event.place} ran, and was never sent"


def input_order(history):
    for place, results in history.results.items():
        for first, second in pairwise(point(history.parsed[m.value]) for m in results):
            if first >= second:
                yield f"{place}: {second} follows {first}"
    for first, second in pairwise(history.record.answers):
        if first.start == second.start and point(first.result) >= point(second.result):
            yield f"a batch ran {second.result} before {first.result}"
    yield from first_part(history)


def serial(history):
    points = {point(result) for result in history.parsed.values()} | {event.point for event in history.posted}
    if len(points) != len(history.record.results) + len(history.posted):
        yield "two results share an epoch and position"
    for event, expected in zip(history.events, history.expected):
        if model.outcome(event.result) != expected:
            yield f"{event.result} should be {expected}: {event.topic} {event.value and event.value[:250]}"


def real_time(history):
    for start, at in history.starts:
        if at <= (seen := history.latest_seen_before(start)):
            yield f"the event at {at} was sent after {seen} was seen"
    observers = [(read.start, read.point) for read in history.record.reads if read.point]
    for start, at in observers + [(snapshot.start, (snapshot.epoch, inf)) for snapshot in history.record.snapshots]:
        if at < (seen := history.latest_seen_before(start)):
            yield f"the read or snapshot at {at} began after {seen} was seen"


def reads(history):
    for read in history.record.reads:
        first = read.point or history.latest_seen_before(read.start)
        last = read.point or history.earliest_sent_after(read.end)
        for key, row in read.rows.items():
            if row not in (allowed := history.rows_between(key, first, last)):
                yield f"a read between {first} and {last} saw {key} as {row}, not one of {allowed[:3]}"


def snapshots(history):
    for snapshot in history.record.snapshots:
        end = (snapshot.epoch, inf)
        keys = {key for key, versions in history.versions.items() if versions[0][0] <= end}
        for key in keys | snapshot.rows.keys():
            if [snapshot.rows.get(key)] != (allowed := history.rows_between(key, end, end)):
                yield f"snapshot {snapshot.epoch} has {key} as {snapshot.rows.get(key)}, not {allowed}"


def resume_offsets(history):
    for checkpoint in history.record.checkpoints:
        lacks = {(source["stream"], source["partition"]): source["offset"] for source in checkpoint["sources"]}
        for event in (event for event in history.events if event.place):
            partition, offset = event.place
            if (event.point[0] <= checkpoint["epoch"]) != (offset < lacks.get((event.topic, partition), 0)):
                yield f"checkpoint {checkpoint['epoch']} is wrong about {event.topic} {event.place} at {event.point}"


def money_conserved(history):
    record = history.record
    whole, usual = model.money(genesis(record.crowd)), model.money(genesis())
    # A read of the crowd takes only a sample of it.
    views = [(read, usual) for read in record.reads if read.point and not any(map(is_of_crowd, read.rows))]
    for view, total in [(snapshot, whole) for snapshot in record.snapshots] + views:
        if (found := model.money({key: row for key, row in view.rows.items() if row})) != total:
            yield f"{view[2]} holds {found}, not {total}"


def progress(history):
    yield from history.record.incidents


CHECKS = (
    durable, one_result_each, applied_once, input_order, serial, real_time, reads, snapshots, resume_offsets,
    money_conserved, posted_topic, same_answer, one_request_a_key, key_window, progress,
)  # fmt: skip


def judge(record):
    """Returns the first few violations of each promise that was broken."""
    history = History(record)
    return {check.__name__: found for check in CHECKS if (found := list(islice(check(history), 5)))}
