"""Starting from an export takes over twice the size of an ordered table's largest parent, whatever `memory_mib` says.

`SpilledRange::read_by_slot` in crates/tables/src/spill.rs sorts whole slots in memory, and a parent is one slot.
The control spreads the same rows over 160 parents.
"""

from memory import judge_loading
from rig import IS_CONTROL, Rig

with Rig() as rig:
    judge_loading(rig, owners=160 if IS_CONTROL else 1, form="csv")
