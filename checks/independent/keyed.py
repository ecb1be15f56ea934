"""A client that posts under an `Idempotency-Key`, and hedges, retries, repeats and misuses its keys. It judges only silence."""

import json
import threading
import time
from collections import namedtuple
from time import monotonic as now

from clients import draw_request, post
from workload import Workload

# No copy without an `Idempotency-Time` is sent this close to the window's end, as it could arrive after it.
MARGIN_S = 10
COPY_TIMEOUT_S = 10
PATIENCE_S = 120
STALE_S, AHEAD_S = 3600, 600

# Copies of one request share `first`, which is when the request began. `stated_s` is how far its `Idempotency-Time`
# lies from that, or None if it has none. `outcome` is a status, "expired", "broken" or "refused".
Copy = namedtuple("Copy", "start end key first stated_s outcome body")
FINAL = (200, 400, 413, 422, "expired")


class Request:
    def __init__(self, key, topic, route, values, stated_s):
        self.key, self.topic, self.route, self.values, self.stated_s = key, topic, route, values, stated_s
        self.first, self.headers = now(), {"Idempotency-Key": key}
        if stated_s is not None:
            self.headers["Idempotency-Time"] = str(int((time.time() + stated_s) * 1000))
        self.copies, self.settled = [], threading.Event()


class Poster:
    def __init__(self, clients, name):
        self.cluster, self.record, self.stop = clients.cluster, clients.record, clients.stop
        self.workload = Workload(clients.seed, f"keyed{name}")
        self.random, self.requests, self.answered, self.threads = self.workload.random, [], [], []

    def new(self, stated_s, key=None):
        key = key or self.random.randbytes(self.random.choice((8, 8, 127))).hex()
        self.requests.append(Request(key, *draw_request(self.workload), stated_s))
        return self.requests[-1]

    def send_copy(self, request, address):
        start = now()
        outcome, body = post(address, request.topic, request.route, request.values, request.headers, COPY_TIMEOUT_S)
        if outcome == 504 and json.loads(body).get("expired"):
            outcome = "expired"
        request.copies.append(Copy(start, now(), request.key, request.first, request.stated_s, outcome, body))
        if outcome in FINAL:
            request.settled.set()

    def hedge(self, request, count):
        """Sends copies to several nodes at once, and waits for none."""
        self.threads = [thread for thread in self.threads if thread.is_alive()]
        addresses = self.cluster.addresses
        for address in self.random.sample(addresses, min(count, len(addresses))):
            self.threads.append(threading.Thread(target=self.send_copy, args=(request, address), daemon=True))
            self.threads[-1].start()

    def may_repeat(self, request):
        return request.stated_s is not None or now() - request.first < self.record.window_s - MARGIN_S

    def insist(self, request, patience_s):
        """Retries, ever more slowly, until some copy has a final answer. Returns whether one has."""
        deadline, wait_s = now() + patience_s, self.random.choice((0.005, 0.05, 0.3))
        request.settled.clear()
        while self.may_repeat(request) and now() < deadline:
            self.hedge(request, self.random.choice((1, 1, 2, 3)))
            if request.settled.wait(wait_s):
                break
            wait_s = min(2 * wait_s + 0.1, 2)
        return request.settled.is_set()

    def post_one(self, patience_s, stated_s=0):
        """Returns the request if it got its results."""
        request = self.new(stated_s)
        if self.insist(request, patience_s) and any(copy.outcome == 200 for copy in request.copies):
            self.answered.append(request)
            return request

    def impostor(self, original):
        """The same key and time, with other events, or with the same bytes for another stream."""
        request = self.new(original.stated_s, original.key)
        request.headers = original.headers
        if self.random.random() < 0.5 or request.values == original.values:
            request.topic = "payments" if original.topic == "refunds" else "refunds"
            request.route, request.values = original.route, original.values
        return request

    def expect_answers(self, when):
        """Enough new requests to reach most lanes must be answered. Returns them."""
        requests = []
        while len(requests) < 16:
            if not (request := self.post_one(PATIENCE_S)):
                raise RuntimeError(f"a posted request got no results for {PATIENCE_S} s {when}: {self.requests[-1].copies[-4:]}")
            requests.append(request)
        return requests

    def expect_remembered(self, requests, when):
        """Requests from before a fault are sent again, as they were and with another body. The record shows what they get."""
        for request in requests[:6] + [self.impostor(request) for request in requests[6:8]]:
            if not self.insist(request, PATIENCE_S):
                raise RuntimeError(f"a known key got no answer for {PATIENCE_S} s {when}: {request.copies[-4:]}")

    def misuse(self):
        chance, earlier = self.random.random(), self.random.choice(self.answered[-self.random.choice((3, 10**6)) :])
        if chance < 0.6 and self.may_repeat(earlier):
            self.hedge(earlier, 1)
        elif chance < 0.8 and self.may_repeat(earlier):
            self.hedge(self.impostor(earlier), 1)
        elif chance < 0.9:
            self.hedge(self.new(self.random.choice((-STALE_S, AHEAD_S))), 1)
        elif self.cluster.brokers:
            # Two requests race for one key, and neither is retried. Only Kafka can then tell what became of them.
            rival = self.impostor(request := self.new(self.random.choice((0, None))))
            self.hedge(request, 2)
            self.hedge(rival, 2)

    def run(self):
        while not self.stop.wait(0.1):
            self.post_one(self.record.window_s, self.random.choice((0, 0, None)))
            if self.answered and self.random.random() < 0.6:
                self.misuse()
        self.finish()

    def finish(self):
        """Records each request as one send, however many copies it had."""
        for thread in self.threads:
            thread.join()
        for request in self.requests:
            self.record.copies += request.copies
            outcomes = {copy.outcome for copy in request.copies}
            fate = "accepted" if 200 in outcomes else "unknown" if outcomes & {504, "broken", "expired"} else "refused"
            self.record.add_posted(request.first, request.topic, request.values, fate)
            if answers := [copy for copy in request.copies if copy.outcome == 200]:
                self.record.add_answers(request.first, answers[0].end, request.topic, request.values, answers[0].body)
        self.requests = []
