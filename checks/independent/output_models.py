"""The applications of outputs.py, each with a load and a serial model. Those follow the documents and the example's own rules."""

import csv
import json
import random
import uuid
from collections import defaultdict, deque
from collections.abc import Callable
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from pathlib import Path
from typing import Any

import model
from workload import Workload, genesis

Key = tuple[str, tuple]  # A table, and a key's columns.
Rows = dict[Key, tuple]  # A row has all its columns, key first.
Draw = Callable[[], tuple[str, str | None, bytes]]  # It gives a stream, a record's key and its value.
WINDOW_MS, MOST_IN_WINDOW, WEEK_S, CARDS = 60_000, 5, 7 * 86_400, 4000


def cents(value: Any) -> int:
    return int(Decimal(str(value)) * 100)


def money(amount: int) -> str:
    return str(Decimal(amount).scaleb(-2))


def millis(text: str) -> int:
    return (datetime.fromisoformat(text) - datetime.fromtimestamp(0, UTC)) // timedelta(milliseconds=1)


def times(value: str | list[str]) -> tuple[int, ...]:
    return tuple(map(millis, json.loads(value) if isinstance(value, str) else value))


class Broken(Exception):
    """An event ran that should not have."""


class Model:
    """One serial run. `written` has the rows that the last event wrote, as they were before it."""

    name: str
    streams: list[str]
    outputs: dict[str, int] = {}  # With their numbers of partitions.
    tables: dict[str, tuple[int, dict[str, Callable]]]  # Those with a feed: the length of the key, and how to read each column.
    outcomes: dict[str, tuple[bytes, dict]]  # Each id's first event and result, in a model that runs ids once.

    def __init__(self, rows: Rows) -> None:
        self.rows = rows
        self.written: dict[Key, tuple | None] = {}
        self.emitted: list[tuple[str, str, dict]] = []
        self.timers: dict[str, tuple[int, dict]] = {}
        self.queues: dict[str, deque[dict]] = defaultdict(deque)

    def put(self, key: Key, *columns: Any) -> None:
        """Without columns, it deletes the row."""
        self.written.setdefault(key, self.rows.pop(key, None))
        if columns:
            self.rows[key] = (*key[1], *columns)

    @classmethod
    def read(cls, table: str, cells: dict) -> tuple[Key, tuple]:
        """Takes a row from JSON or CSV."""
        length, columns = cls.tables[table]
        row = tuple(parse(cells[name]) for name, parse in columns.items())
        return (table, row[:length]), row

    def write_tables(self, folder: Path) -> None:
        raise NotImplementedError

    def load(self, seed: int, name: str) -> Draw:
        raise NotImplementedError

    def run(self, stream: str, value: bytes, now_ms: int, timer: str | None) -> dict:
        """Returns the members that the result must have."""
        raise NotImplementedError


def read_csv(path: Path) -> list[dict]:
    with open(path, newline="") as file:
        return list(csv.DictReader(file))


def tallyway_columns(table: str) -> dict[str, Callable]:
    texts = {"currency", "kind", "status"} | ({"id"} if table == "entries" else set())
    return {name: str if name in texts else int for name in model.COLUMNS[table]}


class Tallyway(Model):
    name, streams = "tallyway", list(model.TOPICS)
    tables = {table: (1, tallyway_columns(table)) for table in model.COLUMNS}

    def __init__(self) -> None:
        self.ledger = model.Ledger(genesis())
        super().__init__({(table, (key,)): row for (table, key), row in self.ledger.rows.items()})

    def write_tables(self, folder: Path) -> None:
        model.write_tables(genesis(), folder)

    def load(self, seed: int, name: str) -> Draw:
        def draw() -> tuple[str, None, bytes]:
            stream, value = workload.next()
            # Stock clients refuse the largest events themselves.
            return stream, None, (value or b"")[:400_000]

        workload = Workload(seed, name)
        return draw

    def run(self, stream: str, value: bytes, now_ms: int, timer: str | None) -> dict:
        if timer is not None:
            raise Broken("nobody has set that timer")
        result = self.ledger.run(stream, value)
        for table, key in self.ledger.written:
            self.put((table, (key,)), *self.ledger.rows[table, key][1:])
        return result


def rejected(reason: str) -> dict:
    return {"status": "rejected", "reason": reason}


