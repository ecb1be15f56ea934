"""A node that has kept its disk takes its digests of results for complete, unless a sibling has uploaded later ones. If
the sibling answered alone for less than its upload takes, and then lost its disk, a build with other logic changes those
results in silence. $LEDGERLINE must be `fickle-app`."""
import rig as module
from rig import *
os.environ["FICKLE"] = ""
with Rig() as rig:
    post = lambda by: call(PORT, "/v1/streams/adds/events", json.dumps({"owner": 1, "by": by}), timeout=60)
    row = lambda: call(PORT + 1, "/v1/tables/accounts/rows/1,0")
    rig.write(logs=(0,), tuning="memory_mib = 512\ncheckpoint_interval_ms = 3600000\n[order_log]\nlanes = 1")
    cli("init", "--config", rig.config), rig.start("log0", "node0", "node1")
    if until(lambda: all(call(PORT + n, "/readyz")[0] == 200 for n in (0, 1)), 120) is None: print("the cluster did not start"), exit(2)
    if post(100)[0] != 200: print("the deposit failed"), exit(2)
    rig.kill("node1")
    answered = post(-50)
    if '"applied"' not in answered[1]: print("the withdrawal failed"), exit(2)
    rig.kill("node0"), shutil.rmtree(rig.dir / "node0")
    # As if the node had died before its upload.
    (rig.dir / "store/answers/0-0.digests").unlink(missing_ok=True)
    module.BIN = shutil.copy(module.BIN, rig.dir / "new")
    with open(module.BIN, "ab") as file: file.write(b"\0")
    os.environ["FICKLE"] = "fee"
    rig.start("node1")
    seen = []
    def is_decided():
        seen[:] = row()
        return seen[0] == 200 or rig.running["node1"].poll() is not None
    if until(is_decided, 120) is None: print("the node neither answers nor ends"), exit(2)
    if seen[0] == 200 and json.loads(seen[1])["balance"] != 50:
        print(f"BUG: a withdrawal was answered {answered[1]}, and the row is now {seen[1]}"), exit(1)
print("no answered result changed")
