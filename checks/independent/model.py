"""Tallyway run one event at a time, written from examples/tallyway/README.md alone."""

import csv
import json
import re

TOPICS = {"transfers": 24, "payments": 36, "refunds": 4}
COLUMNS = {
    "wallets": ("id", "currency", "balance"),
    "merchants": ("id", "currency", "balance"),
    "limits": ("wallet", "daily_limit", "day", "spent"),
    "fx_positions": ("currency", "position", "floor"),
    "entries": ("id", "kind", "status", "payer", "payee", "amount", "credited", "refunded"),
}
# The field that names the payer and its table, then the same for the payee.
PARTIES = {
    "transfers": ("from", "wallets", "to", "wallets"),
    "payments": ("wallet", "wallets", "merchant", "merchants"),
    "refunds": ("merchant", "merchants", "wallet", "wallets"),
}
EVENT_LIMIT_BYTES = 1 << 20
DAY_MS = 86_400_000
ID = re.compile(r"[A-Za-z0-9_.:-]{1,64}")
CURRENCY = re.compile(r"[A-Z]{3}")


class Pairs(list):
    """A JSON object with its repeated names kept."""


class Number(str):
    """A JSON number as it was spelt."""


def require(condition):
    if not condition:
        raise ValueError


DECODER = json.JSONDecoder(
    object_pairs_hook=Pairs, parse_int=Number, parse_float=Number, parse_constant=lambda _: require(False)
)


def depth(value):
    if not isinstance(value, list):
        return 0
    children = (child for _, child in value) if isinstance(value, Pairs) else value
    return 1 + max(map(depth, children), default=0)


def field(pairs, name):
    require(type(pairs) is Pairs)
    (value,) = (value for key, value in pairs if key == name)
    return value


def number(pairs, name, low=0, high=2**53 - 1):
    value = field(pairs, name)
    require(type(value) is Number and value.isdigit() and low <= int(value) <= high)
    return int(value)


def text(pairs, name, pattern):
    value = field(pairs, name)
    require(type(value) is str and pattern.fullmatch(value))
    return value


def parse(topic, value):
    """Returns the event's fields, or None if it is malformed."""
    try:
        pairs = DECODER.decode((value or b"").decode("utf-8"))
        require(value.count(b"[") + value.count(b"{") <= 64 or depth(pairs) <= 64)
        payer, _, payee, _ = PARTIES[topic]
        event = {"id": text(pairs, "id", ID), "time": number(pairs, "time")}
        event["payer"], event["payee"] = number(pairs, payer), number(pairs, payee)
        event["amount"] = event["credited"] = number(pairs, "amount", 1, 10**15)
        event["currency"] = event["credited_currency"] = text(pairs, "currency", CURRENCY)
        if topic == "refunds":
            event["payment"] = text(pairs, "payment", ID)
        if any(key == "fx" for key, _ in pairs) and (fx := field(pairs, "fx")) is not None:
            event["credited"] = number(fx, "amount", 1, 10**15)
            event["credited_currency"] = text(fx, "currency", CURRENCY)
            require(event["credited_currency"] != event["currency"])
        return event
    except (ValueError, RecursionError):
        return None


