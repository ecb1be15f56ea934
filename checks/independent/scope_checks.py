"""The judges of scopes.py. One serial run says what every script, page, look-up, export, change and restored ledger must show."""

import json
from bisect import bisect_left, bisect_right
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from math import inf
from typing import Any, NamedTuple

from output_checks import Faults, Judge, Transaction, differences, javas_partition
from output_clients import Record
from scope_model import TABLES, Desk, Key, Row, Table, cells, matching, place, run_script, starting_rows

Point = tuple[float, float]


class Walk(NamedTuple):
    """The successive pages of a parent, or of an index's value."""

    table: str
    by: str
    value: Any
    descends: bool
    limit: int
    pages: list[tuple[Point, dict]]  # Each comes after the newest result that had been seen when it was asked for.


@dataclass
class Views(Record):
    walks: list[Walk] = field(default_factory=list)
    exports: list[tuple[int, dict[str, Table]]] = field(default_factory=list)
    audits: list[tuple[int, dict, dict]] = field(default_factory=list)  # The epoch of a restored ledger, a script, and its result there.


class ScopeJudge(Judge):
    record: Views

    def __init__(self, record: Views, has_feed: bool) -> None:
        super().__init__(record, Desk())
        self.has_feed, self.rows = has_feed, {table: starting_rows() for table in TABLES}
        self.ticks, self.tick_of = 0, dict.fromkeys(starting_rows(), 0)
        self.oldest = sorted({(it.point[0], it.result["oldest_tick"]) for it in self.transactions if it.result.get("oldest_tick") is not None})
        self.waiting: dict[str, tuple[int, dict]] = {}

    def living(self, table: str, oldest: int | None) -> Table:
        return self.rows[table] if oldest is None else {key: row for key, row in self.rows[table].items() if self.tick_of[key] >= oldest}

    def possible(self, table: str, first: int, last: int) -> list[Table]:
        """The table now, as it may look at the time of these epochs. There is one answer if a script has reported that time."""
        if table != "leases":
            return [self.rows[table]]
        before, after = bisect_right(self.oldest, (first, inf)), bisect_left(self.oldest, (last, 0))
        low, high = self.oldest[before - 1][1] if before else 0, self.oldest[after][1] if after < len(self.oldest) else inf
        return [self.living(table, oldest) for oldest in sorted({low} | {tick + 1 for tick in self.tick_of.values() if low <= tick < high})]

    def serial(self) -> Faults:
        """It stops at the first wrong result."""
        views: list[tuple[Point, Faults]] = [((epoch + 1, 0), self.export(epoch, tables)) for epoch, tables in self.record.exports]
        views += [((epoch + 1, 0), self.audit(epoch, script, result)) for epoch, script, result in self.record.audits]
        views += [((page["epoch"], page["position"]), self.page_of(walk, number)) for walk in self.record.walks for number, (_, page) in enumerate(walk.pages)]
        views.sort(key=lambda view: view[0], reverse=True)
        for it in self.transactions:
            while views and views[-1][0] <= it.point:
                yield from views.pop()[1]
            if fault := self.apply(it):
                yield f"{it.value[:500]!r} gave {it.result!s:.500}, but {fault}"
                return
        yield from (fault for _, view in reversed(views) for fault in view)
        inexact = [table for table in TABLES if self.record.audits and not self.counts[f"exact audits of {table}"]]
        yield from (f"no restore of {table} was compared with the serial run" for table in inexact)
        yield from (f"the script {tag} never ran" for tag in self.waiting)
        yield from (f"the epoch and oldest tick {b} follow {a}" for a, b in zip(self.oldest, self.oldest[1:], strict=False) if a[0] == b[0] or a[1] > b[1])

    def apply(self, it: Transaction) -> str | None:
        script, epoch = json.loads(it.value), it.point[0]
        table = script["table"]
        if it.timer:
            due_ms, scheduled = self.waiting.pop(script["tag"], (0, None))
            if scheduled != script or it.result.get("at", inf) < due_ms:
                return f"its timer holds {scheduled} for {due_ms}"
        for before in self.possible(table, epoch, epoch):
            expected, after = run_script(script, before)
            if all(it.result.get(name) == value for name, value in expected.items()):
                break
        else:
            return f"its result should be {expected}"
        self.counts["timers: " * bool(it.timer) + expected.get("reason", "applied")] += 1
        if expected["status"] == "rejected":
            return None if expected["reason"] == "failed" or it.result.get("detail") else "it has no detail"
        if script["emits"]:
            number = str(TABLES.index(table))
            self.expected_emits["echoes", javas_partition(number.encode(), Desk.outputs["echoes"])].append((number, {"tag": script["tag"]}))
        self.ticks += table == "leases"
        self.counts["expired"] += len(self.rows[table]) - len(before)
        # A put makes a new tuple, and renews its row even if that is equal.
        for key in (key for key in before.keys() | after.keys() if before.get(key) is not after.get(key)):
            self.tick_of |= {key: self.ticks} if table == "leases" else {}
            self.expected_changes[table, key] += [(it.point, before.get(key), after.get(key))] * (before.get(key) != after.get(key))
        self.rows[table] = after
        self.waiting |= {later["tag"]: (it.result["at"] + (ms or 0), later) for ms, later in (step["later"] for step in script["steps"] if "later" in step)}
        return None

    def export(self, epoch: int, tables: dict[str, Table]) -> Faults:
        self.counts["exports"] += 1
        for table, found in tables.items():
            # Python's reader of CSV takes an absent name for an empty one.
            if found not in ({key: row._replace(name=row.name or "") for key, row in rows.items()} for rows in self.possible(table, epoch, epoch)):
                yield f"the export of {table} as of epoch {epoch} is not the serial run's"

    def audit(self, epoch: int, script: dict, result: dict) -> Faults:
        if f'"table": "{script["table"]}"' in json.dumps(self.waiting):
            # Timers fire in the restored ledger too, so its entries can only be held against its own rows.
            self.counts["restored, with timers"] += 1
            if "found" not in result or any([key for key, row in it if row] != [key for key, row in it if not row] for it in result["found"]):
                yield f"the ledger that was restored as of {epoch} says {result}"
            return
        rows = self.living(script["table"], result.get("oldest_tick"))
        self.counts[f"restored {script['table']}"] += len(rows)
        self.counts[f"exact audits of {script['table']}"] += 1
        yield from differences({(name := f"{script['table']}, restored as of {epoch}"): result.get("found", [result])}, {name: run_script(script, rows)[0]["found"]})

    def page_of(self, walk: Walk, number: int) -> Faults:
        seen, page = walk.pages[number]
        found, epoch = list(map(cells, page["rows"])), page["epoch"]
        earlier = [cells(row) for _, it in walk.pages[:number] for row in it["rows"]][-1:]

        def follows(row: tuple[Key, Row], others: list[tuple[Key, Row]]) -> bool:
            own, places = place(walk.by, row), [place(walk.by, it) for it in others]
            return all(own < it if walk.descends else own > it for it in places)

        def fits(rows: list[tuple[Key, Row]]) -> bool:
            rows = [it for it in rows if follows(it, earlier)]
            return found == rows[: walk.limit] and bool(page["next"]) == (len(rows) > walk.limit)

        self.counts[f"pages by {walk.by}"] += bool(found)
        if (epoch, page["position"]) <= seen:
            yield f"the page {page} is older than the result at {seen}"
        choices = [matching(rows, *walk[1:4]) for rows in self.possible(walk.table, epoch - (page["position"] == 0), epoch)]
        if not any(map(fits, choices)):
            yield f"page {number} of {walk[:5]} is {page} after {earlier}, where the rows are {choices[0]}"

    def input_order(self) -> Faults:
        last: dict[int, Point] = {}
        for message in self.topics["scripts.results"]:
            result = json.loads(message.value)
            if (point := (result["epoch"], result["position"])) <= last.get(message.partition, (0, -1)):
                yield f"the event at {result['offset']} of partition {message.partition} has overtaken another"
            last[message.partition] = point

    def feed(self) -> Faults:
        """Each change begins where the last has ended, and all but expiries are those of the serial run."""
        found, rows = defaultdict[tuple, list](list), {(table, key): row for table in TABLES for key, row in starting_rows().items()}
        for table, _, change in self.changes:
            before, after = (change[side] and cells(change[side])[1] for side in ("before", "after"))
            key, source = (table, cells(change["before"] or change["after"])[0]), change["source"]
            is_expiry = source["position"] is None and table == "leases" and not after
            found[key] += [((source["epoch"], source["position"]), before, after)] * (not is_expiry)
            self.counts["changes: expiry" if is_expiry else "changes"] += 1
            if rows.get(key) != before:
                yield f"{change} follows a change to {rows.get(key)}"
            rows[key] = after
        yield from differences(found, self.expected_changes if self.has_feed else {})

    def verdict(self) -> dict[str, list[str]]:
        faults = {judge.__name__: list(judge()) for judge in (self.serial, self.inputs, self.input_order, self.emits, self.feed)}
        return {name: found for name, found in (faults | {"progress": self.record.incidents}).items() if found}


