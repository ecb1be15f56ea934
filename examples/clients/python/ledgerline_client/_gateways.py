"""Gets one request answered, whichever node fails.

A copy that fails is replaced, and one that is slow is joined by another in a different zone. A node
that fails, or is overtaken by a later copy, is doubted. Requests avoid it until it answers that copy or a probe.

Further copies come out of a budget, so that they add little to a ledger that is overloaded.
"""

import http.client
import json
import math
import queue
import random
import ssl
import threading
import time
from typing import NamedTuple, Optional
from urllib.parse import urlsplit

from ._errors import NotApplied, OutcomeUnknown

MAX_COPIES = 3
# A node with so many copies under way gets no hedges, which bounds what a silent node holds up.
BUSY_COPIES = 32
COPY_TIMEOUT_S = 10
PROBE_EVERY_S = 1
# A node closes a connection that has been idle for 120 s.
LONGEST_IDLE_S = 60
# Each request adds this share of a copy to the budget, which holds at most BUDGET_COPIES.
BUDGET_SHARE = 0.2
BUDGET_COPIES = 100
# A copy that the budget cannot pay for looks again this often.
BUDGET_POLL_S = 0.05
# A copy is free this long after the last one, which is what the ledger's Retry-After asks for.
FREE_AFTER_S = 1


class Reply(NamedTuple):
    """What became of one copy: an answer, or else a problem."""

    answer: Optional[bytes] = None
    problem: str = ""
    may_have_run: bool = False
    is_lasting: bool = False
    is_overloaded: bool = False


class Node:
    def __init__(self, url, ssl_context):
        self.url, self.parts, self.ssl_context = url, urlsplit(url), ssl_context
        if self.parts.scheme not in ("http", "https") or not self.parts.hostname:
            raise ValueError(f"{url!r} is not a node's address; write it as https://HOST:PORT")
        self.copies, self.idle, self.zone = 0, [], None
        self.is_doubted, self.is_known, self.answered_at, self.probe_at = False, False, -math.inf, -math.inf

    def connect(self):
        if self.parts.scheme == "http":
            connection = http.client.HTTPConnection(self.parts.netloc, timeout=COPY_TIMEOUT_S)
        else:
            connection = http.client.HTTPSConnection(
                self.parts.netloc, timeout=COPY_TIMEOUT_S, context=self.ssl_context)
        try:
            connection.connect()
        except BaseException:
            connection.close()
            raise
        return connection


