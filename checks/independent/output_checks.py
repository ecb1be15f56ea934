"""The judges of outputs.py. One serial run says what every output, feed, marker, page and snapshot must hold."""

import base64
import json
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from dataclasses import replace
from itertools import zip_longest
from math import inf
from typing import Any, NamedTuple

from clients import Message
from output_clients import FEED_PARTITIONS, Record, State, keyed_topics, stamp_of
from output_models import Broken, Model, millis

# How far behind an event's sending its time may be: as far as a clock may be off without an alert.
LAG_MS = 5000
Faults = Iterator[str]


class Transaction(NamedTuple):
    point: tuple[int, int]
    stream: str
    value: bytes
    result: dict
    timer: str | None
    is_posted: bool


def javas_partition(key: bytes, partitions: int) -> int:
    """Kafka's murmur2."""
    factor, mask, whole = 0x5BD1E995, 0xFFFFFFFF, len(key) // 4 * 4
    state = 0x9747B28C ^ len(key)
    for at in range(0, whole, 4):
        word = int.from_bytes(key[at : at + 4], "little") * factor & mask
        state = (state * factor ^ (word ^ word >> 24) * factor) & mask
    if whole < len(key):
        state = (state ^ int.from_bytes(key[whole:], "little")) * factor & mask
    state = (state ^ state >> 13) * factor & mask
    return ((state ^ state >> 15) & 0x7FFFFFFF) % partitions


def payload(text: bytes) -> dict:
    """Without any schema, and with a notice's time in ms."""
    value = json.loads(text)
    return with_millis(value.get("payload", value))


def with_millis(value: dict) -> dict:
    return value | {"at": millis(value["at"])} if "at" in value else value


def differences(found: dict[Any, list], expected: dict[Any, list]) -> Faults:
    for name in found.keys() | expected.keys():
        pairs = enumerate(zip_longest(found.get(name, []), expected.get(name, [])))
        yield from [f"record {number} of {name} is {it}, and should be {right}" for number, (it, right) in pairs if it != right][:1]


