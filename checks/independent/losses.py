"""Finds the events of results whose source records a power cut took.

With unsynced sources, Kafka may lose the tail of a source and use its offsets again. An event in that tail may already
have run. Its result stands, and only what the clients sent can say which event it was.
"""

from collections import defaultdict
from math import inf

import model

# No broker restarts this fast. A send that was acknowledged sooner was not written both before a cut and after it.
RESTART_S = 1


def split(results, sources, parsed):
    """Parts one partition's results into those whose record the source kept, and the rest."""
    offsets, reused_from, kept, lost = {m.offset for m in sources}, inf, [], []
    for m in reversed(results):
        offset = parsed[m.value]["offset"]
        (kept if offset < reused_from and offset in offsets else lost).append(m)
        reused_from = min(reused_from, offset)
    return kept[::-1], lost[::-1]


def label(sent):
    """What the result of a send says of it, whatever the tables hold."""
    if sent.value and len(sent.value) > model.EVENT_LIMIT_BYTES:
        return None, "too_large"
    event = model.parse(sent.topic, sent.value)
    return (event["id"], None) if event else (None, "malformed")


def label_in(result):
    return (result["id"], None) if "id" in result else (None, result.get("reason"))


def wrote_entry(sent, rows):
    event = model.parse(sent.topic, sent.value)
    row = event and rows.get(("entries", event["id"]))
    return bool(row) and row[3:7] == (event["payer"], event["payee"], event["amount"], event["credited"])


def may_have_been_retried(sent):
    return sent.stamp and (sent.fate == "unknown" or sent.end - sent.start > RESTART_S)


def acknowledged(record, lost, began_in_time):
    """Yields the results at whose offset Kafka acknowledged a send, with that send."""
    stamps, at_place = {m.stamp for m in record.sources}, defaultdict(list)
    for sent in record.sent:
        if sent.place and (sent.stamp not in stamps or may_have_been_retried(sent)):
            at_place[sent.topic, sent.place].append(sent)
    for at, (topic, place, result) in sorted(lost.items()):
        fitting = [sent for sent in at_place[topic, place] if label(sent) == label_in(result) and began_in_time(sent, at)]
        if fitting:
            at_place[topic, place].remove(sent := min(fitting, key=lambda sent: sent.start))
            yield at, (sent.value, sent.stamp)


def under_way(record):
    """The sends that Kafka may have taken without saying so, by topic and label."""
    sends = defaultdict(list)
    for sent in record.sent:
        if may_have_been_retried(sent):
            sends[sent.topic, label(sent)].append(sent)
    return sends


def identify(record, lost, began_in_time):
    """`lost` maps points to a topic, a place and a result. Maps them to a value and a stamp: for sure, and by guess.

    A send explains at most one result of each kind, and none that was seen before it began.
    A wrong guess hides nothing, as the model then runs it.
    """
    sure, guessed = dict(acknowledged(record, lost, began_in_time)), {}
    suspects, rows = under_way(record), record.snapshots[-1].rows if record.snapshots else {}
    # Of the events that share an id, the first to run wrote its entry. So it chooses first.
    for at in sorted(lost.keys() - sure.keys()):
        topic, (partition, _), result = lost[at]
        sends = suspects[topic, label_in(result)]
        fitting = [s for s in sends if (not s.place or s.place[0] == partition) and began_in_time(s, at)]
        if fitting:
            sent = max(fitting, key=lambda s: ("id" in result and wrote_entry(s, rows), bool(s.place), -s.start))
            sends.remove(sent)
            guessed[at] = (sent.value, sent.stamp)
    return sure, guessed
