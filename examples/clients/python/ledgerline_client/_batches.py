"""Turns events into a request's body, and its answer into results."""

import re
from typing import Callable, NamedTuple

MAX_EVENTS = 1000
# It counts the whole body, as a proxy does. nginx takes exactly this much by default.
MAX_BYTES = 1 << 20
# A frame begins with its length. That is also more than a line's end takes.
LENGTH_BYTES = 4
CONTROL_CHARACTER = re.compile(rb"[\x00-\x08\x0a-\x1f]")


class Form(NamedTuple):
    route: str
    content_type: str
    body: bytes
    split: Callable[[bytes], list[bytes]]


def form_for(events: list[bytes]) -> Form:
    """Lines if every event is one line of text, and otherwise frames."""
    if len(events[0]) + LENGTH_BYTES > MAX_BYTES:
        # Such an event is alone in its batch, and fits only with nothing around it.
        return Form("events", "application/octet-stream", events[0], lambda answer: [answer])
    if _is_one_line(b" ".join(events)):
        return Form("batch", "application/x-ndjson", b"\n".join(events) + b"\n", bytes.splitlines)
    body = b"".join(len(event).to_bytes(LENGTH_BYTES, "big") + event for event in events)
    return Form("frames", "application/octet-stream", body, _split_frames)


def _is_one_line(data: bytes) -> bool:
    try:
        data.decode()
    except UnicodeDecodeError:
        return False
    return not CONTROL_CHARACTER.search(data)


def _split_frames(answer: bytes) -> list[bytes]:
    results, end = [], 0
    while end < len(answer):
        start = end + LENGTH_BYTES
        end = start + int.from_bytes(answer[end:start], "big")
        if end > len(answer):
            raise ValueError("the answer ends within a frame")
        results.append(answer[start:end])
    return results
