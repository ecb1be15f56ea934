"""Queues each stream's events, and sends whatever has gathered whenever a sender is free."""

import json
import ssl
import threading
import time
import uuid
from collections import deque
from concurrent.futures import Future
from datetime import datetime
from decimal import Decimal
from enum import Enum
from typing import Iterable, Iterator, NamedTuple, Optional, Union
from urllib.parse import quote, urlencode

from . import _batches
from ._errors import LedgerlineError, NotApplied, OutcomeUnknown
from ._gateways import Gateways

MAX_EVENT_BYTES = 1 << 20
# About what a waiting event costs beside its text. Most of that is its future.
EVENT_OVERHEAD_BYTES = 2048


class Pending(NamedTuple):
    event: bytes
    deadline: float
    future: Future


def _key_text(column: object) -> str:
    if isinstance(column, Enum):
        return _key_text(column.value)
    if isinstance(column, Decimal):
        return format(column, "f")
    if isinstance(column, bytes):
        return "\\x" + column.hex()
    return json.dumps(column) if isinstance(column, bool) else str(column)


def _json_value(value: object) -> object:
    """What stands for a value of a type that JSON lacks."""
    if isinstance(value, Enum):
        return value.value
    if isinstance(value, (Decimal, uuid.UUID)):
        return _key_text(value)
    if not isinstance(value, datetime):
        raise TypeError(f"a value of type {type(value).__name__} has no JSON form")
    if value.utcoffset() is None:
        raise TypeError("a datetime needs a time zone")
    return value.isoformat()


