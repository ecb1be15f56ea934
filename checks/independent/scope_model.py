"""The load and the serial model of tools/desk. It has no indexes: every look-up goes through the table's rows."""

import json
import random
from collections.abc import Callable
from itertools import count
from pathlib import Path
from typing import Any, NamedTuple

from output_models import Draw, Model, rejected

TABLES, PARENTS, NUMBERS, TEAMS = ("users", "notes", "leases", "lines"), 12, range(-6, 7), 4
NAMES = ["", "a", "a\0", "a\0b", "ab", "A", "a,b", "a+b c", "é☕", "%2C", "x" * 300, *(f"n{it}" for it in range(60))]
MOST_ROWS, MOST_LOOK_UPS, LONGEST_ENTRY = 1000, 100, 1024
Key = tuple[int, int]


class Row(NamedTuple):
    name: str | None
    team: int
    rank: int


Table = dict[Key, Row]


def cells(row: dict) -> tuple[Key, Row]:
    return (row["parent"], row["number"]), Row(row["name"], row["team"], row["rank"])


def starting_rows() -> Table:
    return {(parent, number): Row(f"n{5 * parent + number}" if number else None, (parent + number) % TEAMS, -number) for parent in range(PARENTS) for number in range(4)}


def place(by: str, row: tuple[Key, Row]) -> tuple[int, Key]:
    return row[1].rank * (by in ("team", "pair")), row[0]


def matching(rows: Table, by: str, value: Any, descends: bool = False) -> list[tuple[Key, Row]]:
    """The rows under a parent or of an index's value, in their order."""
    values: dict[str, Callable] = {"parent": lambda key, _: key[0], "name": lambda _, row: row.name, "level": lambda *_: 0}
    value_of = (values | {"team": lambda _, row: row.team, "pair": lambda key, row: [key[0], row.team]})[by]
    return sorted((it for it in rows.items() if value_of(*it) == value), key=lambda it: place(by, it), reverse=descends)


def run_step(rows: Table, kind: str, words: Any) -> list[tuple[Key, Row | None]]:
    found: list = []
    if kind == "get":
        found = [(tuple(words), rows.get(tuple(words)))]
    elif kind in ("write", "write_unnamed"):
        rows.pop(tuple(words[0]), None)
        rows |= {tuple(words[0]): Row(**words[1])} if words[1] else {}
    elif kind == "append":
        found = matching(rows, "parent", words[0], True)[:1]
        rows[words[0], found[0][0][1] + 1 if found else 0] = Row(**words[1])
    elif kind == "take":
        for key, _ in (found := matching(rows, "parent", *words[:2])[: words[2]]):
            del rows[key]
    elif kind == "scan":
        (parent, low), high, descends, most = words
        found = [it for it in matching(rows, "parent", parent, descends) if low <= it[0][1] < high][:most]
    elif kind == "follow":
        key = tuple(words[0])
        for _ in range(words[1]):
            found.append((key, row := rows.get(key)))
            key = (row.team, row.rank) if row else (key[0], key[1] + 1)
        rows |= {key: row._replace(rank=-row.rank) for key, row in found[-1:] if row}
    elif kind == "swap" and (row := rows.get(key := tuple(words[0]))):
        rows |= {other: its._replace(name=row.name) for other, its in matching(rows, "name", words[1])[:1]}
        rows[key] = row._replace(name=words[1])
    elif kind == "find":
        found = matching(rows, "name", words)[:1] + [(key, None) for key, _ in matching(rows, "name", words)[:5]]
    elif kind in ("pair", "team"):
        value, descends, most = words
        found = matching(rows, kind, value, descends)[:most] + [(key, None) for key, _ in matching(rows, kind, value)[:most]]
    return found