class Judge:
    """`serial` comes first, and notes what the later judges expect."""

    def __init__(self, record: Record, model: Model) -> None:
        self.record, self.model, self.counts = record, model, Counter[str]()
        self.at = {message[1:4]: message for message in record.topics}
        self.topics: dict[str, list[Message]] = defaultdict(list)
        for place in sorted(self.at):
            self.topics[place[0]].append(self.at[place])
        self.changes = [(table, it, payload(it.value)) for table in model.tables for it in self.topics[f"{table}.changes"]]
        self.found_markers = [payload(it.value) for it in self.topics[f"{model.name}.epochs"]]
        self.feed_since = min([record.feed_is_on_after + 1] + [marker["epoch"] for marker in self.found_markers[:1]])
        self.transactions = sorted(self.gather(), key=lambda it: it.point)
        self.times = {(change["source"]["epoch"], change["source"]["ts_ms"]) for _, _, change in self.changes}
        self.times |= {(it.point[0], it.result["at"]) for it in self.transactions if "at" in it.result and "repeat" not in it.result}
        self.expected_emits: dict[tuple, list] = defaultdict(list)
        self.expected_changes: dict[tuple, list] = defaultdict(list)

    def gather(self) -> Iterator[Transaction]:
        for stream in self.model.streams:
            for message in self.topics[f"{stream}.results"]:
                result = payload(message.value)
                if source := self.at.get((stream, message.partition, result["offset"])):
                    yield Transaction((result["epoch"], result["position"]), stream, source.value, result, None, False)
            for it in (json.loads(message.value) for message in self.topics[f"{stream}.posted"]):
                value = base64.b64decode(it["event_base64"]) if "event_base64" in it else it["event"].encode()
                yield Transaction((it["result"]["epoch"], it["result"]["position"]), stream, value, with_millis(it["result"]), it.get("timer"), True)

    def serial(self) -> Faults:
        """Results, firings, pages and snapshots are those of one serial run. It stops at the first wrong result."""
        model, times, now_ms = self.model, dict(self.times), 0
        views: list[tuple[int, Any]] = [(state.epoch + 1, self.state(state)) for state in self.record.states]
        views += [(page[3]["epoch"], self.page(*page)) for page in self.record.pages]
        views.sort(key=lambda view: -view[0])
        self.holds: dict[int, set] = defaultdict(set)

        def look(epoch: float) -> Faults:
            while views and views[-1][0] <= epoch:
                yield from views.pop()[1]

        for it in self.transactions:
            yield from look(it.point[0])
            # An epoch that shows no time has only rejections, and each of those holds at an earlier time too.
            now_ms, model.written, model.emitted = times.get(it.point[0], now_ms), {}, []
            try:
                expected = {"repeat": None, "body_differs": None} | model.run(it.stream, it.value, now_ms, it.timer)
                if any(it.result.get(name) != value for name, value in expected.items()):
                    raise Broken(f"its result should be {expected}")
            except Broken as why:
                yield f"{it._replace(value=it.value[:300])}: {why}"
                return
            self.counts["timers: " * bool(it.timer) + str("repeat" if expected["repeat"] else expected.get("reason") or expected.get("state", "applied"))] += 1
            for topic, key, value in model.emitted:
                self.expected_emits[topic, javas_partition(key.encode(), model.outputs[topic])].append((key, value))
            for row, before in model.written.items():
                if row[0] == "holds":
                    self.holds[row[1][0]].add(row)
                if (after := model.rows.get(row)) != before and it.point[0] >= self.feed_since:
                    self.expected_changes[row].append((it.point, "d" if not after else "u" if before else "c", before, after))
        yield from look(inf)
        yield from (f"the timer {name} never fired" for name, (due_ms, _) in model.timers.items() if due_ms <= self.record.timers_are_done_by_ms)
        yield from (f"the enqueued {queue[0]} never ran" for queue in model.queues.values() if queue)

    def state(self, state: State) -> Faults:
        self.counts[f"states of {state.origin}"] += 1
        if wrong := state.rows.items() ^ self.model.rows.items():
            yield f"{state.origin} as of epoch {state.epoch} and the serial run differ in {sorted(wrong)[:4]}"
        if state.timers is not None:
            timers, queues = {}, defaultdict(list)
            for row in sorted(state.timers, key=lambda row: row["name"]):
                if row["name"].startswith("~"):
                    queues[row["name"].partition(":")[2]].append(json.loads(row["event"]))
                else:
                    timers[row["name"]] = (int(row["due_ms"]), json.loads(row["event"]))
            if timers != self.model.timers or queues != {key: list(queue) for key, queue in self.model.queues.items() if queue}:
                yield f"{state.origin} as of epoch {state.epoch} has other timers than the serial run"

    def page(self, card: int, descends: bool, limit: int, answer: dict) -> Faults:
        rows = sorted((self.model.rows[key] for key in self.holds[card] if key in self.model.rows), reverse=descends)
        self.counts["pages with rows"] += bool(rows)
        if [self.model.read("holds", row)[1] for row in answer["rows"]] != rows[:limit] or bool(answer["next"]) != (len(rows) > limit):
            yield f"the page {answer} should have the first {limit} of {rows}"

    def inputs(self) -> Faults:
        """Every record has one result, and whatever was acknowledged or answered is there. Nothing ran that nobody sent."""
        for sent in self.record.acknowledged:
            if sent[1:4] not in self.at or (self.at[sent[1:4]].value or b"") != (sent.value or b""):
                yield f"the acknowledged event at {sent[1:4]} is gone"
        for stream in self.model.streams:
            answered = [(it.partition, json.loads(it.value)["offset"]) for it in self.topics[f"{stream}.results"]]
            yield from differences({stream: answered}, {stream: [it[2:4] for it in self.topics[stream]]})
        posted = {it.point: it for it in self.transactions if it.is_posted and not it.timer}
        for _, stream, value, answer in self.record.posts:
            if answer and posted.get((answer["epoch"], answer["position"]), ())[1:4] != (stream, value, with_millis(answer)):
                yield f"the answer {answer} is not in {stream}.posted"
        unsent = Counter(it[1:3] for it in posted.values()) - Counter(post[1:3] for post in self.record.posts)
        yield from (f"{event} ran more often than it was posted" for event in unsent)
        yield from (f"two results are at {point}" for point, count in Counter(it.point for it in self.transactions).items() if count > 1)

    def outcomes(self) -> Faults:
        """A look-up gives all of its id's first result. The model knows only some of a result's members."""
        firsts = {earlier.result.get("id"): earlier.result for earlier in reversed(self.transactions) if earlier.stream == "card_events"}
        for answer, outcome in self.record.outcomes:
            self.counts["outcomes"] += 1
            first = firsts.get(answer["id"], {}) if answer.get("reason") == "id_reused" else with_millis(answer)
            if with_millis(outcome) != {name: value for name, value in first.items() if name not in ("epoch", "position", "partition", "offset", "repeat", "body_differs")}:
                yield f"the look-up of {answer} gave {outcome}"

    def own_topics(self) -> Faults:
        """Each result has its event's header. Each malformed event has one dead letter, with its bytes and that header."""
        for stream in self.model.streams * self.record.has_own_topics:
            for source, result in zip(self.topics[stream], self.topics[f"{stream}.results"], strict=False):
                if not source.stamp or result.stamp != source.stamp:
                    yield f"{result} lacks the header {source.stamp}"
            dead = [it.value or b"" for it in self.transactions if it.stream == stream and it.result.get("reason") == "malformed"]
            found = sorted((it.value or b"", (it.stamp or b"").decode()) for it in self.topics[f"{stream}.dead-letters"])
            self.counts["dead letters"] += len(found)
            if len(found) < len(dead):
                yield f"dead letter {len(found)} of {stream} is None, but {len(dead)} are due"
            else:
                yield from differences({stream: found}, {stream: sorted((value, stamp_of(value)) for value in dead)})

    def emits(self) -> Faults:
        found = defaultdict(list)
        for message in (message for topic in self.model.outputs for message in self.topics[topic]):
            found[message[1:3]].append((message.key.decode(), payload(message.value)))
            self.counts["emitted"] += 1
        yield from differences(found, self.expected_emits)

    def feed(self) -> Faults:
        found, last = defaultdict(list), dict[tuple, tuple]()
        for table, message, change in self.changes:
            before, after = (change[side] and self.model.read(table, change[side]) for side in ("before", "after"))
            source, key, cells = change["source"], (before or after)[0], change["before"] or change["after"]
            point = (source["epoch"], source["position"])
            found[key].append((point, change["op"], before and before[1], after and after[1]))
            self.counts[f"changes: {change['op']}"] += 1
            columns = {name: cells[name] for name in list(self.model.tables[table][1])[: len(key[1])]}
            plain = json.dumps(columns, separators=(",", ":"), ensure_ascii=False).encode()
            if payload(message.key) != columns or message.partition != javas_partition(plain, FEED_PARTITIONS):
                yield f"{message} has the wrong key or partition"
            if (source["connector"], source["name"], source["table"]) != ("ledgerline", self.model.name, table):
                yield f"{message} has the wrong source"
            if point < last.get(message[1:3], point):
                yield f"{message} is out of order"
            last[message[1:3]] = point
        yield from differences(found, self.expected_changes)

    def markers(self) -> Faults:
        by_epoch: dict[int, Counter] = defaultdict(Counter)
        for table, message, change in self.changes:
            by_epoch[change["source"]["epoch"]][table, message.partition] += 1
        exported = {state.epoch for state in self.record.states if state.origin == "an export" and state.epoch >= self.feed_since}
        marked, so_far = [marker["epoch"] for marker in self.found_markers], Counter[tuple]()
        yield from differences({"the markers": marked}, {"the markers": sorted({*marked, *by_epoch, *exported})})
        for marker in self.found_markers:
            so_far += (own := by_epoch[marker["epoch"]])
            places = {table: [(table, number) for number in range(FEED_PARTITIONS)] for table in self.model.tables}
            interruptions = sum(epoch < marker["epoch"] for epoch in self.record.restored_after)
            expected = {table: (sum(own[it] for it in its), [so_far[it] for it in its], interruptions) for table, its in places.items()}
            found = {it["data_collection"]: (it["event_count"], it["counts"], it["interruptions"]) for it in marker["data_collections"]}
            if (marker["status"], marker["id"], marker["event_count"], found) != ("END", str(marker["epoch"]), own.total(), expected):
                yield f"the marker {marker} should count {expected}"

    def never_taken_back(self) -> Faults:
        for message in self.record.seen:
            final = self.at.get(message[1:4])
            if not final or (final.key or b"", final.value) != (message.key or b"", message.value):
                yield f"a consumer saw {message}, where there is now {final}"

    def never_skipped(self) -> Faults:
        """A reader's offsets leap at most once for each restore, by 2^32 or more, and over no record."""
        leaps = sorted(set(self.record.leaps))
        for topic, number, due, got in leaps:
            self.counts["leaps"] += 1
            skipped = [message.offset for message in self.topics[topic] if message.partition == number and due <= message.offset < got]
            if skipped or got - due < 2**32:
                yield f"a reader of {topic}-{number} went from {due} to {got}, past the records at {skipped[:5]}"
        for (topic, number), count in Counter(leap[:2] for leap in leaps).items():
            if count > len(self.record.restored_after):
                yield f"{topic}-{number} leapt {count} times in {len(self.record.restored_after)} restores"

    def calendar(self) -> Faults:
        """An epoch has one time, which never runs backwards, is not ahead of the real one, and is not stale."""
        rising, times = sorted(self.times), dict(self.times)
        yield from (f"the epoch and time {b} follow {a}" for a, b in zip(rising, rising[1:], strict=False) if a[0] == b[0] or a[1] > b[1])
        topics = keyed_topics(self.model)
        for message in (message for message in self.record.seen if message.topic in topics):
            value = payload(message.value)
            if value.get("at", value.get("source", {}).get("ts_ms", 0)) > 1000 * (message.time + self.record.clock_offset_s):
                yield f"{message} was seen before its time"
        for sent, _, _, answer in self.record.posts:
            if answer and (lag_ms := 1000 * (sent + self.record.clock_offset_s) - times.get(answer["epoch"], inf)) > LAG_MS:
                yield f"{answer} ran at a time that was {lag_ms:.0f} ms before it was sent"

    def verdict(self) -> dict[str, list[str]]:
        judges = (self.serial, self.inputs, self.outcomes, self.own_topics, self.emits, self.feed, self.markers, self.never_taken_back, self.never_skipped, self.calendar)
        faults = {judge.__name__: list(judge()) for judge in judges} | {"progress": self.record.incidents}
        return {name: found for name, found in faults.items() if found}