class Gateways:
    def __init__(self, urls, token, ssl_context, hedge_after):
        self._nodes = [Node(url, ssl_context) for url in urls]
        if not self._nodes:
            raise ValueError("give the address of at least one node")
        self._headers = {"Authorization": f"Bearer {token.strip()}"} if token else {}
        self._hedge_after = hedge_after
        self._most_copies = 1 if hedge_after is None else min(MAX_COPIES, len(self._nodes))
        self._median, self._budget = 0.02, BUDGET_COPIES
        self._is_closed = False
        self._lock = threading.Lock()

    def post(self, path, headers, body, deadline):
        """Returns the body of the first 200. It must be safe for the request to arrive several times.

        One without a body is a GET. The answer is empty if the ledger knows no such id.
        """
        replies, asked = queue.SimpleQueue(), {}
        began = next_copy = free_at = time.monotonic()
        with self._lock:
            self._budget = min(self._budget + BUDGET_SHARE, BUDGET_COPIES)
        failures, lasting, may_have_run, problem = 0, 0, False, "no node answered in time"
        while (now := time.monotonic()) < deadline:
            # One node may have an old token or certificate, so a lasting problem gets a second opinion.
            is_hopeless = lasting >= min(2, len(self._nodes))
            if is_hopeless and not asked:
                break
            may_send = not is_hopeless and len(asked) < self._most_copies
            if may_send and now >= next_copy:
                if not (node := self._choose(asked, is_free=now >= free_at)):
                    next_copy = now + BUDGET_POLL_S
                    continue
                asked[node] = now
                copy = (node, path, {**self._headers, **headers}, body, replies)
                threading.Thread(target=self._send_copy, args=copy, daemon=True).start()
                free_at = now + FREE_AFTER_S
                # Following the median keeps a ledger that is slow everywhere from getting everything twice.
                next_copy = now + max(self._hedge_after or 0, 1.5 * self._median) * len(asked) ** 2
                continue
            try:
                node, reply = replies.get(timeout=(min(next_copy, deadline) if may_send else deadline) - now)
            except queue.Empty:
                continue
            sent_at = asked.pop(node)
            if reply.answer is not None:
                with self._lock:
                    for other, asked_at in asked.items():
                        other.is_doubted |= other.answered_at < asked_at < sent_at
                self._median *= 1.05 if time.monotonic() - began > self._median else 0.95
                return reply.answer
            if reply.is_lasting or not lasting:
                problem = f"{node.url}: {reply.problem}"
            may_have_run |= reply.may_have_run
            lasting += reply.is_lasting
            # One failure points at a node, and several at the whole ledger.
            next_copy = time.monotonic() + min(0.02 * failures, 0.5) * random.uniform(0.5, 1)
            is_free = failures == 0 and not reply.is_overloaded
            free_at = next_copy if is_free else time.monotonic() + FREE_AFTER_S * random.uniform(1, 1.5)
            failures += 1
        # Only reads have no key, and they change nothing.
        if "Idempotency-Key" in headers and (may_have_run or asked):
            raise OutcomeUnknown(f"{path} may or may not take effect, now or later ({problem})")
        raise NotApplied(f"{path} had no effect ({problem})")

    def close(self):
        with self._lock:
            self._is_closed = True
            for node in self._nodes:
                while node.idle:
                    node.idle.pop()[0].close()

    def _choose(self, asked, is_free):
        """Pays for a copy, and picks the node with the fewest under way among those most likely to answer."""
        with self._lock:
            if not is_free and self._budget < 1:
                return None
            self._start_probes()
            others = [node for node in self._nodes if node not in asked and (not asked or node.copies < BUSY_COPIES)]
            # Nodes of one zone fail together, so a second copy there is only a last resort.
            zones = {node.zone for node in asked if node.zone}
            is_one_zone = len({node.zone for node in self._nodes}) == 1
            others = [node for node in others if node.zone not in zones] or (others if is_free or is_one_zone else [])
            node = min(others, key=lambda it: (it.is_doubted, it.copies, random.random()), default=None)
            if node:
                node.copies += 1
                self._budget -= not is_free
            return node

    def _send_copy(self, node, path, headers, body, replies):
        reply = self._exchange(node, path, headers, body)
        with self._lock:
            node.copies -= 1
            node.is_doubted = reply.answer is None
            if node.is_doubted:
                node.probe_at = max(node.probe_at, time.monotonic() + PROBE_EVERY_S)
            else:
                node.answered_at = time.monotonic()
        replies.put((node, reply))

    def _start_probes(self) -> None:
        now = time.monotonic()
        for node in self._nodes:
            if (node.is_doubted or not node.is_known) and node.probe_at <= now and len(self._nodes) > 1:
                node.probe_at = math.inf
                threading.Thread(target=self._probe, args=(node,), daemon=True).start()

    def _probe(self, node: Node) -> None:
        is_ready = self._exchange(node, "/readyz", {}, None).answer is not None
        with self._lock:
            node.probe_at = time.monotonic() + PROBE_EVERY_S
            if is_ready:
                node.is_doubted, node.is_known = False, True

    def _exchange(self, node, path, headers, body):
        try:
            connection = self._take_idle(node) or node.connect()
        except Exception as error:
            return Reply(problem=repr(error), is_lasting=isinstance(error, ssl.SSLCertVerificationError))
        try:
            connection.request("GET" if body is None else "POST", node.parts.path.rstrip("/") + path, body, headers)
            response = connection.getresponse()
            status, answer = response.status, response.read()
        except Exception as error:
            connection.close()
            return Reply(problem=repr(error), may_have_run=True)
        with self._lock:
            node.zone = response.getheader("Ledgerline-Zone", node.zone)
            if response.will_close or self._is_closed:
                connection.close()
            else:
                node.idle.append((connection, time.monotonic()))
        return Reply(answer) if status == 200 else _judge(status, answer)

    def _take_idle(self, node):
        with self._lock:
            while node.idle and time.monotonic() - node.idle[0][1] > LONGEST_IDLE_S:
                node.idle.pop(0)[0].close()
            return node.idle.pop()[0] if node.idle else None


def _judge(status, body):
    problem = f"{status} {body[:1000].decode(errors='replace')}"
    try:
        error = dict(json.loads(body))
    except (ValueError, TypeError):
        error = {}
    if error.get("error") == "unknown_id":
        return Reply(b"")
    if status >= 500:
        # A proxy may say 503 of a request that it has passed on, so only the ledger's own word counts.
        was_refused = status == 503 and error.get("error") == "unavailable"
        return Reply(problem=problem, may_have_run=not was_refused, is_lasting=error.get("expired") is True)
    return Reply(problem=problem, is_lasting=status not in (408, 429), is_overloaded=status == 429)
