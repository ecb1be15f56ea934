"""A cluster's node restores its tables by itself only if it finds them corrupt while it starts. Later it exits, and needs a supervisor."""
import random
from rig import *
# These are more rows than the node's cache holds, so reads go to its disk.
WALLETS = 1_000_000
with Rig() as rig:
    rig.write(logs=(0,), nodes={0: 0}, tuning="memory_mib = 64\nallow_exceeding_memory = true\n[order_log]\nlanes = 1")
    status, said = cli("init", "--config", rig.config, *rig.wallets(*range(WALLETS)))
    if status: print(said), exit(2)
    rig.start("log0", "node0")
    if until(lambda: call(PORT, "/readyz")[0] == 200, 180) is None: print("the cluster did not start"), exit(2)
    for path in (rig.dir / "node0/store/tables").glob("*.sst"):
        with open(path, "r+b") as file: file.write(bytes(path.stat().st_size // 2))
    def has_exited():
        call(PORT, f"/v1/tables/wallets/rows/{random.randrange(WALLETS)}")
        return rig.running["node0"].poll() is not None
    if until(has_exited, 30) is None: print("the node kept running"), exit(0)
    print("BUG: the node exited:", (rig.dir / "node0.log").read_text().strip().splitlines()[-1]), exit(1)
