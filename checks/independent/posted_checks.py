"""Judges what is promised of posted events and their keys. Each check yields what breaks its promise."""

import base64
import json
from collections import Counter, defaultdict
from itertools import count, groupby, pairwise

# What a copy may get at any time. None of these says anything about the request.
NO_ANSWER = (429, 503, 504, "broken", "refused")
# The clocks of the client and of the gateway may differ by this much.
CLOCKS_S = 5


def point(result):
    return (result["epoch"], result["position"])


def unpack(value):
    """The event's bytes and its result, from a record of a `.posted` topic."""
    fields = json.loads(value)
    if "event_bytes" in fields:
        return b"x" * fields["event_bytes"], fields["result"]
    exact = base64.b64decode(fields["event_base64"]) if "event_base64" in fields else fields["event"].encode()
    return exact, fields["result"]


def grouped(items, key):
    groups = defaultdict(list)
    for item in items:
        groups[key(item)].append(item)
    return groups


def posted_once(history):
    """Each posted event that ran needs a request of its own. All copies under one key are one request."""
    fates = Counter((sent.topic, sent.value, sent.fate) for sent in history.record.sent if not sent.stamp)
    ran = Counter((event.topic, event.value) for event in history.posted)
    for key in ran.keys() | {key[:2] for key in fates}:
        accepted, unknown = fates[*key, "accepted"], fates[*key, "unknown"]
        if not accepted <= ran[key] <= accepted + unknown:
            yield f"ran {ran[key]} times, but accepted {accepted} and in doubt {unknown}: {key[0]} {key[1][:150]}"
    for at, times in Counter(point(answer.result) for answer in history.record.answers).items():
        if times > 1:
            yield f"{times} requests were given the result at {at}"


def traceable(history):
    """Yields the lines of each request, as pairs of a send and the point at which it ran, if it did.

    Lines whose bytes were posted more than once are left out.
    """
    sends = [sent for sent in history.record.sent if not sent.stamp]
    times = Counter((sent.topic, sent.value) for sent in sends)
    ran = {(event.topic, event.value): event.point for event in history.posted}
    for _, lines in groupby(sends, key=lambda sent: sent.start):
        yield [(sent, ran.get((sent.topic, sent.value))) for sent in lines if times[sent.topic, sent.value] == 1]


def first_part(history):
    """Of a batch whose outcome is unknown, some first part runs, in order."""
    for lines in history.requests:
        for (_, earlier), (sent, later) in pairwise(lines):
            if later and not (earlier and earlier < later):
                yield f"a line ran at {later}, and the one before it at {earlier}: {sent.value[:150]}"


def posted_topic(history):
    """With `applied_once`, this gives each posted event one record."""
    for place, messages in grouped(history.record.posted, lambda m: (m.topic, m.partition)).items():
        results = [history.unpacked[m.value][1] for m in messages]
        forged = {offset for *where, offset in history.record.forged if tuple(where) == place}
        for number, m, result in zip((offset for offset in count() if offset not in forged), messages, results):
            if m.offset != number or (m.key and m.key.decode()) != result.get("id") or "offset" in result:
                yield f"the record due at offset {number} is {m}"
        for first, second in pairwise(map(point, results)):
            if first >= second:
                yield f"{place}: {second} follows {first}"


def same_answer(history):
    for (key, _), copies in grouped(history.record.copies, lambda copy: (copy.key, copy.first)).items():
        if len(bodies := {copy.body for copy in copies if copy.outcome == 200}) > 1:
            yield f"the copies under the key {key} got {[body[:200] for body in bodies]}"


def one_request_a_key(history):
    """A key serves one request, and only a request that may have lost its key to another is told that it has."""
    ran = {lines[0][0].start for lines in history.requests if any(at for _, at in lines)}
    for key, copies in grouped(history.record.copies, lambda copy: copy.key).items():
        served = {copy.first for copy in copies if copy.outcome == 200 or copy.first in ran}
        if len(served) > 1:
            yield f"the key {key} served {len(served)} different requests"
        for copy in (copy for copy in copies if copy.outcome == 422):
            if copy.first in served or all(other.first == copy.first or other.start > copy.end for other in copies):
                yield f"a request was told that its own key {key} was reused"


def key_window(history):
    """A request is refused for its time if, and only if, that time is outside the window."""
    ran = {lines[0][0].start for lines in history.requests if any(at for _, at in lines)}
    for key, copies in grouped(history.record.copies, lambda copy: copy.key).items():
        began = min(copy.first for copy in copies)
        for copy in copies:
            allowed, window_s = [200, 413, 422], history.record.window_s
            if copy.stated_s is not None:
                age_s = copy.end - began - copy.stated_s
                if age_s < -30 - CLOCKS_S:
                    allowed = [400, 413]
                elif copy.start - began - copy.stated_s > window_s + CLOCKS_S:
                    allowed = ["expired", 413]
                elif age_s > window_s - CLOCKS_S:
                    allowed.append("expired")
            never_valid = copy.stated_s and 200 not in allowed
            if copy.outcome not in (*allowed, *NO_ANSWER) or (never_valid and copy.first in ran):
                yield f"{copy.end - began:.0f} s after the key's first use, {copy}; its events ran: {copy.first in ran}"
