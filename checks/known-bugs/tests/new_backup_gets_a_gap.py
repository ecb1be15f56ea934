"""Seconds after a backup has begun, the store is down, the follower is killed and the ledger is resized. The backup gets a gap.

The order log is trimmed before it is archived, probably by a node whose list of backups is out of date.
Only this seed of the cluster simulator shows it, and a change of the nodes' code draws that seed anew.
"""

from rig import IS_CONTROL, cli, need, verdict

code, text = cli(43 if IS_CONTROL else 44, "--backup", "--change-lanes", timeout=500)
need("passed and" in text, text[-300:])
has_gap = "the backup has a gap" in text
verdict(has_gap, f"the backup has {'a' if has_gap else 'no'} gap")
