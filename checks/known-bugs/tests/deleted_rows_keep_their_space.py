"""The checkpoint store keeps the space of deleted rows, however many checkpoints follow.

`first_outgrown` in crates/checkpoints/src/merge.rs rewrites a base only once the newer layers have more bytes than it, and a deletion
has next to none. The control asks for new bases after the deletions.
"""

from rig import IS_CONTROL, PATIENCE_S, PORT, Rig, call, need, until, verdict
from sql import DOCUMENT_BYTES, DOCUMENTS, application, apply, checkpoint, documents, stored_bytes

ROWS, KEPT, CHECKPOINTS = 2000, 20, 30


def is_small_after_a_write(rig):
    apply("put", documents([0]))
    checkpoint()
    return stored_bytes(rig) < ROWS * DOCUMENT_BYTES / 4


with Rig() as rig:
    (rig.dir / "tables").mkdir()
    rows = "".join(f"{row['key']},{row['body']}\n" for row in documents(range(ROWS)))
    (rig.dir / "tables/documents.csv").write_text("id,body\n" + rows)
    rig.serve(application(rig, DOCUMENTS), "--from", rig.dir / "tables")
    need(not is_small_after_a_write(rig), "the store does not have the rows")
    apply("purge", [{"key": key} for key in range(KEPT, ROWS)])
    if IS_CONTROL:
        checkpoint()
        call(PORT, "/v1/bases", "", timeout=PATIENCE_S)
        until(lambda: is_small_after_a_write(rig), PATIENCE_S)
    is_freed = any(is_small_after_a_write(rig) for _ in range(CHECKPOINTS))
    verdict(not is_freed, f"a table of {KEPT * DOCUMENT_BYTES / 1e6} MB takes {stored_bytes(rig) / 1e6:.1f} MB in the store")
