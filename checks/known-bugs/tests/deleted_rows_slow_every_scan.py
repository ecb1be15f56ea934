"""Taking the first row of a queue that lives on disk costs time for every row that was deleted before it.

`Database::scan_page` in crates/state/src/database.rs steps over each tombstone. Those have few bytes, so compaction leaves them.
The control deletes as many rows from the queue's other end.
"""

from rig import IS_CONTROL, Rig, verdict
from sql import QUEUE, application, apply, checkpoint, cpu_seconds, jobs

ROWS, DELETED, TAKEN, STEP = 300_000, 200_000, 20, 10_000


def take():
    for _ in range(TAKEN):
        apply("take", [{"queue": 1}])


with Rig() as rig:
    # So little memory keeps a small table on disk.
    rig.write(logs=[0], shards=(0,), tuning="memory_mib = 64\nallow_exceeding_memory = true")
    rig.create(application(rig, QUEUE), *jobs(rig, ROWS))
    before = cpu_seconds(rig.running["node0"], take)
    first = ROWS - DELETED if IS_CONTROL else 0
    for start in range(first, first + DELETED, STEP):
        apply("finish", [{"first": job} for job in range(start, start + STEP, 100)])
    for _ in range(3):
        checkpoint()
        apply("take", [{"queue": 1}])
    after = cpu_seconds(rig.running["node0"], take)
    verdict(
        after > 3 * before + 0.1,
        f"taking {TAKEN} rows took {before:.2f} s of CPU, and {after:.2f} s after {DELETED} deletions",
    )