def forgeries(record: Record) -> Iterator[tuple[str, Record]]:
    """Falsifies a record of cards that has passed. Each comes with the judge that must object."""

    def forge(topic: str, word: bytes, change: Callable[[Message], list[Message]]) -> Record:
        victim = next(it for it in record.topics if it.topic == topic and word in it.value)
        return replace(record, topics=[it for it in record.topics if it is not victim] + change(victim))

    def edit(topic: str, old: bytes, new: bytes) -> Record:
        return forge(topic, old, lambda it: [it._replace(value=it.value.replace(old, new))])

    for judge, topic, word in (("emits", "notices", b""), ("feed", "holds.changes", b""), ("markers", "cards.epochs", b'"event_count":2'), ("serial", "payouts.posted", b'"timer"')):
        yield judge, forge(topic, word, lambda _: [])
        yield judge, forge(topic, word, lambda it: [it, it._replace(offset=10**9)])
    yield "emits", forge("notices", b"", lambda it: [it._replace(offset=10**9)])
    yield "never_taken_back", edit("notices", b'"state":', b'"state": ')
    yield "never_skipped", replace(record, restored_after=(0,), leaps=[("notices", number, 0, 2**32) for number in {message.partition for message in record.topics}])
    yield "feed", edit("cards.changes", b'"held":"', b'"held":"1')
    yield "calendar", edit("cards.changes", b'"ts_ms":1', b'"ts_ms":2')
    yield "inputs", forge("card_events.results", b"", lambda _: [])
    yield "markers", replace(record, restored_after=(*record.restored_after, 0))
    yield "serial", replace(record, timers_are_done_by_ms=2 * record.timers_are_done_by_ms)
    yield "serial", replace(record, states=[replace(record.states[-1], epoch=record.states[-1].epoch // 2)])
    yield "serial", replace(record, pages=[(*page[:3], page[3] | {"next": not page[3]["next"]}) for page in record.pages])