class Ledger:
    """`rows` maps (table, key) to a tuple of columns. `written` lists the last event's writes."""

    def __init__(self, rows):
        self.rows = dict(rows)
        self.written = []

    def run(self, topic, value):
        """Applies one record, and returns the fields that its result must have."""
        self.written = []
        if value and len(value) > EVENT_LIMIT_BYTES:
            return {"status": "rejected", "reason": "too_large"}
        event = parse(topic, value)
        if event is None:
            return {"status": "rejected", "reason": "malformed"}
        if ("entries", event["id"]) in self.rows:
            return {"id": event["id"], "status": "rejected", "reason": "duplicate"}
        reason = self.refusal(topic, event)
        amounts = (event["payer"], event["payee"], event["amount"], event["credited"], 0)
        self.put("entries", (event["id"], topic[:-1], reason or "applied", *amounts))
        if reason:
            return {"id": event["id"], "status": "rejected", "reason": reason}
        return {"id": event["id"], "status": "applied", "balance": self.move(topic, event)}

    def refusal(self, topic, event):
        _, payer_table, _, payee_table = PARTIES[topic]
        payer = self.rows.get((payer_table, event["payer"]))
        payee = self.rows.get((payee_table, event["payee"]))
        if topic == "transfers" and event["payer"] == event["payee"]:
            return "same_account"
        if not payer or not payee:
            return "unknown_account"
        if (payer[1], payee[1]) != (event["currency"], event["credited_currency"]):
            return "currency_mismatch"
        if topic == "refunds":
            paid = self.rows.get(("entries", event["payment"]))
            if not paid or paid[1:5] != ("payment", "applied", event["payee"], event["payer"]):
                return "unknown_payment"
            if paid[7] + event["amount"] > paid[6]:
                return "refund_exceeds_payment"
        if payer[2] < event["amount"]:
            return "insufficient_funds"
        limit = self.limit_after(topic, event)
        if limit and limit[3] > limit[1]:
            return "limit_exceeded"
        if event["currency"] != event["credited_currency"]:
            bought = self.rows.get(("fx_positions", event["currency"]))
            sold = self.rows.get(("fx_positions", event["credited_currency"]))
            if not bought or not sold or sold[1] - event["credited"] < sold[2]:
                return "fx_unavailable"
        return None

    def limit_after(self, topic, event):
        if topic == "refunds" or ("limits", event["payer"]) not in self.rows:
            return None
        wallet, daily_limit, day, spent = self.rows["limits", event["payer"]]
        today = event["time"] // DAY_MS
        return (wallet, daily_limit, max(day, today), (0 if today > day else spent) + event["amount"])

    def move(self, topic, event):
        _, payer_table, _, payee_table = PARTIES[topic]
        balance = self.add(payer_table, event["payer"], 2, -event["amount"])
        self.add(payee_table, event["payee"], 2, event["credited"])
        if event["currency"] != event["credited_currency"]:
            self.add("fx_positions", event["currency"], 1, event["amount"])
            self.add("fx_positions", event["credited_currency"], 1, -event["credited"])
        if limit := self.limit_after(topic, event):
            self.put("limits", limit)
        if topic == "refunds":
            self.add("entries", event["payment"], 7, event["amount"])
        return balance

    def add(self, table, key, column, amount):
        row = list(self.rows[table, key])
        row[column] += amount
        self.put(table, tuple(row))
        return row[column]

    def put(self, table, row):
        self.rows[table, row[0]] = row
        self.written.append((table, row[0]))


def outcome(result):
    """The part of a result that the model predicts."""
    return {name: result[name] for name in ("id", "status", "reason", "balance") if name in result}


def money(rows):
    """The total of each currency."""
    totals = {}
    for (table, _), row in rows.items():
        if table in ("wallets", "merchants", "fx_positions"):
            currency, amount = row[:2] if table == "fx_positions" else row[1:]
            totals[currency] = totals.get(currency, 0) + amount
    return totals


def write_tables(rows, folder):
    folder.mkdir(parents=True)
    for table, columns in COLUMNS.items():
        lines = [columns] + [row for (name, _), row in rows.items() if name == table]
        (folder / f"{table}.csv").write_text("".join(",".join(map(str, line)) + "\n" for line in lines))


def read_tables(folder):
    rows = {}
    for table, columns in COLUMNS.items():
        texts = {"currency", "kind", "status"} | ({"id"} if table == "entries" else set())
        types = [str if column in texts else int for column in columns]
        with open(folder / f"{table}.csv", newline="") as file:
            lines = csv.reader(file)
            assert tuple(next(lines)) == columns, f"{folder}: {table} has the wrong header"
            for line in lines:
                row = tuple(kind(cell) for kind, cell in zip(types, line, strict=True))
                assert (table, row[0]) not in rows, f"{folder}: {table} holds {row[0]} twice"
                rows[table, row[0]] = row
    return rows
