"""A busy node copies its digests of results to the checkpoint store once a second. If every replica of a shard loses its
disk within that second, and a build with other logic then replays it, an answered result changes in silence.
$LEDGERLINE must be `fickle-app`."""
from rig import *
NODES = ["node0", "node1"]
for attempt in range(4):
    os.environ["FICKLE"] = ""
    with Rig() as rig:
        post = lambda by: call(PORT, "/v1/streams/adds/events", json.dumps({"owner": 1, "by": by}), timeout=60)
        rig.write(logs=(0,), tuning="memory_mib = 512\ncheckpoint_interval_ms = 3600000\n[order_log]\nlanes = 1")
        cli("init", "--config", rig.config), rig.start("log0", *NODES)
        if until(lambda: call(PORT, "/readyz")[0] == 200, 120) is None: print("the cluster did not start"), exit(2)
        # The new build charges for withdrawals only, so the digests of these deposits still match.
        if any(post(1)[0] != 200 for _ in range(100)): continue
        answered = post(-100)
        rig.kill(*NODES), [shutil.rmtree(rig.dir / it) for it in NODES]
        os.environ["FICKLE"] = "fee"
        rig.start(*NODES)
        row = lambda: call(PORT, "/v1/tables/accounts/rows/1,0")
        until(lambda: row()[0] == 200 or rig.running["node0"].poll() is not None, 120)
        status, now = row()
        if '"applied"' in answered[1] and status == 200 and json.loads(now)["balance"] != 0:
            print(f"BUG: a withdrawal was answered {answered[1]}, and the row is now {now}"), exit(1)
print("no answered result changed")
