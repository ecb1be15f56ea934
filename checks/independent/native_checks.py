"""Judges the record of native.py. `python native_checks.py FOLDER/record` does so again."""

import json
import pickle
import sys
import time
import zlib
from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from itertools import accumulate, islice
from pathlib import Path
from typing import Any

from confluent_kafka import OFFSET_BEGINNING, Consumer, KafkaError, TopicPartition

import model
from powered import PATIENCE_S
from workload import genesis

Faults = Iterator[str]


def save_the_end(addresses: str, folder: Path) -> None:
    """A new consumer reads every partition from its beginning."""
    consumer = Consumer({"bootstrap.servers": addresses, "group.id": "end", "enable.partition.eof": True, "check.crcs": True})
    left = {(stream + end, n) for stream, count in model.TOPICS.items() for end in ("", ".results") for n in range(count)}
    consumer.assign([TopicPartition(*at, OFFSET_BEGINNING) for at in left])
    kept, deadline = {}, time.monotonic() + PATIENCE_S
    while left:
        if time.monotonic() > deadline:
            raise RuntimeError(f"a new consumer did not reach the end of {sorted(left)}")
        for m in consumer.consume(1000, 0.1):
            if not m.error():
                kept[m.topic(), m.partition(), m.offset()] = ((m.key() or b"").decode(), m.value() or b"", m.timestamp()[1], m.headers())
            elif m.error().code() == KafkaError._PARTITION_EOF:
                left.discard((m.topic(), m.partition()))
            else:
                raise RuntimeError(f"a new consumer got {m.error()}")
    consumer.close()
    (folder / "end").write_bytes(pickle.dumps(dict(sorted(kept.items()))))


class Record:
    """A place is a topic, a partition and an offset. `lines[word]` lists (client, time, place, the other words)."""

    def __init__(self, folder: Path) -> None:
        self.folder, self.kept = folder, pickle.loads((folder / "end").read_bytes())
        self.events = {place: record for place, record in self.kept.items() if place[0] in model.TOPICS}
        self.lines: dict[str, list[tuple]] = defaultdict(list)
        self.histories: dict[str, list[tuple]] = defaultdict(list)
        self.failures = []
        for path in folder.glob("*.out"):
            client = path.stem
            for line in path.read_text().split("\n")[:-1]:
                word, ms, *rest = line.split()
                if word == "failed":
                    self.failures.append(f"{client}: {line}")
                    continue
                place = (rest[0], *map(int, rest[1:3]))
                self.lines[word].append((client, int(ms), place, rest[3:]))
                self.histories[client].append((word, int(ms), place))

    def sent(self) -> Iterator[tuple[str, str, int, bytes]]:
        for path in self.folder.glob("*.in"):
            for topic, key, ms, value in (line.split(" ") for line in path.open()):
                yield topic, key, int(ms), bytes.fromhex(value)

    def result(self, place: tuple) -> dict:
        key, value, *_ = self.kept.get((place[0].removesuffix(".results") + ".results", *place[1:]), ("", '{"epoch":-1,"position":-1}'))
        return json.loads(value) | {"key": key}


def turn(result: dict) -> tuple[int, int]:
    return result["epoch"], result["position"]


def highest_before(seen: list[tuple], least: Any) -> Callable:
    """From pairs of a time and a value, makes a function that gives the highest value before a time."""
    seen = sorted(seen)
    times, highest = [ms for ms, _ in seen], list(accumulate((value for _, value in seen), max, initial=least))
    return lambda ms: highest[bisect_left(times, ms)]


def highest_offsets(lines: list[tuple]) -> dict[tuple, Callable]:
    seen = defaultdict(list)
    for _, ms, place, _ in lines:
        seen[place[:2]].append((ms, place[2]))
    return defaultdict(lambda: lambda _: -1, {at: highest_before(pairs, -1) for at, pairs in seen.items()})


def no_errors(record: Record) -> Faults:
    yield from record.failures
    answered = {key for *_, (key,) in record.lines["acked"]}
    yield from (f"{key} was never acknowledged" for _, key, _, _ in record.sent() if key not in answered)


def acknowledged(record: Record) -> Faults:
    """Kafka may confirm a repeated batch without an offset."""
    keys = {(*place[:2], key) for place, (key, *_) in record.events.items()}
    for _, ms, place, (key,) in record.lines["acked"]:
        if (*place[:2], key) not in keys or place[2] >= 0 and record.events.get(place, [None])[0] != key:
            yield f"{key} was acknowledged for {place} at {ms}, which holds {record.events.get(place, [None])[0]}"


def once_in_order(record: Record) -> Faults:
    last: dict[tuple, int] = {}
    seen = set()
    for place, (key, *_) in record.events.items():
        producer, _, number = key.partition(":")
        if producer.startswith("once") and (key in seen or int(number) <= last.get((producer, place[:2]), 0)):
            yield f"{key} at {place} is doubled or out of order"
        last[producer, place[:2]] = int(number)
        seen.add(key)


def as_sent(record: Record) -> Faults:
    sent = {key: (topic, value, ms, [("key", key.encode())]) for topic, key, ms, value in record.sent()}
    yield from (f"nobody sent what {place} holds as {key}" for place, (key, *rest) in record.events.items() if sent.get(key) != (place[0], *rest))