def run_script(script: dict, before: Table) -> tuple[dict, Table]:
    """Returns the members that the result must have, and the table afterwards."""
    rows, found = dict(before), []
    for [(kind, words)] in (step.items() for step in script["steps"]):
        # Finding the oldest tick is a look-up too.
        if kind == "follow" and words[1] + (script["table"] == "leases") > MOST_LOOK_UPS:
            return rejected("too_many_look_ups"), before
        if kind == "fail" or kind in ("take", "scan", "pair", "team") and words[-1] > MOST_ROWS:
            return rejected("failed" if kind == "fail" else "too_large"), before
        found.append([[list(key), row and row._asdict()] for key, row in run_step(rows, kind, words)])
    old, new = ({key: row.name for key, row in it.items() if row.name is not None and script["table"] != "lines"} for it in (before, rows))
    if any(len(name) > LONGEST_ENTRY for name in new.values()):
        return rejected("too_large"), before
    if script["leaves"] and old != new:
        return rejected("undeclared_access"), before
    if len(set(new.values())) < len(new):
        return rejected("not_unique"), before
    return {"status": "applied", "found": found}, rows


class Desk(Model):
    name, streams, outputs = "desk", ["scripts"], {"echoes": 3}
    tables = {table: (2, {}) for table in TABLES}

    def __init__(self) -> None:
        super().__init__({})
        self.version, self.emits = 1, False

    def write_tables(self, folder: Path) -> None:
        folder.mkdir(parents=True)
        (folder / "ticks.csv").write_text("clock,number,count\n0,0,0\n")
        lines = [f"{parent},{number},{row.name or ''},{row.team},{row.rank}\n" for (parent, number), row in starting_rows().items()]
        for table in TABLES:
            (folder / f"{table}.csv").write_text("parent,number,name,team,rank\n" + "".join(reversed(lines)))

    def indexes(self, table: str) -> list[str]:
        return ["pair"] * (self.version > 1) if table == "lines" else ["name", "pair"] + ["team"] * (self.version > 1)

    def load(self, seed: int, name: str) -> Draw:
        dice, numbers = random.Random(f"{seed} {name}"), count()

        def key() -> list[int]:
            return [dice.randrange(dice.choice((2, PARENTS))), dice.choice(NUMBERS)]

        def any_name() -> str:
            return dice.choice(NAMES[: dice.choice((4, len(NAMES), len(NAMES)))])

        def row() -> dict:
            return {"name": dice.choice((None, any_name())), "team": dice.randrange(TEAMS), "rank": dice.choice(NUMBERS)}

        def step(table: str, most: int, links: int) -> dict:
            end, indexes = [dice.random() < 0.5, most], self.indexes(table)
            steps: list[tuple[str, Any]] = [(kind, [key(), it]) for kind in ("write", "write_unnamed") for it in (row(), row(), None)]
            steps += [("get", key()), ("follow", [key(), links])]
            steps += [("append", [key()[0], row()]), ("scan", [key(), dice.randrange(-6, 20), *end])] * 2 * (table != "users")
            steps += [("take", [key()[0], end[0], most if most >= MOST_ROWS else most % 3])] * (table != "users")
            steps += [("find", any_name()), ("swap", [key(), any_name()])] * 2 * ("name" in indexes)
            steps += [("pair", [[key()[0], row()["team"]], *end])] * 2 * ("pair" in indexes) + [("team", [row()["team"], *end])] * 2 * ("team" in indexes)
            return dict([dice.choice(steps)])

        def script() -> dict:
            table, luck = dice.choice(TABLES), dice.random()
            steps = [step(table, dice.choice((0, 1, 1, 2, 5, 20)), dice.randint(1, 5)) for _ in range(dice.choice((1, 1, 2, 3, 6)))]
            if luck < 0.03:
                steps.append(step(table, MOST_ROWS + 1, MOST_LOOK_UPS + 1) if luck < 0.02 else {"fail": None})
                # A row that another step has named would not count as a look-up.
                steps = steps[-1:] if "follow" in steps[-1] else steps
            elif luck < 0.045:
                steps = [step(table, MOST_ROWS, MOST_LOOK_UPS)]
            elif luck < 0.05:
                steps = [{"write": [key(), row() | {"name": "y" * (LONGEST_ENTRY + 1)}]}]
            elif luck < 0.15:
                steps.append({"later": [dice.choice((None, 0, 300, 1500)), script()]})
            leaves = table in TABLES[:2] and dice.random() < 0.15
            return {"tag": f"{name}-{next(numbers)}", "table": table, "leaves": leaves, "emits": self.emits, "steps": steps}

        return lambda: ("scripts", str(dice.randrange(16)), json.dumps(script()).encode())
