"""A small table that every checkpoint rewrites takes dozens of times its size in the checkpoint store, where the manual says five.

`is_merge_due` in crates/checkpoints/src/merge.rs lets 128 deltas pile up if the newest has 2 MiB, whatever the base's size. The script
stops at about 20. The control's deltas stay under 2 MiB.
"""

import time

from rig import IS_CONTROL, PATIENCE_S, Rig, until, verdict
from sql import DOCUMENT_BYTES, DOCUMENTS, application, apply, checkpoint, documents, stored_bytes

ROWS, CHECKPOINTS = 350, 15
TABLE_BYTES = ROWS * DOCUMENT_BYTES
# Merges are paced at 4 MiB/s, so faster writes would pile up without the bug.
BYTES_PER_SECOND = 3e6


def is_small_after_a_write(rig, rows):
    time.sleep(rows * DOCUMENT_BYTES / BYTES_PER_SECOND)
    apply("put", documents(range(rows)))
    checkpoint()
    return stored_bytes(rig) < 8 * TABLE_BYTES


with Rig() as rig:
    rig.serve(application(rig, DOCUMENTS))
    is_small_after_a_write(rig, ROWS)
    rows = ROWS // 2 if IS_CONTROL else ROWS
    for _ in range(CHECKPOINTS * ROWS // rows):
        is_small_after_a_write(rig, rows)
    # Merges run at a low priority, so the control gives them time.
    is_small = until(lambda: is_small_after_a_write(rig, rows), PATIENCE_S if IS_CONTROL else 2)
    verdict(not is_small, f"a table of {TABLE_BYTES / 1e6} MB takes {stored_bytes(rig) / 1e6:.0f} MB in the store")