class Cards(Model):
    name, streams, outputs = "cards", ["card_events", "payouts"], {"notices": 4}
    tables = {
        "cards": (1, {"id": int, "available": cents, "held": cents, "recent": times}),
        "holds": (2, {"card": int, "hold": str, "merchant": str, "amount": cents, "expires": millis}),
        "merchants": (1, {"name": str, "balance": cents}),
    }

    def __init__(self) -> None:
        super().__init__({("cards", (card,)): (card, 10_000, 0, ()) for card in range(CARDS)})
        self.outcomes: dict[str, tuple[bytes, dict]] = {}
        self.cancelled: set[str] = set()

    def write_tables(self, folder: Path) -> None:
        folder.mkdir(parents=True)
        (folder / "cards.csv").write_text("id,available,held,recent\n" + "".join(f"{card},100,0,[]\n" for card in range(CARDS)))

    def load(self, seed: int, name: str) -> Draw:
        """Most holds last a second or two, so that captures and voids race with their timers."""
        dice, recent = random.Random(f"{seed} {name}"), deque[dict](maxlen=200)
        merchants = ["inn", "inn", "inn", "café ☕", 'a,"b"', "x" * 301, *map(str, range(20))]

        def draw() -> tuple[str, str, bytes]:
            kind = dice.choices(("authorise", "capture", "void", "expire", "again", "payout"), (50, 25, 10, 5, 9, 1))[0]
            amount = money(dice.randrange(dice.choice((300, 300, 12_000))))
            if kind == "payout":
                return "payouts", "", json.dumps({"merchant": "inn", "amount": amount}).encode()
            if kind == "authorise" or not recent:
                event = {"card": dice.randrange(dice.choice((20, CARDS, CARDS, CARDS + 50))), "hold": str(uuid.UUID(int=dice.getrandbits(128)))}
                event |= {"action": "authorise", "merchant": dice.choice(merchants), "amount": amount, "seconds": dice.choice((0, 1, 1, 2, 5, None))}
            else:
                event = dice.choice((recent[-1], dice.choice(recent)))
                event = event if kind == "again" else {"card": event["card"], "hold": event["hold"], "action": kind, "amount": money(dice.randrange(150))}
            recent.append(event)
            return "card_events", str(event["card"]), json.dumps(event).encode()

        return draw

    def run(self, stream: str, value: bytes, now_ms: int, timer: str | None) -> dict:
        event = json.loads(value)
        if stream == "payouts":
            return rejected("not_captured") if timer is None else self.pay(event, timer)
        if timer in self.cancelled:
            return rejected("timer_withdrawn")
        if timer is not None:
            due_ms, scheduled = self.timers.pop(timer, (0, None))
            if scheduled != event:
                raise Broken(f"its timer holds {scheduled}")
            if now_ms < due_ms:
                raise Broken(f"it is {due_ms - now_ms} ms early")
        if event["action"] == "expire":
            return self.act(event, now_ms)
        name = "{card}-{hold}-{action}".format(**event)
        if name in self.outcomes:
            first, result = self.outcomes[name]
            # A void's type has no amount, so one with another is the same event.
            if first != event and event["action"] == "void":
                return result | {"repeat": True, "body_differs": True}
            if first != event:
                return {"id": name} | rejected("id_reused") | {"repeat": True, "body_differs": True}
            return result | {"repeat": True}
        self.outcomes[name] = (event, {"id": name} | self.act(event, now_ms))
        return self.outcomes[name][1]

    def pay(self, event: dict, timer: str) -> dict:
        queue = self.queues[timer.partition(":")[2]]
        if not queue or queue.popleft() != event:
            raise Broken("it is not the next that was enqueued under its key")
        key = ("merchants", (event["merchant"],))
        balance = self.rows.get(key, (None, 0))[1] + cents(event["amount"])
        self.put(key, balance)
        return {"status": "applied", "balance": money(balance)}

    def act(self, event: dict, now_ms: int) -> dict:
        card, hold = ("cards", (event["card"],)), ("holds", (event["card"], event["hold"]))
        action, timer = event["action"], "{card}-{hold}".format(**event)
        if card not in self.rows:
            return rejected("unknown_card")
        _, available, held, recent = self.rows[card]
        if action == "authorise":
            merchant, amount = event["merchant"], cents(event["amount"])
            recent = tuple(at for at in recent if now_ms - at < WINDOW_MS)
            refusals = {"hold_exists": hold in self.rows, "bad_amount": amount <= 0, "insufficient_funds": amount > available}
            for reason, applies in (refusals | {"too_often": len(recent) >= MOST_IN_WINDOW}).items():
                if applies:
                    return rejected(reason)
            expires = now_ms + 1000 * (WEEK_S if event["seconds"] is None else event["seconds"])
            self.put(card, available - amount, held + amount, (*recent, now_ms))
            self.put(hold, merchant, amount, expires)
            self.timers[timer] = (expires, {"card": event["card"], "hold": event["hold"], "action": "expire"})
        else:
            if hold not in self.rows:
                return rejected("unknown_hold")
            merchant, amount, expires = self.rows[hold][2:]
            paid = cents(event["amount"]) if action == "capture" else 0
            if action == "capture" and not 0 < paid <= amount:
                return rejected("bad_amount")
            if action == "expire" and now_ms < expires:
                return rejected("not_due")
            self.put(card, available + amount - paid, held - amount, recent)
            self.put(hold)
            if self.timers.pop(timer, None):
                self.cancelled.add(timer)
            if paid:
                amount = paid
                self.queues[str(event["card"])].append({"merchant": merchant, "amount": money(paid)})
        notice = {"hold": event["hold"], "state": action.removesuffix("e") + "ed", "amount": money(amount), "at": now_ms}
        self.emitted.append(("notices", merchant, notice))
        return {"status": "applied"} | notice


MODELS: dict[str, Callable[[], Model]] = {"cards": Cards, "tallyway": Tallyway}
