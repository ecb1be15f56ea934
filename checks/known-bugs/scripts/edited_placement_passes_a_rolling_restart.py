"""A node checks a new build's `placed_by` on its own shard's keys when it first runs that build. A rare key that another
shard's old build stores there afterwards is never checked, and its row reads as absent. $LEDGERLINE must be `fickle-app`."""
import rig as module
from rig import *
OLD, OWNER = module.BIN, 4711000
# The owner's rows are on one of the shards, which must be the first to get the new build.
for first, second in ((0, 1), (1, 0)):
    module.BIN, os.environ["FICKLE"] = OLD, ""
    with Rig() as rig:
        def is_up(*nodes):
            has_ended = lambda: any(it.poll() is not None for it in rig.running.values())
            ready = lambda: all(call(PORT + n, "/readyz")[0] == 200 for n in nodes)
            return until(lambda: has_ended() or ready(), 120) is not None and not has_ended()
        rig.write(logs=(0,), shards=(0, 1), tuning="memory_mib = 512\n[order_log]\nlanes = 2")
        cli("init", "--config", rig.config), rig.start("log0", "node0", "node1")
        if not is_up(0, 1): print("the cluster did not start"), exit(2)
        module.BIN, os.environ["FICKLE"] = shutil.copy(OLD, rig.dir / "new"), "spread"
        with open(module.BIN, "ab") as file: file.write(b"\0")
        rig.kill(f"node{first}", how=signal.SIGTERM), rig.start(f"node{first}")
        if not is_up(0, 1): continue
        deposit = lambda number: call(PORT + second, "/v1/streams/adds/events", json.dumps({"owner": OWNER, "number": number, "by": 100}), timeout=60)
        if any('"applied"' not in deposit(n)[1] for n in range(5)) or call(PORT + second, "/v1/checkpoints", "", timeout=60)[0] != 200: continue
        rig.kill(f"node{second}", how=signal.SIGTERM), rig.start(f"node{second}")
        if not is_up(0, 1): continue
        absent = sum(call(PORT, f"/v1/tables/accounts/rows/{OWNER},{n}", timeout=60)[0] == 404 for n in range(5))
        if absent: print(f"BUG: both nodes run the new build, and {absent} of 5 acknowledged rows read as absent"), exit(1)
print("no row was hidden")
