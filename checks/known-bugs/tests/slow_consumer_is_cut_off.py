"""A node hangs up on a Kafka consumer whose response has been on its way for 30 s, however steadily it moves.

The consumer then asks for the same again. The control reads at full speed.
"""

import socket
import struct
import subprocess
import time
from contextlib import suppress

from native import LISTEN, Client
from rig import IS_CONTROL, KAFKA, Rig, string, transfer, verdict

FETCH_BYTES, SLOW_FOR_S, BYTES_PER_S = 8 << 20, 45, 50_000

with Rig() as rig:
    rig.serve(*LISTEN, *rig.wallets(10**9, 0), memory_mib=2048)
    events = b"\n".join(transfer(f"t{n}", 1, 2, 1) + b" " * 10_000 for n in range(900))
    words = ["kcat", "-P", "-b", f"127.0.0.1:{KAFKA}", "-t", "transfers", "-p", "0"]
    subprocess.run(words, input=events, check=True)
    client = Client()
    client.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 128 << 10)
    limits = struct.pack(">iiiibi", -1, 500, 1, FETCH_BYTES, 0, 1)
    client.send(1, 4, limits + string("transfers") + struct.pack(">iiqi", 1, 0, 0, FETCH_BYTES))
    size, got, began = int.from_bytes(client.answers.read(4), "big"), 0, time.monotonic()
    with suppress(ConnectionError):
        while piece := client.answers.read(min(BYTES_PER_S, size - got)):
            got += len(piece)
            if not IS_CONTROL and time.monotonic() - began < SLOW_FOR_S:
                time.sleep(1)
    verdict(got < size, f"a consumer that kept reading got {got} of a response's {size} bytes")
