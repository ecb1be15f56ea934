"""Every shard checks the placed keys that an epoch writes, but only its first megabytes of them. A rare key that comes
later in a huge epoch, while two builds run, is stored where one of them misses it. $LEDGERLINE must be `fickle-app`."""
import rig as module
from rig import *
OWNER = 4711000
os.environ["FICKLE"] = ""
with Rig() as rig:
    is_up = lambda: until(lambda: all(call(PORT + n, "/readyz")[0] == 200 for n in (0, 1)), 120) is not None
    rig.write(logs=(0,), shards=(0, 1), tuning="memory_mib = 1024\n[order_log]\nlanes = 2")
    cli("init", "--config", rig.config), rig.start("log0", "node0", "node1")
    if not is_up(): print("the cluster did not start"), exit(2)
    module.BIN, os.environ["FICKLE"] = shutil.copy(module.BIN, rig.dir / "new"), "spread"
    with open(module.BIN, "ab") as file: file.write(b"\0")
    rig.kill("node0", how=signal.SIGTERM), rig.start("node0")
    if not is_up(): print("the new build did not start"), exit(2)
    events = [{"owner": n, "by": 1, "spare_keys": 9000} for n in range(80)] + [{"owner": OWNER, "by": 100}]
    batch = "\n".join(map(json.dumps, events))
    has_ended = lambda: any(it.poll() is not None for it in rig.running.values())
    post = lambda: call(PORT + 1, "/v1/streams/adds/batch", batch, {"Idempotency-Key": "huge"}, timeout=60)[0] == 200
    if until(lambda: has_ended() or post(), 100) is None: print("the batch got no answer"), exit(2)
    # A node's reads take the lanes in turn, and so meet both builds.
    statuses = [call(PORT, f"/v1/tables/accounts/rows/{OWNER},0", timeout=60)[0] for _ in range(8)]
    if 404 in statuses: print(f"BUG: reads of an acknowledged row get {statuses}"), exit(1)
print("no row was hidden")
