"""Loading a Parquet file whose long texts repeat takes about twice the table's size in memory.

`decoded_bytes` in crates/tables/src/read/parquet.rs trusts the size after dictionary encoding, so the table is cut into
too few ranges. The control exports the same rows as CSV.
"""

from memory import judge_loading
from rig import IS_CONTROL, Rig

with Rig() as rig:
    judge_loading(rig, owners=160, form="csv" if IS_CONTROL else "parquet")
