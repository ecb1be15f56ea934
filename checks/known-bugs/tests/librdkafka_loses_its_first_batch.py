"""A broker refuses a producer's first batch, as one does that is about to lead, and takes the second, which was already in flight.
librdkafka then reports both as delivered. With `one`, it has our setting `max.in.flight=1`, and loses nothing.
The control's broker is mended."""

import re
import socket
import struct
import subprocess
import sys
import threading

from brokers import Ledger, produce
from rig import IS_CONTROL, PORT, batch, call, need, transfer, until

BROKER, PROXY, IN_FLIGHT = PORT + 80, PORT + 70, 1 if "one" in sys.argv else 5
has_sent_more = threading.Event()


def frames(connection):
    stream = connection.makefile("rb")
    while len(size := stream.read(4)) == 4:
        yield size + stream.read(int.from_bytes(size, "big"))


def pass_requests(client, broker):
    "The broker refuses the first batch for its checksum."
    for request in frames(client):
        is_first = b"first-" in request and not has_sent_more.is_set()
        broker.sendall(request.replace(b"first-", b"spoilt") if is_first else request)
        if b"second-" in request:
            has_sent_more.set()


def pass_answers(client, broker):
    "That refusal reaches the producer as NOT_LEADER_OR_FOLLOWER, once it has sent what it may."
    for answer in frames(broker):
        answer, refusals = re.subn(b"\0\x02(?=\xff{8})", b"\0\x06", answer)
        if refusals:
            has_sent_more.wait(10)
            has_sent_more.set()
        client.sendall(
            answer.replace(b"127.0.0.1" + struct.pack(">i", BROKER), b"127.0.0.1" + struct.pack(">i", PROXY))
        )


def quietly(work, *ends):
    try:
        work(*ends)
    except OSError:
        pass


def serve(listener):
    while True:
        ends = listener.accept()[0], socket.create_connection(("127.0.0.1", BROKER))
        for work in pass_requests, pass_answers:
            threading.Thread(target=quietly, args=(work, *ends), daemon=True).start()


def loses_an_event(rig, number):
    has_sent_more.clear()
    first, second, last = (f"{name}-{number}" for name in ("first", "second", "last"))
    settings = [
        "enable.idempotence=true",
        f"max.in.flight={IN_FLIGHT}",
        "batch.num.messages=1",
        "message.timeout.ms=120000",
    ]
    kcat = [
        "kcat",
        "-P",
        "-b",
        f"127.0.0.1:{PROXY}",
        "-t",
        "transfers",
        "-p",
        "0",
        *[word for it in settings for word in ("-X", it)],
    ]
    is_delivered = (
        subprocess.run(
            kcat, input=b"".join(transfer(id, 1, 2, 1) + b"\n" for id in (first, second)), capture_output=True
        ).returncode
        == 0
    )
    produce(0, batch([transfer(last, 1, 2, 1)]))
    need(until(lambda: rig.has_run(last), 180), "the last event did not run")
    return is_delivered and call(PORT, f"/v1/tables/entries/rows/{first}")[0] == 404


with Ledger() as rig:
    rig.begin(1, version="4.2" if IS_CONTROL else "4.2-unmended")
    rig.start("node0")
    produce(0, batch([transfer("before", 1, 2, 1)]))
    threading.Thread(target=serve, args=[socket.create_server(("127.0.0.1", PROXY))], daemon=True).start()
    # A busy broker may really refuse the second batch too, which hides the bug.
    is_bug = any(loses_an_event(rig, number) for number in range(5))
    print(
        "BUG: an event that librdkafka reported as delivered is not in Kafka"
        if is_bug
        else "every delivered event has run"
    )
    exit(int(is_bug))