def forgeries(record: Views) -> Iterator[tuple[str, Views]]:
    """Falsifies a record that has passed."""

    def edit(old: bytes, new: bytes) -> Views:
        victim = next(it for it in record.topics if it.topic == "scripts.results" and old in it.value)
        return replace(record, topics=[it._replace(value=it.value.replace(old, new, 1)) if it is victim else it for it in record.topics])

    def without_rows(by: str) -> Views:
        return replace(record, walks=[it._replace(pages=[(seen, page | {"rows": page["rows"][1:]}) for seen, page in it.pages]) for it in record.walks if it.by == by])

    yield "a phantom", edit(b'"found":[[]', b'"found":[[[[0,0],null]]')
    yield "a stale look-up", edit(b'"team":1', b'"team":2')
    yield "a name that two rows have", edit(b'"rejected","reason":"not_unique"', b'"applied"')
    yield from ((f"pages by {by} that lack a row", without_rows(by)) for by in ("parent", "name", "pair"))
    yield "a table that no restore shows", replace(record, audits=[it for it in record.audits if it[1]["table"] != "users"])
    yield "an old page", replace(record, walks=[it._replace(pages=[((inf, 0), page) for _, page in it.pages]) for it in record.walks])
    yield "an old export", replace(record, exports=[(epoch // 2, tables) for epoch, tables in record.exports])