class Client:
    """A connection to a ledger, which threads may share. Close it, or use it in a `with` statement.

    urls: the nodes' HTTP addresses. Give all of them, or at least three.
    token: a token with the role `write`, or `read` if the client only reads.
    ssl_context: by default, one that trusts the system's authorities.
    timeout: how many seconds to keep trying. Keep it under the ledger's idempotency window.
    hedge_after: the least seconds before a further node gets a copy of a slow request, or None for never.
    batches_in_flight: for each stream. Only with 1 do a stream's events run in the order of sending.
    buffer_bytes: `send` waits while events without a result take this much memory.
    """

    def __init__(self, urls: Iterable[str], *, token: Optional[str] = None,
                 ssl_context: Optional[ssl.SSLContext] = None, timeout: float = 60,
                 hedge_after: Optional[float] = 0.025, batches_in_flight: int = 1, buffer_bytes: int = 32 << 20):
        if timeout <= 0 or batches_in_flight < 1 or buffer_bytes < 1:
            raise ValueError("timeout, batches_in_flight and buffer_bytes must be positive")
        urls = [urls] if isinstance(urls, str) else urls
        self._gateways = Gateways(urls, token, ssl_context or ssl.create_default_context(), hedge_after)
        self._timeout, self._batches_in_flight, self._buffer_bytes = timeout, batches_in_flight, buffer_bytes
        self._queues, self._senders, self._used_bytes, self._is_closed = {}, [], 0, False
        self._changed = threading.Condition()

    def send(self, stream: str, event: Union[dict, str, bytes]) -> "Future[dict]":
        """Queues an event, which is a dictionary, text or any bytes, and returns the future of its result.

        The future fails with NotApplied or OutcomeUnknown. Its callbacks run on the thread that sends the
        stream's batches, so they must not block. This call raises NotApplied if the buffer stays full.
        """
        data = json.dumps(event, separators=(",", ":"), default=_json_value) if isinstance(event, dict) else event
        data = data.encode() if isinstance(data, str) else bytes(memoryview(data))
        if len(data) > MAX_EVENT_BYTES:
            raise ValueError("an event has at most 1 MiB")
        cost, future = len(data) + EVENT_OVERHEAD_BYTES, Future()

        def may_go_on():
            return self._is_closed or not self._used_bytes or self._used_bytes + cost <= self._buffer_bytes

        with self._changed:
            if not self._changed.wait_for(may_go_on, self._timeout):
                raise NotApplied(f"the buffer stayed full for {self._timeout} s; the ledger is slow or unreachable")
            if self._is_closed:
                raise NotApplied("the client is closed")
            if stream not in self._queues:
                self._start_senders(stream)
            self._used_bytes += cost
            self._queues[stream].append(Pending(data, time.monotonic() + self._timeout, future))
            self._changed.notify_all()
        return future

    def read(self, *rows: tuple) -> list:
        """Reads rows, each named as `(table, key)`, at one point of the serial order. A missing one is None."""
        body = json.dumps({"rows": [{"table": table, "key": key} for table, key in rows]}, default=_json_value).encode()
        return json.loads(self._gateways.post("/v1/reads", {}, body, time.monotonic() + self._timeout))["rows"]

    def page(self, table: str, *prefix: object, limit: int = 100, descending: bool = False,
             cursor: Optional[str] = None, min: object = None, max: object = None) -> dict:
        """Reads an ordered table's rows whose keys begin with these columns, at one point of the serial order.

        Returns its `rows`, and as `next` the cursor of the following page, or None.
        `min` and `max` bound the column after the prefix, inclusively.
        """
        options = {"limit": limit, "order": "desc" if descending else "asc", "cursor": cursor, "min": min, "max": max}
        query = urlencode({name: _key_text(value) for name, value in options.items() if value is not None})
        columns = ",".join(quote(_key_text(column), safe="") for column in prefix)
        path = f"/v1/tables/{quote(table, safe='')}/rows?prefix={columns}&{query}"
        return json.loads(self._gateways.post(path, {}, None, time.monotonic() + self._timeout))

    def rows(self, table: str, *prefix: object, descending: bool = False,
             min: object = None, max: object = None) -> Iterator[dict]:
        """Yields the rows of one `page` after another, each page from its own point of the serial order."""
        cursor = None
        while True:
            page = self.page(table, *prefix, limit=1000, descending=descending, cursor=cursor, min=min, max=max)
            yield from page["rows"]
            if not (cursor := page["next"]):
                return

    def find(self, index: str, *value: object, limit: int = 100, descending: bool = False,
             cursor: Optional[str] = None) -> dict:
        """Reads the rows that have a value of an index, with one argument for each of its columns.

        Returns its `rows`, and as `next` the cursor of the following page, or None.
        """
        options = {"limit": limit, "order": "desc" if descending else "asc", "cursor": cursor}
        query = urlencode({name: option for name, option in options.items() if option is not None})
        columns = ",".join(quote(_key_text(column), safe="") for column in value)
        path = f"/v1/indexes/{quote(index, safe='')}/rows?value={columns}&{query}"
        return json.loads(self._gateways.post(path, {}, None, time.monotonic() + self._timeout))

    def outcome(self, stream: str, id: str) -> Optional[dict]:
        """The first result of an id, in a stream that runs each id once. None if no event has run under it."""
        path = f"/v1/streams/{quote(stream, safe='')}/outcomes/{quote(id, safe='')}"
        answer = self._gateways.post(path, {}, None, time.monotonic() + self._timeout)
        return json.loads(answer) if answer else None

    def close(self) -> None:
        """Takes no more events, and waits until every future is done."""
        with self._changed:
            self._is_closed = True
            self._changed.notify_all()
        for sender in self._senders:
            sender.join()
        self._gateways.close()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.close()

    def _start_senders(self, stream):
        path, queue = f"/v1/streams/{quote(stream, safe='')}", deque()
        self._queues[stream] = queue
        for _ in range(self._batches_in_flight):
            sender = threading.Thread(target=self._send_batches, args=(path, queue), daemon=True)
            sender.start()
            self._senders.append(sender)

    def _send_batches(self, path, queue):
        while taken := self._take(queue):
            wanted, now = [it for it in taken if it.future.set_running_or_notify_cancel()], time.monotonic()
            # Deadlines rise along the queue, so the late events are the first ones.
            batch = [it for it in wanted if it.deadline > now]
            late = NotApplied(f"the event waited {self._timeout} s behind others, and was never sent")
            outcomes = [late] * (len(wanted) - len(batch)) + (self._post(path, batch) if batch else [])
            with self._changed:
                self._used_bytes -= sum(len(it.event) + EVENT_OVERHEAD_BYTES for it in taken)
                self._changed.notify_all()
            for pending, outcome in zip(wanted, outcomes):
                if isinstance(outcome, LedgerlineError):
                    pending.future.set_exception(outcome)
                else:
                    pending.future.set_result(outcome)

    def _take(self, queue):
        """The next batch, which is empty only once the client is closed and nothing is left."""
        with self._changed:
            self._changed.wait_for(lambda: queue or self._is_closed)
            batch, size = [], 0
            while queue and len(batch) < _batches.MAX_EVENTS:
                size += len(queue[0].event) + _batches.LENGTH_BYTES
                if batch and size > _batches.MAX_BYTES:
                    break
                batch.append(queue.popleft())
            return batch

    def _post(self, path, batch):
        """A result or an error for each event."""
        form = _batches.form_for([it.event for it in batch])
        path = f"{path}/{form.route}"
        headers = {"Content-Type": form.content_type, "Idempotency-Key": str(uuid.uuid4()),
                   "Idempotency-Time": str(int(time.time() * 1000))}
        try:
            answer = self._gateways.post(path, headers, form.body, batch[-1].deadline)
            results = [json.loads(result) for result in form.split(answer)]
            if len(results) != len(batch):
                raise ValueError(f"there are {len(results)} results for {len(batch)} events")
            return results
        except LedgerlineError as error:
            return [error] * len(batch)
        except Exception as error:
            return [OutcomeUnknown(f"{path} may or may not take effect ({error!r})")] * len(batch)
