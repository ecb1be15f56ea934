"""Posts Tallyway transfers through the Python library, and prints how long they waited.

    scripts/zone-trial.sh --beside 'python3 scripts/zone-trial/post.py'
"""

import sys
import time
import uuid
from concurrent.futures import Future
from functools import partial
from pathlib import Path

sys.path.insert(0, str(Path(__file__).parents[2] / "examples/clients/python"))
from ledgerline_client import Client  # noqa: E402

RATE = 200
WARMUP_SECONDS = 5

seconds, *urls = sys.argv[1:]
waits: list[tuple[float, float]] = []
start = time.monotonic()


def note(due: float, result: Future) -> None:
    if result.exception() is None:
        waits.append((time.monotonic() - start - due, due))


with Client(urls) as client:
    for number in range(int(seconds) * RATE):
        time.sleep(max(0, start + number / RATE - time.monotonic()))
        event = {"id": str(uuid.uuid4()), "time": 0, "from": 1, "to": 2, "amount": 1, "currency": "USD"}
        client.send("transfers", event).add_done_callback(partial(note, number / RATE))

failed = int(seconds) * RATE - len(waits)
waits = sorted(it for it in waits if it[1] >= WARMUP_SECONDS)
p99, (longest, due) = waits[len(waits) * 99 // 100][0], waits[-1]
print(f"posted client=python p99_ms={p99 * 1e3:.0f} max_ms={longest * 1e3:.0f} at_s={due:.1f} failed={failed}")
sys.exit(failed > 0)
