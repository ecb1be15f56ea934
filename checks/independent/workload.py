"""Hostile traffic: a few hot accounts, every rejection, retries, odd JSON and broken bytes."""

import json
import random
from collections import deque

from model import DAY_MS, EVENT_LIMIT_BYTES, PARTIES

CURRENCIES = ["USD", "USD", "USD", "EUR", "EUR", "JPY", "XXX"]  # XXX has no FX position.
WALLETS = {key: CURRENCIES[n % 7] for n, key in enumerate([0, 2**53 - 1, 2**32, *range(1, 38)])}
MERCHANTS = {key: CURRENCIES[n] for n, key in enumerate([0, 1, 7, 2**53 - 1, 99, 5])}
CROWD_START = 10**9
ODD_FIELDS = [
    b'"x":' + b"[" * 63 + b"]" * 63, b'"x":' + b"[" * 64 + b"]" * 64, b'"x":' + b"[" * 5000,
    b'"x":' + b'{"a":' * 63 + b"1" + b"}" * 63, b'"x":' + b'{"a":' * 64 + b"1" + b"}" * 64,
    b'"x":"\\ud800"', b'"\\udc00":1', b'"x":"\xed\xa0\x80"', b'"x":"\xc0\x80"', b'"x":"\xf0\x9f\x92\xb8"',
    b'"x":1e999', b'"x":-', b'"x":01', b'"x":NaN', b'"x":"\t"', b'"x":"\x7f\\u0000"', b'"x":"\\x"', b'"x":[1,]',
    b'"x":1,"x":2', b'"amount":1', b'"\\u0061mount":1', b'"Amount":1', b'"fx":null', b'"fx":null,"fx":null',
    b'"fx":{}', b'"fx":[]', b'"payment":7', b'"merchant":null', b'"from":"x"', b'"x":{"id":1,"id":2}', b'"":""',
]  # fmt: skip
ODD_NUMBERS = [b"-0", b"1.0", b"1e3", b'"1"', b"0", b"007", b"9" * 30, b"null"] + [
    b"%d" % number for number in (10**15, 10**15 + 1, 2**53, 2**64 + 5)
]
NOT_EVENTS = [None, b"", b" ", b"{}", b"[]", b"null", b"7", b'"x"', b"\x00", b"\xff\xfe"]


def genesis(crowd=0):
    """`crowd` is a number of further wallets, which deal only with each other."""
    rows = {}
    for key in range(CROWD_START, CROWD_START + crowd):
        rows["wallets", key] = (key, "USD", 100 * (key % 13))
        if key % 3 == 0:
            rows["limits", key] = (key, 900, 0, 0)
    for n, (key, currency) in enumerate(WALLETS.items()):
        rows["wallets", key] = (key, currency, [2**55, 300, 50_000, -40, 10**7][n % 5])
        if n % 2:
            rows["limits", key] = (key, 3_000, 0, 0)
    for key, currency in MERCHANTS.items():
        rows["merchants", key] = (key, currency, 0)
    for currency, floor in (("USD", -(10**9)), ("EUR", 0), ("JPY", -500)):
        rows["fx_positions", currency] = (currency, 1_000, floor)
    rows["entries", "old"] = ("old", "payment", "applied", 0, 0, 900, 900, 10)
    return rows


def is_of_crowd(key):
    return key[0] == "wallets" and CROWD_START <= key[1] < 2 * CROWD_START


class Workload:
    def __init__(self, seed, name):
        self.random = random.Random(f"{seed} {name}")
        self.name = name
        self.count = 0
        self.recent = deque([{"id": "old", "wallet": 0, "merchant": 0}], maxlen=3000)
        self.payments = deque(self.recent, maxlen=400)

    def next(self):
        """Returns a topic and a record's value."""
        topic = self.random.choices(list(PARTIES), (5, 3, 2))[0]
        value = json.dumps(self.event(topic), separators=(",", ":")).encode()
        if self.random.random() < 0.0002:
            size = EVENT_LIMIT_BYTES + self.random.choice((-700_000, -1, 0, 1, 500_000))
            return topic, value[:-1] + b',"x":"' + b"x" * (size - len(value) - 7) + b'"}'
        return topic, self.spoil(value) if self.random.random() < 0.15 else value

    def event(self, topic):
        pick, chance = self.random.choice, self.random.random
        self.count += 1
        payer, payer_table, payee, payee_table = PARTIES[topic]
        accounts = {"wallets": WALLETS, "merchants": MERCHANTS}
        event = {"id": f"{self.name}:{self.count}", "time": (self.count // 500 + pick((0, 0, 1))) * DAY_MS}
        for field, table in ((payer, payer_table), (payee, payee_table)):
            event[field] = pick(list(accounts[table])[: pick((4, 40))]) if chance() < 0.99 else 12345
        if topic == "refunds":
            paid = pick(self.payments)
            event.update(payment=paid["id"], wallet=paid["wallet"], merchant=paid["merchant"])
        event["amount"] = self.random.randint(1, pick((20, 200, 900)))
        event["currency"] = accounts[payer_table].get(event[payer], "USD")
        credited = accounts[payee_table].get(event[payee], "USD")
        if credited != event["currency"] and chance() < 0.95:
            event["fx"] = {"currency": credited, "amount": self.random.randint(1, 300)}
        if chance() < 0.03:
            event["id"] = pick(self.recent)["id"]
        elif chance() < 0.03:
            event["id"] = f"contested-{self.count // 20}"
        self.recent.append(event)
        if topic == "payments":
            self.payments.append(event)
        return event

    def spoil(self, value):
        pick = self.random.choice
        at = self.random.randrange(len(value))
        byte = bytes([pick((self.random.randrange(256), pick(b'"\\{}[],:0-e. \t')))])
        field = pick((b'"amount":', b'"time":'))
        return pick((
            value[:-1] + b"," + pick(ODD_FIELDS) + b"}",
            b"{" + pick(ODD_FIELDS) + b"," + value[1:],
            value.replace(field, field + pick(ODD_NUMBERS) + b',"was":', 1),
            value.replace(b'"id":"', b'"\\u0069d":"' + pick((b"\\u0041", b"\\/", b"\\ud800", b"a" * 55)), 1),
            value[:at] + byte + value[at + pick((0, 1)) :],
            value[:at] + value[at + 1 :],
            value[:at],
            pick((b"\xef\xbb\xbf", b" \t", b"\x0c")) + value,
            value + pick((b" ", b"\r\n", b"x", b"\x00", value)),
            pick(NOT_EVENTS),
        ))  # fmt: skip
