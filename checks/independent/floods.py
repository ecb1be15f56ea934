"""Many clients post at once, often into a stalled ledger. Each line would leave an entry, so a refused one that ran would show."""

import http.client
import json
import threading
import time
from collections import Counter
from functools import partial
from itertools import count
from time import monotonic as now

from keyed import PATIENCE_S, Copy, Poster, Request
from workload import genesis

CLIENTS, LINES, SECONDS = 96, 60, 6
# A request counts by its bytes too, so these fill any node's window with few events for the judge.
PADDING_BYTES = 1 << 20
WALLETS = [row[0] for (table, _), row in genesis().items() if table == "wallets"]
NUMBERS = count()


class Flooder(Poster):
    """Ignores `Retry-After`, and keeps its connection, so that a refused body lies before the next request."""

    def __init__(self, clients):
        super().__init__(clients, f"flood{next(NUMBERS)}")
        self.address, self.connection = self.random.choice(self.cluster.addresses[:2]), None

    def new(self, stated_s, key=None):
        event = lambda: {"id": self.random.randbytes(8).hex(), "time": 0, "amount": 1, "currency": "USD"}
        values = [json.dumps(event() | dict(zip(("from", "to"), self.random.sample(WALLETS, 2)))).encode() for _ in range(LINES)]
        values[-1] += b" " * self.random.choice((0, PADDING_BYTES - 1000))
        self.requests.append(Request(key or self.random.randbytes(8).hex(), "transfers", "batch", values, stated_s))
        return self.requests[-1]

    def send_once(self, request):
        start = now()
        try:
            self.connection = self.connection or http.client.HTTPConnection(self.address, timeout=40)
            self.connection.request("POST", "/v1/streams/transfers/batch", b"\n".join(request.values) + b"\n", request.headers)
            response = self.connection.getresponse()
            outcome, body = response.status, response.read()
            if outcome == 429 and (not response.getheader("Retry-After") or json.loads(body)["error"] != "overloaded"):
                self.record.incidents.append(f"a 429 had {response.getheaders()} and {body}")
        except (OSError, http.client.HTTPException) as error:
            outcome, body, self.connection = "refused" if isinstance(error, ConnectionRefusedError) else "broken", b"", None
        request.copies.append(Copy(start, now(), request.key, request.first, request.stated_s, outcome, body))
        return outcome

    def flood(self, until):
        free_key = None
        while now() < until and len(self.requests) < 8:
            request = self.new(None, free_key)
            # Without Kafka, only a copy under the same key can tell what became of a request in doubt.
            if self.cluster.brokers and not free_key and self.random.random() < 0.5:
                request.headers = {}
            outcome = self.send_once(request)
            if outcome == 422:
                self.record.incidents.append(f"the key {request.key} was used up by a request that got 429")
            if outcome in (504, "broken") and request.headers and not self.insist(request, PATIENCE_S):
                self.record.incidents.append(f"a request of a flood got no results: {request.copies[-4:]}")
            free_key = request.key if outcome == 429 and request.headers and self.random.random() < 0.5 else None
            time.sleep(0.5 if outcome in ("refused", 503) else 0)


def flood(stall, then, cluster, clients):
    flooders, until = [Flooder(clients) for _ in range(CLIENTS)], now() + SECONDS
    threads = [threading.Thread(target=flooder.flood, args=[until]) for flooder in flooders]
    stall(cluster)
    for thread in threads:
        thread.start()
    # A node that is paused for over 5 s drops its requests, which another step checks.
    time.sleep(3.5)
    then(cluster)
    cluster.up()
    for thread in threads:
        thread.join()
    outcomes = Counter(request.copies[0].outcome for flooder in flooders for request in flooder.requests)
    for flooder in flooders:
        flooder.finish()
    print("    first copies got", dict(outcomes), flush=True)
    if stall is not nothing and not outcomes[429]:
        raise RuntimeError("a stalled ledger refused nothing of a flood")


def nothing(_cluster):
    pass


def pause_logs(cluster):
    cluster.do("pause", cluster.random.sample(cluster.every("log"), len(cluster.every("log")) // 2 + 1))


def kill_one_of_each_shard(cluster):
    cluster.do("kill", cluster.one_of_each_shard())


FLOODS = {
    "flood": partial(flood, nothing, nothing),
    "flood+pause-logs": partial(flood, pause_logs, nothing),
    "flood+pause-logs+kill-nodes": partial(flood, pause_logs, kill_one_of_each_shard),
}
