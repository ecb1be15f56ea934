"""An embedded ledger lets in 18,000 requests while its clock is ahead, which is more than it keeps traces of. The clock is then set back.
When the first of those times comes again, a new request with that time is refused as expired.

The window is 5 s only to be quick."""

import http.client
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from rig import PORT, Rig, call, must


def now_ms():
    return int(time.time() * 1000)


def headers(time_ms):
    return {"Idempotency-Key": uuid.uuid4().hex, "Idempotency-Time": str(time_ms)}


def post(time_ms):
    return call(PORT, "/v1/streams/transfers/events", b"{}", headers(time_ms), timeout=60)


def get_in(count):
    "The earliest time of so many requests that ran."
    connection, times = http.client.HTTPConnection("127.0.0.1", PORT, timeout=60), []
    while len(times) < count:
        try:
            connection.request("POST", "/v1/streams/transfers/events", b"{}", headers(time_ms := now_ms()))
            reply = connection.getresponse()
            reply.read()
            if reply.status == 200:
                times.append(time_ms)
        except (OSError, http.client.HTTPException):
            connection.close()
            time.sleep(0.1)
    return min(times)


with Rig() as rig, ThreadPoolExecutor(100) as pool:
    rig.serve(*rig.wallets(10**6, 0))
    rig.kill("serve")
    config = rig.dir / "e/ledgerline.toml"
    text = config.read_text() + ("" if "\n[tuning]" in config.read_text() else "\n[tuning]\n")
    config.write_text(text.replace("\n[tuning]", "\n[tuning]\nidempotency_window_s = 5"))
    must("settings", "apply", "--config", config, "--accept-data-loss")
    rig.serve(memory_mib=768)
    first_ms = min(pool.map(get_in, [180] * 100))
    for _ in range(60):
        get_in(1)
        time.sleep(1)  # Until their keys are forgotten.
    rig.kill("serve")
    rig.serve(memory_mib=768, clock_s=(first_ms - now_ms()) // 1000 - 25)
    for _ in range(20):
        status, text = post(first_ms)
        if status == 200 or '"expired":true' in text:
            break
        time.sleep(1)
    else:
        exit(2)
    print(f"a new request with a time that the wrong clock had let in got {status}: {text}")
    exit(0 if status == 200 else 1)
