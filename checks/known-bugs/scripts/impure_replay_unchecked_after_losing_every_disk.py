"""If every replica of a shard loses its disk, the digests of its last second are gone. Only the same executable may
replay that second, but one whose logic depends on its environment then changes a result in silence.
$LEDGERLINE must be `fickle-app`."""
from rig import *
NODES = ["node0", "node1"]
os.environ["FICKLE"] = ""
with Rig() as rig:
    post = lambda by: call(PORT, "/v1/streams/adds/events", json.dumps({"owner": 1, "by": by}), timeout=60)
    rig.write(logs=(0,), tuning="memory_mib = 512\ncheckpoint_interval_ms = 3600000\n[order_log]\nlanes = 1")
    cli("init", "--config", rig.config), rig.start("log0", *NODES)
    if until(lambda: all(call(PORT + n, "/readyz")[0] == 200 for n in (0, 1)), 120) is None: print("the cluster did not start"), exit(2)
    if any('"applied"' not in post(by)[1] for by in (100, -50)): print("the set-up failed"), exit(2)
    rig.kill(*NODES), [shutil.rmtree(rig.dir / it) for it in NODES]
    # As if the nodes had died before their uploads.
    for digests in (rig.dir / "store/answers").glob("*.digests"): digests.unlink()
    os.environ["FICKLE"] = "fee"
    rig.start(*NODES)
    seen = []
    def is_decided():
        seen[:] = call(PORT, "/v1/tables/accounts/rows/1,0")
        return seen[0] == 200 or rig.running["node0"].poll() is not None
    if until(is_decided, 120) is None: print("the node neither answers nor ends"), exit(2)
    if seen[0] == 200 and json.loads(seen[1])["balance"] != 50:
        print(f"BUG: a withdrawal left a balance of 50, and the row is now {seen[1]}"), exit(1)
print("no answered result changed")
