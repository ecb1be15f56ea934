"""Events that each take a queue's first row cost time that is quadratic in their batch, and all other events wait for it.

A scan walks every row that earlier events of its frame have deleted (`Overlay` in crates/api/src/frame/overlay.rs), and a
producer's batch is never split. The control sends small batches both times.
"""

from native import LISTEN, Client
from rig import IS_CONTROL, PORT, Rig, batch, eventually, fetch_json, need, verdict
from sql import QUEUE, application, cpu_seconds, jobs

EVENTS, SMALL_BATCH = 10_000, 500


def first_job():
    return fetch_json(PORT, "/v1/tables/jobs/rows?prefix=1&limit=1")["rows"][0]["id"]


def drain(client, batch_events):
    for _ in range(EVENTS // batch_events):
        last = first_job() + batch_events
        need(client.produce("take", {0: batch([b'{"queue":1}'] * batch_events)}), "a batch was refused")
        eventually(lambda last=last: first_job() == last, "the batch has run")


with Rig() as rig:
    process = rig.serve(application(rig, QUEUE), *jobs(rig, 2 * EVENTS + 1), *LISTEN)
    client, size = Client(), SMALL_BATCH if IS_CONTROL else EVENTS
    large = cpu_seconds(process, lambda: drain(client, size))
    small = cpu_seconds(process, lambda: drain(client, SMALL_BATCH))
    verdict(
        large > 2.5 * small,
        f"{EVENTS} events took {large:.2f} s of CPU in batches of {size}, and {small:.2f} s in batches of {SMALL_BATCH}",
    )