def serial(record: Record) -> Faults:
    ledger, last = model.Ledger(genesis()), None
    offsets: Counter = Counter()
    if len(record.kept) != 2 * len(record.events):
        yield f"{len(record.events)} events have {len(record.kept) - len(record.events)} results"
    for result, place in sorted(((record.result(place), place) for place in record.events), key=lambda pair: turn(pair[0])):
        due = ledger.run(place[0], record.events[place][1])
        is_in_turn = turn(result) != last and result.get("offset") == place[2] == offsets[place[:2]]
        if not is_in_turn or model.outcome(result) != due or result["key"] != due.get("id", ""):
            yield f"{place} has the result {result}, but offset {offsets[place[:2]]} and {due} were due"
        offsets[place[:2]], last = place[2] + 1, turn(result)


def real_time(record: Record) -> Faults:
    turns = {place: turn(record.result(place)) for place in record.kept}
    seen = highest_before([(ms, turns[place]) for _, ms, place, _ in record.lines["read"] if place in turns and place not in record.events], (-1, -1))
    yield from (f"{key} ran before a result that was seen before it was sent" for place, (key, _, ms, _) in record.events.items() if turns[place] <= seen(ms))


def same_bytes(record: Record) -> Faults:
    sums = {place: str(zlib.crc32(value)) for place, (_, value, *_) in record.kept.items()}
    batches: dict[tuple, tuple] = {}
    yield from (f"{client} read other bytes from {place} at {ms}" for client, ms, place, (crc,) in record.lines["read"] if sums.get(place) != crc)
    for _, ms, place, (crc, node) in record.lines["batch"]:
        if (first := batches.setdefault(place, (crc, node, ms)))[0] != crc:
            yield f"the batch at {place} was {first}, and then {crc, node, ms}"


def fresh_ends(record: Record) -> Faults:
    known = highest_offsets(record.lines["acked"] + record.lines["read"])
    for _, _, place, (asked, node) in record.lines["end"]:
        if place[2] <= known[place[:2]](int(asked)):
            yield f"{node} named the end {place} at {asked}, when offset {known[place[:2]](int(asked))} was known"


def unread(record: Record) -> Faults:
    read = defaultdict(set)
    for client, _, place, _ in record.lines["read"]:
        read[client.partition(".")[0]].add(place)
    for group, places in read.items():
        if missed := record.kept.keys() - places:
            yield f"{group} missed {len(missed)} records, such as {min(missed)}"


def consumers(record: Record) -> Faults:
    """Only a partition that is assigned anew may be read again, and only from its group's confirmed commit."""
    yield from unread(record)
    for client, history in record.histories.items():
        due: dict[tuple, int] = {}
        group = client.partition(".")[0]
        committed = highest_offsets([line for line in record.lines["committed"] if line[0].partition(".")[0] == group])
        least: Counter = Counter()
        for word, ms, place in history:
            if word == "assigned":
                due.pop(place, None)
                least[place] = committed[place](ms)
            elif word == "read":
                if due.get(place[:2], place[2]) != place[2] or place[2] < least[place[:2]]:
                    yield f"{client} read {place} at {ms}; {due.get(place[:2])} was due, and {least[place[:2]]} committed"
                due[place[:2]] = place[2] + 1


JUDGES = (no_errors, acknowledged, once_in_order, as_sent, serial, real_time, same_bytes, fresh_ends, consumers)


def show_waits(record: Record) -> None:
    """The longest waits that ended in each step: a producer's for an acknowledgement, and a consumer's behind the quickest."""
    steps = [(name, int(ms)) for name, ms in map(str.split, (record.folder / "steps").read_text().splitlines())]
    starts, sent = [ms for _, ms in steps], {key: ms for _, key, ms, _ in record.sent()}
    first: dict[tuple, int] = {}
    waits: dict[int, Counter] = defaultdict(Counter)
    for _, ms, place, _ in record.lines["read"]:
        first[place] = min(ms, first.get(place, ms))
    for word in ("acked", "read"):
        for client, ms, place, (key,) in record.lines[word]:
            began = sent[key] if word == "acked" else first[place]
            longest = waits[bisect_left(starts, ms)]
            longest[client] = max(longest[client], ms - began)
    for number, (name, _) in enumerate(steps, 1):
        assigned = {client for client, ms, _, _ in record.lines["assigned"] if bisect_left(starts, ms) == number}
        print(f"{name}:", ", ".join(f"{client} {ms / 1000:.1f}" + "*" * (client in assigned) for client, ms in sorted(waits[number].items())))
    print("These are the longest waits in seconds. A star marks a consumer that was assigned partitions.")


def judge(folder: Path) -> int:
    record = Record(folder)
    show_waits(record)
    repeats = len(record.events) - len({key for key, *_ in record.events.values()})
    print(f"{len(record.events)} events, of which {repeats} are repeats;", {word: len(lines) for word, lines in record.lines.items()})
    found = {check.__name__: list(islice(check(record), 5)) for check in JUDGES}
    for name, faults in found.items():
        print(f"{name}: {'BROKEN' if faults else 'held'}", *faults, sep="\n    ")
    return int(any(found.values()))


if __name__ == "__main__":
    sys.exit(judge(Path(sys.argv[1])))
